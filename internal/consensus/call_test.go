package consensus

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFetchLastsUntilItsReplyFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := untilSilent(t.Context(), 5*time.Second, func(ctx context.Context, arrived func()) ([]byte, error) {
			for range 60 {
				time.Sleep(time.Second)
				if arrived(); ctx.Err() != nil {
					break
				}
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		if !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != 65*time.Second {
			t.Errorf("it ended after %v: %v", time.Since(began), err)
		}
	})
}
