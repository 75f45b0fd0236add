package store

import "sync"

// A wakeUp is a channel with room for one token, whose one reader waits without a goroutine.
type wakeUp struct {
	mu     sync.Mutex
	token  bool
	waiter func()
}

// give calls the waiter, or else leaves a token for the next.
func (u *wakeUp) give() {
	u.mu.Lock()
	waiter := u.waiter
	u.waiter, u.token = nil, waiter == nil
	u.mu.Unlock()
	if waiter != nil {
		waiter()
	}
}

// await calls then once it has taken a token.
func (u *wakeUp) await(then func()) {
	u.mu.Lock()
	token := u.token
	u.token = false
	if !token {
		u.waiter = then
	}
	u.mu.Unlock()
	if token {
		then()
	}
}
