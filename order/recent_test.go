package order

import (
	"testing"
	"time"
)

func TestAnIDThatIsOlderThanTheCharterMayHaveBeenSentByAnother(t *testing.T) {
	id := NewID()
	if got := id.FirstGeneration(2, time.Now().Add(time.Hour)); got != 0 {
		t.Errorf("with a charter that came an hour later, it is signed for generation %d", got)
	}
	if got := id.FirstGeneration(2, time.Now().Add(-time.Hour)); got != 2 {
		t.Errorf("with a charter that came an hour before, it is signed for generation %d", got)
	}
}

func TestOnlyTheLatestIDsAreRemembered(t *testing.T) {
	began := time.Now()
	id := NewDraftID(KindIssue)
	for _, want := range []uint32{2, 0} {
		for range idsRemembered {
			NewID()
		}
		if got := id.FirstGeneration(2, began); got != want {
			t.Errorf("it is signed for generation %d, want %d", got, want)
		}
	}
}
