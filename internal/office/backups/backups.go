// Package backups opens what a command is given as a backup: a directory of them, a follower's copy or a single file.
// Package backup has their format.
package backups

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// An Opener finds the key, and the history that a path means.
type Opener struct {
	*office.Office
	// KeyFile is empty for the key beside the charter.
	KeyFile string

	// toldOfSiblings is set by mentionSiblings.
	toldOfSiblings bool
}

func (o *Opener) keyPath() string { return cmp.Or(o.KeyFile, o.Path(backup.KeyFile)) }

// readKey returns the key with which to open something.
func (o *Opener) readKey(encrypted string) (backup.Key, error) {
	text, err := home.ReadText(o.keyPath())
	if errors.Is(err, fs.ErrNotExist) {
		return backup.Key{}, failure.Usagef("%s is encrypted, and there is no key at %s", encrypted, o.keyPath()).
			Hinting("name the key that it was made under with --backup-key")
	} else if err != nil {
		return backup.Key{}, err
	}
	key, err := backup.ParseKey(text)
	if err != nil {
		return backup.Key{}, failure.Usagef("%s: %v", o.keyPath(), err)
	}
	return key, nil
}

// Dir is a directory of backups on this machine, with no key.
func Dir(path string) backup.Dir {
	return backup.Dir{FS: vfs.Default, Path: filepath.Clean(path)}
}

// ForWriting returns a directory with its recipients: the key that was named, or else those of the office. It has none if there are none.
// An office of the first release has only the key itself, and is given its public half here.
func (o *Opener) ForWriting(path string) (dir backup.Dir, err error) {
	dir = Dir(path)
	if o.KeyFile != "" && !durable.Exists(o.KeyFile) {
		return dir, failure.Usagef("there is no key at %s", o.KeyFile)
	}
	if durable.Exists(o.keyPath()) {
		if dir.Key, err = o.readKey(path); err != nil {
			return dir, err
		}
	}
	dir.Recipients = dir.Key.Recipients()
	if o.KeyFile != "" {
		return dir, nil
	}
	listed, err := ReadRecipients(o.Path(backup.RecipientsFile))
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		dir.Recipients = listed
		return dir, err
	case dir.Recipients != nil:
		// If the office cannot be written, the key goes on serving.
		_ = durable.CreateFile(o.Path(backup.RecipientsFile), []byte(dir.Recipients.String()), 0o600)
	}
	return dir, nil
}

// ReadRecipients reads the public keys to which backups are encrypted.
func ReadRecipients(path string) (backup.Recipients, error) {
	text, err := home.ReadText(path)
	if err != nil {
		return nil, err
	}
	recipients, err := backup.ParseRecipients(string(text))
	if err != nil {
		return nil, failure.Usagef("%s: %v", path, err)
	}
	return recipients, nil
}
