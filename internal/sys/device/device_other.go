//go:build !linux

package device

import "fmt"

// InMemory takes the operator's word. Nodes are run in earnest only on Linux.
func InMemory(string) bool { return true }

// SameDisk cannot see past file systems here.
func SameDisk(a, b string) bool { return Same(a, b) }

// IsEncrypted cannot tell here.
func IsEncrypted(string) bool { return false }

// Disks names only the file system here.
func Disks(dir string) ([]string, error) { return []string{fmt.Sprint(deviceOf(dir))}, nil }

// Identity tells no directory from another.
func Identity(string) (string, error) { return "", nil }
