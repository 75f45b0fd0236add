//go:build !linux

package poller

import "net"

// Take returns the listener that it was given.
func Take(from net.Listener) net.Listener { return from }

// Crowded is never so, since nothing is counted.
func Crowded() bool { return false }

// Yield does nothing.
func Yield() {}
