package poller

// A Parker is a connection that can wait without a goroutine. On Linux, a Socket is one.
type Parker interface {
	SetImpatient(bool)
	WhenReadable(then func())
	OnHangUp(then func())
}

// ErrWouldWait is what an impatient Read fails with. It is temporary, so TLS carries on after it.
var ErrWouldWait error = wouldWait{}

type wouldWait struct{}

func (wouldWait) Error() string   { return "nothing has come yet" }
func (wouldWait) Timeout() bool   { return true }
func (wouldWait) Temporary() bool { return true }
