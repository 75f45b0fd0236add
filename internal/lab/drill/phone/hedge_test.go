package phone

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// copiesSent returns when one attempt at a scan sends its copies. Each meets the next of the fates, or else the
// last: its node is (s)ilent, (r)esets it, is (u)navailable or (a)nswers.
func copiesSent(t *testing.T, fates string) []time.Duration {
	return copiesSentIf(t, fates, func(*hedge) {})
}

func copiesSentIf(t *testing.T, fates string, change func(*hedge)) (sent []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		began := time.Now()
		h := hedge{doors: newDoorQueue(make([]door, 1+charter.RegionSize), nil), backoff: new(backoff), isUrgent: true}
		change(&h)
		h.send = func(ctx context.Context, at *door) reply {
			mu.Lock()
			fate := fates[min(len(sent), len(fates)-1)]
			sent = append(sent, time.Since(began))
			mu.Unlock()
			if fate == 's' {
				<-ctx.Done()
			}
			failures := map[byte]error{'s': ctx.Err(), 'r': errors.New("reset"), 'u': client.NewProblem(client.CodeUnavailable, "")}
			return reply{door: at, err: failures[fate]}
		}
		ctx, cancel := context.WithTimeout(t.Context(), stallPatience)
		defer cancel()
		h.run(ctx)
	})
	return sent
}

func TestTwoUnavailableNodesAreLeftAtOnceAndAThirdEndsTheAttempt(t *testing.T) {
	if sent := copiesSent(t, "u"); !slices.Equal(sent, []time.Duration{0, 0, 0}) {
		t.Errorf("copies left at %v", sent)
	}
}

func TestAScanReachesItsLastResortWithinASecondWhileTwoNodesAreAbsent(t *testing.T) {
	for _, fates := range []string{"uurra", "ururra", "urrua", "sssrra", "srsrsa"} {
		if sent := copiesSent(t, fates); len(sent) != len(fates) || slices.Max(sent) > time.Second {
			t.Errorf("%s: copies left at %v", fates, sent)
		}
	}
}

func TestAScanWhoseHedgesAreAllResetWaitsAsLongAgainAfterEachButTheFirst(t *testing.T) {
	sent := copiesSent(t, "sr")
	if sent[2] > lastStepBy {
		t.Errorf("the second hedge left at %v", sent[2])
	}
	for i := 3; i < len(sent); i++ {
		if pause := sent[i] - 2*sent[i-1]; pause <= 0 || pause > 2*longestPause {
			t.Fatalf("copies left at %v", sent)
		}
	}
	if len(sent) < 6 {
		t.Errorf("copies left only at %v", sent)
	}
}

func TestAStalledScanAsksAFourthNodeOnlyAfterTenSeconds(t *testing.T) {
	if sent := copiesSent(t, "ssssa"); len(sent) != 5 || sent[3] != lastStepBy || sent[4] < 10*time.Second {
		t.Errorf("copies left at %v", sent)
	}
}

func TestAnAttemptThatEndsBusyOrUnavailableIsFollowedByAPause(t *testing.T) {
	for _, problem := range []error{client.NewProblem(client.CodeBusy, "busy"), client.NewProblem(client.CodeUnavailable, "behind")} {
		if new(backoff).after(problem) == 0 {
			t.Errorf("there is no pause after %v", problem)
		}
	}
}
