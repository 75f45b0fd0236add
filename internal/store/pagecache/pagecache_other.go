//go:build !linux

package pagecache

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Read works only on Linux.
func Read(vfs.File, []byte, int64) error { return errors.ErrUnsupported }
