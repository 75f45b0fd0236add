//go:build !linux

package server

func preferShortTurns() {}

// fileLimit is not known.
func fileLimit() int64 { return 0 }
