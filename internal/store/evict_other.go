//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// evict does nothing here.
func evict(vfs.File, int64, int) {}
