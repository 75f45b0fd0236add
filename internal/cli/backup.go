package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
)

type backupCommand struct {
	Make    makeBackupCommand    `cmd:"" help:"Copy a region's ledger into a file, while payments go on."`
	Salvage salvageBackupCommand `cmd:"" help:"Make one from a stopped node's disk, when its region cannot answer."`
	Verify  verifyBackupCommand  `cmd:"" help:"Say what a backup holds, check its every byte, and recompute its balances from its history."`
	Restore restoreBackupCommand `cmd:"" help:"Fill a stopped node's empty data directory from a backup."`
}

type makeBackupCommand struct {
	File string `arg:"" help:"Only an older backup of the same history is replaced, and only by a whole one. It holds every member's history: keep it safe."`
}

func (c makeBackupCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	old, err := readBackupFile(c.File)
	exists := !errors.Is(err, fs.ErrNotExist)
	if exists && err != nil {
		return c.spare(fmt.Errorf("it is not a sound backup: %w", err))
	}
	backup, err := by.Backup(s.ctx)
	if err != nil {
		return err
	}
	defer backup.Close()
	var made backupInfo
	err = home.StreamFile(c.File, 0o600, func(file io.Writer) (err error) {
		made, err = readBackup(io.TeeReader(backup, file))
		if err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
		if err := made.checkReplaces(old); exists && err != nil {
			return c.spare(err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.report(made.fields(c.File, by.region.Name), "%s", made.describe(c.File, by.region.Name))
}

func (c makeBackupCommand) spare(why error) error {
	return failf("no backup was made, and %s is as it was: %v", c.File, why).hinting("name another file, or move that one aside")
}

type verifyBackupCommand struct {
	File string `arg:""`
}

func (c verifyBackupCommand) Run(s *session) error {
	return s.auditBackupFile(c.File)
}

type restoreBackupCommand struct {
	File        string           `arg:""`
	Where       homeFlag         `embed:""`
	WholeRegion bool             `help:"Every node's data is lost. Run this on all five with the same file; the region comes back fenced."`
	Without     []charter.NodeID `placeholder:"NODE" help:"With --whole-region: a node that cannot start. Name it to all the others; it joins later."`
}

func (c restoreBackupCommand) Run(s *session) error {
	h, config, err := c.Where.stoppedNode()
	if err != nil {
		return err
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	backup := bufio.NewReaderSize(file, 1<<20)
	if c.WholeRegion {
		return s.restoreRegion(h, config, backup, c.Without)
	}
	if len(c.Without) > 0 {
		return usagef("--without goes with --whole-region")
	}
	if err := node.RestoreNode(config, backup); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	return s.report(fields{"restored": config.DataDir, "fenced": false},
		"Restored. Start it, and it catches up from the others before it votes or answers.")
}

func (s *session) restoreRegion(h *home.Home, config node.Config, backup io.Reader, absent []charter.NodeID) error {
	if running, err := s.regionRuns(h); err != nil {
		return err
	} else if running {
		return failf("%s is still running, so nothing was restored", h.Config.Region).
			hinting("restore this node alone, without --whole-region")
	}
	founders, from, err := node.RestoreRegion(config, backup, absent...)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	return s.report(fields{"restored": config.DataDir, "fenced": true, "founders": founders, "backup": from},
		"The backup is of lineage %v, at %s. If there is a later one, start no node, and restore that.\n"+
			"Restored, as one of nodes %v. Restore the others from the same file and start them: it waits for all but any named with --without.\n"+
			"The region stays read-only until the trustees reconcile it.\n"+
			"It has forgotten every revocation, recovery and freeze since the backup, so stolen keys work again: redo those before the fence is lifted.",
		from.Lineage, when(charter.Time(from.Time)), founders)
}

func (f homeFlag) stoppedNode() (*home.Home, node.Config, error) {
	h, err := f.open()
	if err != nil {
		return nil, node.Config{}, err
	}
	_, config, err := nodeConfig(h, nil)
	return h, config, err
}
