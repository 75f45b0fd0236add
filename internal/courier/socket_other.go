//go:build !linux

package courier

import (
	"errors"
	"net"
	"syscall"
)

func tuneForSatellite(_, _ string, _ syscall.RawConn) error { return nil }

func renewPacing(syscall.RawConn) {}

func CheckBBR() error { return errors.New("only Linux has BBR") }

func silenceOf(net.Conn) silence { return silence{} }

func retransmitted(net.Conn) uint64 { return 0 }
