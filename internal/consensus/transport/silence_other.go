//go:build !linux

package transport

import "syscall"

func giveUpOnSilence(_, _ string, _ syscall.RawConn) error { return nil }
