package osfile

import (
	"context"
	"errors"
	"os"
	"time"
)

// lockRetry is how often a held lock is tried again. A call that blocked could not be interrupted.
const lockRetry = 10 * time.Millisecond

// AwaitLock takes a file's exclusive lock. It fails with ErrLocked if ctx ends first.
func AwaitLock(ctx context.Context, file *os.File) error {
	for {
		if err := TryLock(file, Exclusive); !errors.Is(err, ErrLocked) || ctx.Err() != nil {
			return err
		}
		time.Sleep(lockRetry)
	}
}
