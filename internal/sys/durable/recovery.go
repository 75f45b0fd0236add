package durable

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/sys/osfile"
)

// A recovery copy holds all of a file's new content. On FAT there is one while the file is
// replaced, because a kill inside Rename and then a pulled drive can leave the directory entry of
// the old file leading to freed clusters. It goes only once some write of the file has succeeded.
//
// Its name, like "draft.recovery-copy-1-420-86000-9f3c01d2-123", describes that old file. So a
// reader can tell its ruin from the file itself, and from any that has been put there since.
type recoveryCopy struct {
	path string
	// number is higher than that of any copy which was there before.
	number uint64
	// The rest is of the old file. Its time is kept as an age at the making of the copy,
	// since FAT's times shift with the time zone of the machine that reads them.
	size, ageMs int64
	checksum    uint32
}

const recoveryFormat = "%d-%d-%d-%x-"

func recoveryPrefix(path string) string { return filepath.Base(path) + ".recovery-copy-" }

func recoveryPaths(path string) []string { return beside(path, recoveryPrefix(path)) }

// HasRecoveryCopy reports whether a write of a file left its recovery copy, which may hold secrets that
// the file no longer does. Writing the file again removes it.
func HasRecoveryCopy(path string) bool { return len(recoveryPaths(path)) > 0 }

// recoveryCopies returns those of a file, newest first.
func recoveryCopies(path string) (copies []recoveryCopy) {
	for _, found := range recoveryPaths(path) {
		c := recoveryCopy{path: found}
		description := strings.TrimPrefix(filepath.Base(found), recoveryPrefix(path))
		if _, err := fmt.Sscanf(description, recoveryFormat, &c.number, &c.size, &c.ageMs, &c.checksum); err == nil {
			copies = append(copies, c)
		}
	}
	slices.SortStableFunc(copies, func(a, b recoveryCopy) int { return cmp.Compare(b.number, a.number) })
	return copies
}

// ReadFile reads a file that WriteFile or StreamFile may have replaced. It changes nothing.
func ReadFile(path string) ([]byte, error) {
	for {
		located := Locate(path)
		content, err := os.ReadFile(located)
		if located == path || !errors.Is(err, fs.ErrNotExist) {
			return content, err
		}
		// A write has just ended, and taken the copy away.
	}
}

// Locate returns path, or that of its recovery copy if a write that was cut short has ruined it.
func Locate(path string) string {
	entry, err := os.Lstat(path)
	if err != nil || !entry.Mode().IsRegular() {
		return path
	}
	for _, c := range recoveryCopies(path) {
		if c.standsInFor(path, entry) {
			return c.path
		}
	}
	return path
}

// standsInFor reports whether a file is the ruin of the one that the copy was to replace.
// A repair of the drive cuts such a file short, and as a rule to nothing.
func (c recoveryCopy) standsInFor(path string, entry fs.FileInfo) bool {
	own, err := os.Lstat(c.path)
	switch {
	case err != nil || own.Size() == 0:
		return false
	case osfile.Owner(own) != osfile.Owner(entry): // Anyone can put a file beside another's in /tmp.
		return false
	case entry.Size() == 0:
		return true
	case entry.Size() > c.size || ageMs(entry, own) != c.ageMs:
		return false
	}
	sum, err := checksum(path)
	return err != nil || sum != c.checksum
}

func ageMs(older, newer fs.FileInfo) int64 {
	return newer.ModTime().Sub(older.ModTime()).Milliseconds()
}

func checksum(path string) (uint32, error) {
	sum := crc32.NewIEEE()
	err := copyOf(path)(sum)
	return sum.Sum32(), err
}

// replace gives a synced partial file its name.
func replace(partial, path string, mode fs.FileMode) error {
	stale := recoveryPaths(path)
	if (Exists(path) || len(stale) > 0) && !canLink(partial) {
		return renameWithRecoveryCopy(partial, path, mode, stale)
	}
	if err := Rename(Local, partial, path); err != nil {
		return err
	}
	removeAbandoned(stale)
	return nil
}

// canLink tells other file systems from FAT, which has no hard links.
func canLink(partial string) bool {
	link := partial + "-link"
	defer os.Remove(link)
	return Local.Link(partial, link) == nil
}

func renameWithRecoveryCopy(partial, path string, mode fs.FileMode, stale []string) error {
	return stage(path, mode, copyOf(partial), func(copied string) error {
		recovery, err := nameRecoveryCopy(copied, path)
		if err != nil {
			return err
		}
		if err := Rename(Local, copied, recovery); err != nil {
			return err
		}
		if err := Rename(Local, partial, path); err != nil {
			return err
		}
		// The newest goes last, so that an older one never stands in for a later write.
		removeAbandoned(stale)
		if !slices.ContainsFunc(stale, Exists) {
			_ = Remove(Local, recovery) // The file is saved, and the next write tries again.
		}
		return nil
	})
}

func nameRecoveryCopy(copied, path string) (string, error) {
	own, err := os.Lstat(copied)
	if err != nil {
		return "", err
	}
	c := recoveryCopy{number: 1}
	if earlier := recoveryCopies(path); len(earlier) > 0 {
		c.number = earlier[0].number + 1
	}
	if old, err := os.Lstat(path); err == nil && old.Mode().IsRegular() {
		c.size = old.Size()
		c.ageMs = ageMs(old, own)
		c.checksum, _ = checksum(path) // It may be a ruin already.
	}
	unique := strings.TrimPrefix(filepath.Base(copied), partialPrefix(path))
	description := fmt.Sprintf(recoveryFormat, c.number, c.size, c.ageMs, c.checksum)
	return filepath.Join(filepath.Dir(path), recoveryPrefix(path)+description+unique), nil
}

func copyOf(path string) func(io.Writer) error {
	return func(w io.Writer) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(w, file)
		return err
	}
}
