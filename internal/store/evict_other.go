//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// Evict does nothing here.
func Evict(vfs.File, int64, int) {}
