//go:build !linux

package poller

import (
	"net"
	"runtime"
)

func newKernel([]net.Listener) (Source, bool) { return nil, false }

// Yield lets other goroutines run.
func Yield() { runtime.Gosched() }
