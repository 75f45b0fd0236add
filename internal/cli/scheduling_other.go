//go:build !linux

package cli

func preferShortTurns() {}

// fileLimit is not known.
func fileLimit() int64 { return 0 }
