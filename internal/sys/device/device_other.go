//go:build !linux

package device

// InMemory takes the operator's word. Nodes are run in earnest only on Linux.
func InMemory(string) bool { return true }

// SameDisk cannot see past file systems here.
func SameDisk(a, b string) bool { return Same(a, b) }

// IsEncrypted cannot tell here.
func IsEncrypted(string) bool { return false }
