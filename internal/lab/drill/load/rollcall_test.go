package load

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A stage counts who answered the reads that were aimed at one node.
type stage struct {
	roll                rollCall
	back                chan struct{} // closed when the node answers
	asked, there, moved atomic.Int64
}

func newStage() *stage {
	s := &stage{back: make(chan struct{})}
	s.roll.ready = func(ctx context.Context, _ charter.RegionID, _ record.Node) error { return s.answer(ctx, 0) }
	return s
}

// answer gives up when the Go client would.
func (s *stage) answer(ctx context.Context, after time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	select {
	case <-s.back:
		sleep(ctx, after)
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (s *stage) read(t *testing.T, width, count int, takes func(task int) time.Duration) {
	inParallel(width, count, func(task int) {
		err := s.roll.read(t.Context(), 1, 3, func(ctx context.Context, via record.Node) error {
			if via == record.AnyNode {
				s.moved.Add(1)
				return nil
			}
			s.asked.Add(1)
			err := s.answer(ctx, takes(task))
			if err == nil {
				s.there.Add(1)
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestAVanishedNodeIsPassedOverUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, instantly := newStage(), func(int) time.Duration { return 0 }
		s.read(t, 8, 1000, instantly)
		if s.asked.Load() > 8 || s.moved.Load() != 1000 {
			t.Errorf("%d reads waited for it, and the others answered %d of 1000", s.asked.Load(), s.moved.Load())
		}
		close(s.back)
		synctest.Wait()
		if s.read(t, 8, 1000, instantly); s.there.Load() != 1000 {
			t.Errorf("once back, it answered %d of 1000", s.there.Load())
		}
	})
}

func TestASlowNodeKeepsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		close(s.back)
		s.read(t, 8, 100, func(task int) time.Duration {
			if task%20 == 0 {
				return 4 * briefPatience
			}
			return time.Second
		})
		if s.there.Load() != 100 {
			t.Errorf("it answered %d of 100", s.there.Load())
		}
	})
}
