//go:build !linux

package courier

import (
	"errors"
	"net"
	"syscall"
	"time"
)

func tuneForSatellite(_, _ string, _ syscall.RawConn) error { return nil }

func renewPacing(syscall.RawConn) {}

func CheckBBR() error { return errors.New("only Linux has BBR") }

func silence(net.Conn) (retrying bool, unheard time.Duration) { return false, 0 }
