package node

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

func TestACopyGoesSlowerAsMembersAskMoreButNeverStops(t *testing.T) {
	for demand, want := range map[flow.Demand]time.Duration{flow.Idle: 0, flow.Calm: time.Second, flow.Pressed: pressedSlowdown * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			to, began := newCopyPace(func() flow.Demand { return demand }).writer(t.Context(), io.Discard), time.Now()
			// Some writes are less than a step, and one is more than the limit's burst.
			for _, size := range append(slices.Repeat([]int{copyBytesPerSecond / 2000}, 1000), copyBytesPerSecond/2) {
				if written, err := to.Write(make([]byte, size)); written != size || err != nil {
					t.Fatalf("%d of %d bytes were written: %v", written, size, err)
				}
			}
			if took := time.Since(began); (took - want).Abs() > 50*time.Millisecond {
				t.Errorf("at demand %d the fake clock went on by %v, not %v", demand, took, want)
			}
		})
	}
}

func TestARestEndsWithItsCaller(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := newCopyPace(func() flow.Demand { return flow.Pressed }).rest(ctx, 1<<30); !errors.Is(err, context.Canceled) {
		t.Errorf("it returned %v", err)
	}
}
