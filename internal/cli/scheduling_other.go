//go:build !linux

package cli

func preferShortTurns() {}
