//go:build !linux

package httpd

import (
	"net"
	"syscall"
	"time"
)

func tuneListener(_, _ string, _ syscall.RawConn) error { return nil }

func sinceLastData(net.Conn) time.Duration { return 0 }
