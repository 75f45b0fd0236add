//go:build !linux

package httpd

import "syscall"

func tuneListener(_, _ string, _ syscall.RawConn) error { return nil }
