package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/durable"
)

type backupKeyFlag struct {
	BackupKey string `placeholder:"FILE" help:"The key of the backups. By default it is backup.key, beside the charter."`
}

func (f backupKeyFlag) path(s *session) string { return cmp.Or(f.BackupKey, s.path("backup.key")) }

// dir returns a directory of backups, with its key.
func (f backupKeyFlag) dir(s *session, path string) (backup.Dir, error) {
	text, err := durable.ReadFile(f.path(s))
	if errors.Is(err, fs.ErrNotExist) {
		return backup.Dir{}, usagef("%s is encrypted, and there is no key at %s", path, f.path(s)).
			hinting("name the key that it was made under with --backup-key")
	} else if err != nil {
		return backup.Dir{}, err
	}
	key, err := backup.ParseKey(text)
	if err != nil {
		return backup.Dir{}, usagef("%s: %v", f.path(s), err)
	}
	return backup.Dir{FS: vfs.Default, Path: filepath.Clean(path), Key: key}, nil
}

// makeIfFirst makes the default key for a first backup, and says so at once, since that
// backup may be interrupted. It makes none where a key was named, or something was kept.
func (f backupKeyFlag) makeIfFirst(s *session, path string) error {
	kept, _ := os.ReadDir(path)
	if f.BackupKey != "" || len(kept) > 0 {
		return nil
	}
	text, err := backup.NewKey()
	if err != nil {
		return err
	}
	if err := durable.CreateFile(f.path(s), text, 0o600); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	fmt.Fprintf(s.stderr, "Made the key %s. NO BACKUP CAN BE RESTORED WITHOUT IT: copy it now to two other buildings, "+
		"and never onto a backup's drive.\n", f.path(s))
	return nil
}

func (f backupKeyFlag) newest(s *session, path string) (*backup.Backup, error) {
	dir, err := f.dir(s, path)
	if err != nil {
		return nil, err
	}
	return dir.Newest()
}

// checkOlder reads what a directory keeps besides its newest backup. A file has nothing more.
func (f backupKeyFlag) checkOlder(s *session, path string) error {
	if found, err := os.Stat(path); err != nil || !found.IsDir() {
		return err
	}
	dir, err := f.dir(s, path)
	if err != nil {
		return err
	}
	return dir.CheckOlder()
}

// open returns the snapshot in a directory of backups, or in a file, as a salvage makes.
func (f backupKeyFlag) open(s *session, path string, history bool) (io.ReadCloser, error) {
	found, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, usagef("%v", err)
	case !found.IsDir() && !history:
		return nil, usagef("%s is a single file, whose history cannot come later", path)
	case !found.IsDir():
		return os.Open(path)
	}
	newest, err := f.newest(s, path)
	if err != nil {
		return nil, err
	}
	if history {
		return newest.Whole(), nil
	}
	return newest.WithoutHistory(), nil
}
