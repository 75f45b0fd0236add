package broadcast

import (
	"context"
	"testing"
)

func TestAnAnswerThatHasComeIsGivenThoughTimeIsUp(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	for range 100 {
		if !Await(ended, ended, ended.Done()) {
			t.Fatal("a known outcome was called unknown")
		}
	}
}
