package consensus

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"
)

func TestACallThatIsGivenUpLeavesItsConnectionForTheNext(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	left := make(chan struct{})
	f := newFleet(t, 3, func(config *Config) {
		config.OnCall = func(_ context.Context, _ NodeID, request, reply []byte) ([]byte, error) {
			giveUp()
			<-left
			return append(reply, request...), nil
		}
	})
	caller := f.runners[1]
	caller.calls.grace = time.Hour
	if _, err := caller.Call(ctx, 2, []byte("first")); !errors.Is(err, context.Canceled) {
		t.Errorf("the first call ended with %v", err)
	}
	close(left)
	for caller.calls.abandoned.Load() > 0 {
		runtime.Gosched()
	}
	if idle := len(caller.calls.of(2)); idle != 1 {
		t.Errorf("%d connections are kept", idle)
	}
	if reply, err := caller.Call(t.Context(), 2, []byte("second")); string(reply) != "second" {
		t.Errorf("the second call got %q, %v", reply, err)
	}
}
