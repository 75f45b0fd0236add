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

// A slowAddress runs whenever it is looked up, and is no address.
type slowAddress func()

func (a slowAddress) String() string { a(); return "" }

func TestNoCallOutlivesItsRunner(t *testing.T) {
	const stranger = 99
	ctx, giveUp := context.WithCancel(t.Context())
	closed, outlived := make(chan struct{}), make(chan bool, 2)
	f := newFleet(t, 3, nil)
	f.addresses.Store(NodeID(stranger), slowAddress(func() {
		giveUp()
		select {
		case <-closed:
			outlived <- true
		case <-time.After(2 * time.Second):
			outlived <- false
		}
	}))
	caller := f.runners[1]
	if _, err := caller.Call(ctx, stranger, nil); err == nil {
		t.Fatal("a stranger answered")
	}
	crash(caller)
	close(closed)
	if <-outlived {
		t.Error("the node stopped while a call still used its directory and keys")
	}
	if _, err := caller.Call(t.Context(), stranger, nil); !errors.Is(err, errClosed) {
		t.Errorf("a later call ended with %v", err)
	}
}
