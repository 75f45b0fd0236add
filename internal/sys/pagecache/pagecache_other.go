//go:build !linux || !(amd64 || arm64)

package pagecache

import "errors"

func readWithoutWaiting(uintptr, []byte, int64) (int, error) { return 0, errors.ErrUnsupported }

func isCold(uintptr, int64) bool { return false }

func await(uintptr, int64) {}
