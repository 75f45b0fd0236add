//go:build !linux

package courier

import "syscall"

func tuneForSatellite(_, _ string, _ syscall.RawConn) error { return nil }

func renewPacing(syscall.RawConn) {}
