package recover

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/store"
)

// A Rehearsal says what was restored, and how long that took.
type Rehearsal struct {
	Region *charter.Region
	From   consensus.Place
	Took   time.Duration
}

// Rehearse restores one node in a scratch directory, exactly as a machine would.
// It needs no secret but the backup's key, and opens no connection.
func (m Machine) Rehearse() (Rehearsal, error) {
	if err := m.ReadCharter(); err != nil {
		return Rehearsal{}, err
	}
	region, err := m.regionOfBackup()
	if err != nil {
		return Rehearsal{}, err
	}
	if err := m.checkHome(region); err != nil {
		return Rehearsal{}, err
	}
	scratch, err := os.MkdirTemp("", "islandline-rehearsal")
	if err != nil {
		return Rehearsal{}, err
	}
	config := node.Config{
		Charter: m.Papers.Founding, Amendments: m.Papers.Amendments, Region: region.ID, ID: region.Nodes[0].ID,
		HomeDir: scratch, DataDir: filepath.Join(scratch, "data"),
	}
	m.FollowerLost = true // A nightly backup is rehearsed for that day.
	var note MachineNote
	began := time.Now()
	err = m.restoreInto(config, &note)
	took := time.Since(began)
	if os.RemoveAll(scratch); err != nil {
		return Rehearsal{}, err
	}
	return Rehearsal{Region: region, From: note.From, Took: took}, nil
}

func (m Machine) regionOfBackup() (*charter.Region, error) {
	base, err := m.backups.OpenBase(m.Backup, !m.historyComesLater())
	if err != nil {
		return nil, err
	}
	defer base.Close()
	info, err := store.VerifySnapshot(base)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.Backup, err)
	}
	if region := m.Charter.Region(info.Region); region != nil && info.Network == m.Charter.Network {
		return region, nil
	}
	return nil, failure.Newf("%s is a backup of a network or region that your charter does not name", m.Backup)
}

// checkHome only reads. A recovery needs the copies of the homes as much as the backup.
func (m Machine) checkHome(region *charter.Region) error {
	if m.Home == "" {
		return nil
	}
	h, err := office.OpenHome(m.Home)
	if err != nil {
		return err
	}
	named := region.Machine(h.Config.Node)
	if h.Config.Region != region.Name || named == nil || h.Keys.TLSSecret(named.TLSKey) == nil || h.Keys.CheckpointSecret(named.CheckpointKey) == nil {
		return failure.Newf("%s lacks the keys that your charter names for a node of %s", m.Home, region.Name).Hinting("back up that node's home again")
	}
	fmt.Fprintf(m.Stderr, "%s holds the present keys of node %d.\n", m.Home, named.ID)
	return nil
}
