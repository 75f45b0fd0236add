package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// These ask Linux what the process has used. Where it will not say, the figure is zero.

func processTime() time.Duration { return timeUsed(unix.RUSAGE_SELF) }
func threadTime() time.Duration  { return timeUsed(unix.RUSAGE_THREAD) }

func timeUsed(who int) time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func bytesWritten() int64    { return numberIn("/proc/self/io", "wchar:") }
func peakMemoryMiB() float64 { return float64(numberIn("/proc/self/status", "VmHWM:")) / 1024 }

func numberIn(path, label string) (n int64) {
	text, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &n)
	return n
}

// eachFile returns the size of all files under dir, and shows each to visit unless that
// is nil. It passes over those that the store removes meanwhile.
func eachFile(dir string, visit func(*os.File) error) (bytes int64, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		bytes += info.Size()
		if visit == nil {
			return nil
		}
		return visit(file)
	})
	return bytes, err
}

// readThrough brings a file into the page cache, if there is room.
func readThrough(file *os.File) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{file}, make([]byte, 1<<20))
	return err
}

// evict drops a synced file from the page cache.
func evict(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
