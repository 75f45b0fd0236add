package background

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// isLow reports whether the calling thread has been lowered. Its niceness is no sign, since tests may be run nicely.
func isLow(t *testing.T) bool {
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Error(err)
		return false
	}
	return attr.Policy == unix.SCHED_BATCH
}

func TestWorkIsLoweredOnlyWhileThatIsAskedForAndNoOtherWorkGetsItsThread(t *testing.T) {
	defer SetLowered(false)
	for _, lowered := range []bool{false, true, false} {
		SetLowered(lowered)
		Do(func() {
			if isLow(t) != lowered {
				t.Errorf("lowered is %t, and Do's thread is not so", lowered)
			}
		})
		for range 100 {
			done := make(chan bool)
			go func() {
				defer close(done)
				if isLow(t) {
					t.Error("a new goroutine has a low thread")
				}
				runtime.LockOSThread() // Or it might leave the first thread before it has looked.
				defer runtime.UnlockOSThread()
				if Continue(); isLow(t) != (lowered && unix.Gettid() != unix.Getpid()) {
					t.Errorf("lowered is %t, and the job's thread is not so", lowered)
				}
			}()
			<-done
		}
	}
	if first, err := unix.SchedGetAttr(unix.Getpid(), 0); err != nil || first.Policy == unix.SCHED_BATCH {
		t.Errorf("the first thread has %+v, and %v", first, err)
	}
}

func TestAPanicOnTheLowThreadIsTheCallersAndTheThreadGoesOn(t *testing.T) {
	SetLowered(true)
	defer SetLowered(false)
	for range 2 {
		func() {
			defer func() {
				if cause := recover(); cause != "bad cargo" {
					t.Errorf("the caller met %v", cause)
				}
			}()
			Do(func() { panic("bad cargo") })
		}()
	}
}

func TestUsedCountsLowThreadsAndNoOthers(t *testing.T) {
	spin := func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		began, _ := timeOf(unix.Gettid())
		for now := began; now-began < 50*time.Millisecond; {
			now, _ = timeOf(unix.Gettid())
		}
	}
	defer SetLowered(false)
	for _, lowered := range []bool{false, true} {
		before := Used()
		SetLowered(lowered)
		Do(spin)
		if used := Used() - before; used >= 50*time.Millisecond != lowered {
			t.Errorf("lowered is %t, and %v were counted", lowered, used)
		}
	}
}
