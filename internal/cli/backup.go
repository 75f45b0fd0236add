package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
)

type backupCommand struct {
	Make    makeBackupCommand    `cmd:"" help:"Copy a region's ledger into a file, while payments go on."`
	Salvage salvageBackupCommand `cmd:"" help:"Make one from a stopped node's disk, when its region cannot answer."`
	Verify  verifyBackupCommand  `cmd:"" help:"Check a backup's every byte, and recompute its balances from its history."`
	Restore restoreBackupCommand `cmd:"" help:"Fill a stopped node's empty data directory from a backup."`
}

type makeBackupCommand struct {
	File string `arg:"" help:"It is replaced only by a whole backup. It holds every member's history: keep it safe."`
}

func (c makeBackupCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	backup, err := by.Backup(s.ctx)
	if err != nil {
		return err
	}
	defer backup.Close()
	return s.keepBackup(c.File, by.region.Name, backup)
}

func (s *session) keepBackup(path, region string, backup io.Reader) error {
	var info store.SnapshotInfo
	err := home.StreamFile(path, 0o600, func(file io.Writer) (err error) {
		info, err = store.VerifySnapshot(io.TeeReader(backup, file))
		return err
	})
	if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	return s.report(fields{"file": path, "region": region, "index": info.Position.Index, "bytes": info.Bytes},
		"%s holds %s as of log entry %d, in %s.", path, region, info.Position.Index, size(uint64(info.Bytes)))
}

type salvageBackupCommand struct {
	File  string   `arg:""`
	Where homeFlag `embed:""`
}

func (c salvageBackupCommand) Run(s *session) error {
	h, config, err := c.Where.stoppedNode()
	if err != nil {
		return err
	}
	backup, into := io.Pipe()
	var salvaging sync.WaitGroup
	defer salvaging.Wait()
	defer backup.Close()
	salvaging.Go(func() { into.CloseWithError(node.Salvage(config, into)) })
	begun := bufio.NewReader(backup)
	if _, err := begun.Peek(1); err != nil {
		return fmt.Errorf("no backup was made: %w", err) // It would otherwise be called a damaged one.
	}
	return s.keepBackup(c.File, h.Config.Region, begun)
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
	founders, err := node.RestoreRegion(config, backup, absent...)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	return s.report(fields{"restored": config.DataDir, "fenced": true, "founders": founders},
		"Restored, as one of nodes %v. Restore the others from the same file and start them: it waits for all but any named with --without.\n"+
			"The region stays read-only until the trustees reconcile it.\n"+
			"It has forgotten every revocation, recovery and freeze since the backup, so stolen keys work again: redo those before the fence is lifted.", founders)
}

func (f homeFlag) stoppedNode() (*home.Home, node.Config, error) {
	h, err := f.open()
	if err != nil {
		return nil, node.Config{}, err
	}
	_, config, err := nodeConfig(h, nil)
	return h, config, err
}
