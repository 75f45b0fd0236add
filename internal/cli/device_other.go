//go:build !linux

package cli

// inMemory takes the operator's word. Nodes are run in earnest only on Linux.
func inMemory(string) bool { return true }

func sameDisk(a, b string) bool { return sameDevice(a, b) }

func isEncrypted(string) bool { return false }
