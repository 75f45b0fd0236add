package transport

import (
	"crypto/tls"
	"errors"
	"sync"
	"time"
)

// recheckEvery so often, a connection's key is identified again. It is a variable for a test's sake.
var recheckEvery = 5 * time.Second

var errWithdrawn = errors.New("its key is no longer one of this region's")

// A peerKey is the key at the other end of a connection. Every frame depends on it, in
// both directions, or a thief could keep a connection open until after his key was retired.
type peerKey struct {
	identify func(tls.ConnectionState) (id uint64, ok bool)
	state    tls.ConnectionState
	every    time.Duration

	mu      sync.Mutex
	checked time.Time
}

func (t *Transport) keyOf(conn *Conn) *peerKey {
	return &peerKey{identify: t.config.Identify, state: conn.tls.ConnectionState(), every: recheckEvery, checked: time.Now()}
}

// check passes if the key was lately seen to be a peer's. A stranger has none to lose.
func (k *peerKey) check() error {
	if k == nil {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.checked) < k.every {
		return nil
	}
	if _, known := k.identify(k.state); !known {
		return errWithdrawn
	}
	k.checked = time.Now()
	return nil
}
