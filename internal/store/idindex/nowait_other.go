//go:build !linux

package idindex

import "github.com/cockroachdb/pebble/v2/vfs"

func readWithoutWaiting(vfs.File, []byte, int64) bool { return false }
