package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// An office keeps backup.RecipientsFile beside its charter. It needs a key only to verify or restore.

type newBackupKeyCommand struct {
	File string      `arg:"" help:"A new file for the secret, on a stick that will be kept in another building."`
	Own  ownDiskFlag `embed:""`
}

func (c newBackupKeyCommand) Run(s *session) error {
	if err := c.Own.check(s, c.File, "no key was made"); err != nil {
		return err
	}
	others, err := readRecipients(s.Path(backup.RecipientsFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.MakeDir(durable.Local, s.Path(), 0o700); err != nil {
		return err
	}
	if err := backup.CreateKey(c.File, s.Path(backup.RecipientsFile), others); err != nil {
		return fmt.Errorf("no key was made: %w", err)
	}
	var p describe.Page
	p.Line("Made the key %s. NO BACKUP CAN BE RESTORED WITHOUT IT: keep copies in two other buildings, and none in this office or on a backup's drive.", c.File)
	p.Line("Backups are encrypted to its public half, in %s.", s.Path(backup.RecipientsFile))
	if len(others) > 0 {
		p.Line("That now names %d keys, any one of which opens a new backup. Back up to a new directory, and run \"islandline backup allow\" again.", len(others)+1)
	}
	return s.report(fields{"key": c.File, "recipients": s.Path(backup.RecipientsFile), "keys": len(others) + 1}, "%s", &p)
}

type ownDiskFlag struct {
	// AllowOwnDisk serves a trial, or a script that copies the result elsewhere; there is no gain to measure. It is off
	// since an unmounted drive looks just like that, and a timer would hide it. See journal/backup-defaults.md.
	AllowOwnDisk bool `env:"ISLANDLINE_ALLOW_OWN_DISK" help:"Write it even to this computer's own disk, with which it would be lost or stolen."`
}

func (f ownDiskFlag) check(s *session, path, outcome string) error {
	if f.AllowOwnDisk || !s.OnOwnDisk(path) {
		return nil
	}
	return failure.Newf("%s is on this computer's own disk or in its memory, so %s", path, outcome).
		Hinting("mount the drive and try again, or add --allow-own-disk")
}

type backupKeyFlag struct {
	BackupKey string `placeholder:"FILE" help:"The key of the backups. By default it is backup.key, beside the charter."`
}

func (f backupKeyFlag) path(s *session) string { return cmp.Or(f.BackupKey, s.Path(backup.KeyFile)) }

// read returns the key with which to open something.
func (f backupKeyFlag) read(s *session, encrypted string) (backup.Key, error) {
	text, err := home.ReadText(f.path(s))
	if errors.Is(err, fs.ErrNotExist) {
		return backup.Key{}, failure.Usagef("%s is encrypted, and there is no key at %s", encrypted, f.path(s)).
			Hinting("name the key that it was made under with --backup-key")
	} else if err != nil {
		return backup.Key{}, err
	}
	key, err := backup.ParseKey(text)
	if err != nil {
		return backup.Key{}, failure.Usagef("%s: %v", f.path(s), err)
	}
	return key, nil
}

func backupDir(path string) backup.Dir {
	return backup.Dir{FS: vfs.Default, Path: filepath.Clean(path)}
}

// forWriting returns a directory with its recipients: the key that was named, or else those of the office. It has none if there are none.
// An office of the first release has only the key itself, and is given its public half here.
func (f backupKeyFlag) forWriting(s *session, path string) (dir backup.Dir, err error) {
	dir = backupDir(path)
	if f.BackupKey != "" && !durable.Exists(f.BackupKey) {
		return dir, failure.Usagef("there is no key at %s", f.BackupKey)
	}
	if durable.Exists(f.path(s)) {
		if dir.Key, err = f.read(s, path); err != nil {
			return dir, err
		}
	}
	dir.Recipients = dir.Key.Recipients()
	if f.BackupKey != "" {
		return dir, nil
	}
	listed, err := readRecipients(s.Path(backup.RecipientsFile))
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		dir.Recipients = listed
		return dir, err
	case dir.Recipients != nil:
		// If the office cannot be written, the key goes on serving.
		_ = durable.CreateFile(s.Path(backup.RecipientsFile), []byte(dir.Recipients.String()), 0o600)
	}
	return dir, nil
}

func readRecipients(path string) (backup.Recipients, error) {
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

func (s *session) noRecipients() error {
	return failure.Usagef("there is no key to encrypt it to, at %s", s.Path(backup.RecipientsFile)).
		Hinting(`make one with "islandline backup key FILE", or name one that you have with --backup-key`)
}
