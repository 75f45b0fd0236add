package node

import (
	"context"
	"testing"
)

func TestAnAnswerThatHasComeIsGivenThoughTimeIsUp(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	for range 100 {
		if n := (&Node{life: ended}); !n.await(ended, ended.Done()) {
			t.Fatal("a known outcome was called unknown")
		}
	}
}
