package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/recover"
	"kestrelsound.coop/islandline/internal/store"
)

// rehearse restores one node in a scratch directory, exactly as a machine would, and then audits all of the backup.
// It needs no secret but the backup's key, and opens no connection.
func (c recoverRegionCommand) rehearse(s *session) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	region, err := c.regionOfBackup(s)
	if err != nil {
		return err
	}
	if err := c.checkHome(s, region); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "islandline-rehearsal")
	if err != nil {
		return err
	}
	config := node.Config{
		Charter: s.Papers.Founding, Amendments: s.Papers.Amendments, Region: region.ID, ID: region.Nodes[0].ID,
		HomeDir: scratch, DataDir: filepath.Join(scratch, "data"),
	}
	c.FollowerLost = true // A nightly backup is rehearsed for that day.
	var note recover.MachineNote
	began := time.Now()
	err = c.restoreInto(s, config, &note)
	took := time.Since(began)
	if os.RemoveAll(scratch); err != nil {
		return err
	}
	if err := s.auditBackup(c.Backup, c.Key, c.UntilDamage); err != nil {
		return err
	}
	return s.report(fields{"stage": "rehearsed", "region": region.Name, "backup": note.From, "restore_seconds": took.Seconds()},
		"A node of %s was restored from it in %v on this machine. A recovery would forget all that came after %s. The living region was not touched.",
		region.Name, took.Round(100*time.Millisecond), describe.When(charter.Time(note.From.Time)))
}

func (c recoverRegionCommand) regionOfBackup(s *session) (*charter.Region, error) {
	base, err := c.Key.openBase(s, c.Backup, !c.historyComesLater())
	if err != nil {
		return nil, err
	}
	defer base.Close()
	info, err := store.VerifySnapshot(base)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Backup, err)
	}
	if region := s.Charter.Region(info.Region); region != nil && info.Network == s.Charter.Network {
		return region, nil
	}
	return nil, failure.Newf("%s is a backup of a network or region that your charter does not name", c.Backup)
}

// checkHome only reads. A recovery needs the copies of the homes as much as the backup.
func (c recoverRegionCommand) checkHome(s *session, region *charter.Region) error {
	if c.Home == "" {
		return nil
	}
	h, err := homeFlag{c.Home}.open()
	if err != nil {
		return err
	}
	named := region.Node(h.Config.Node)
	if h.Config.Region != region.Name || named == nil || h.Keys.TLSSecret(named.TLSKey) == nil || h.Keys.CheckpointSecret(named.CheckpointKey) == nil {
		return failure.Newf("%s lacks the keys that your charter names for a node of %s", c.Home, region.Name).Hinting("back up that node's home again")
	}
	fmt.Fprintf(s.Stderr, "%s holds the present keys of node %d.\n", c.Home, named.ID)
	return nil
}
