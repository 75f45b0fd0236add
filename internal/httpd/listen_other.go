//go:build !linux

package httpd

import (
	"context"
	"net"
	"syscall"
	"time"
)

func tuneListener(_, _ string, _ syscall.RawConn) error { return nil }

func moreQueues(context.Context, net.ListenConfig, net.Listener) []net.Listener { return nil }

// peek knows nothing, so every dial counts as a first one.
func peek(net.Conn, []byte) (hello []byte, waited time.Duration) { return nil, 0 }

func hasHungUp(net.Conn) bool { return false }
