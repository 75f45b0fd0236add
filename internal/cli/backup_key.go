package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/office/backups"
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
	others, err := backups.ReadRecipients(s.Path(backup.RecipientsFile))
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

// opener is the same for a whole command, which has only one such flag.
func (f backupKeyFlag) opener(s *session) *backups.Opener {
	if s.backups == nil {
		s.backups = &backups.Opener{Office: s.Office, KeyFile: f.BackupKey}
	}
	return s.backups
}

func (s *session) noRecipients() error {
	return failure.Usagef("there is no key to encrypt it to, at %s", s.Path(backup.RecipientsFile)).
		Hinting(`make one with "islandline backup key FILE", or name one that you have with --backup-key`)
}
