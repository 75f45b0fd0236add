//go:build !linux

package background

const canLower = false

func lowerThread() (isOurs bool) { return true }
