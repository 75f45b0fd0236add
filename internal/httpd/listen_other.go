//go:build !linux

package httpd

import (
	"context"
	"net"
	"syscall"
)

func tuneListener(_, _ string, _ syscall.RawConn) error { return nil }

func moreQueues(context.Context, net.ListenConfig, net.Listener) []net.Listener { return nil }
