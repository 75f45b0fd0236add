package node

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/store/archive"
	"kestrelsound.coop/islandline/internal/store/volume"
)

const (
	// archiveNotesDir is in the home, so that it outlasts the data disk.
	archiveNotesDir = "archived"
	archiveRest     = 2 * time.Second
	// archiveGrace is how long a node that stops waits for a directory that hangs.
	archiveGrace = 5 * time.Second
	// lookPatience outlasts a look at a directory that hangs, and not a command's five seconds for a node's status.
	lookPatience = 3500 * time.Millisecond
)

// openArchive returns nil if the node has none.
func (c Config) openArchive() (*archive.Archive, error) {
	if len(c.Archive.Dirs) == 0 {
		return nil, nil
	}
	config := archive.Config{
		Settings: c.Archive, Region: c.Region, NotesDir: filepath.Join(c.HomeDir, archiveNotesDir), DataDir: c.DataDir,
		Owner: fmt.Sprintf("node-%d-%d", c.Region, c.ID), Log: c.Log,
	}
	if c.ArchiveAnywhere {
		config.DisksOf = func(dir string) ([]string, error) { return []string{dir}, nil }
	}
	return archive.Open(config)
}

// tendArchive runs until the node stops.
func (n *Node) tendArchive() {
	n.config.archive.Pace = n.copyPace.rest
	done := make(chan struct{})
	go func() {
		defer close(done)
		for rest := time.Duration(0); n.sleep(rest); rest = archiveRest {
			if !n.Disputed() { // Its files are evidence.
				n.config.archive.Tend(n.life, n.Store, time.Now(), n.keepScreenfuls)
			}
		}
	}()
	<-n.life.Done()
	select {
	case <-done:
	case <-time.After(archiveGrace):
	}
}

// keepScreenfuls comes before volumes leave, so that screens, and a shop's last webhook, need no archive.
// A failure keeps no volume from leaving, since that may be what the disk needs.
func (n *Node) keepScreenfuls() {
	for step, more := 0, true; more && n.life.Err() == nil; step++ {
		more, _ = repair.RenewOneStep(n.life, n.Store, step, n.runner.Demand)
	}
}

// LookAtArchive comes before a status on which an operator may act, since she may have just changed a drive.
func (n *Node) LookAtArchive() {
	if n.config.archive == nil {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		n.config.archive.Look()
	}()
	select {
	case <-done:
	case <-time.After(lookPatience):
	}
}

func (n *Node) reportArchive(status *Status) {
	kept := n.config.archive
	if kept == nil {
		return
	}
	gone, _ := n.Store.ArchivedVolumes() // A store that has stopped raises an alarm.
	status.ArchiveCopies = map[uint64]int{}
	fewest, short := archive.Copies, 0
	for _, label := range gone {
		if copies := kept.CopiesOf(label); copies < archive.Copies {
			status.ArchiveCopies[label.Number], fewest = copies, min(fewest, copies)
			if kept.IsShort(label) {
				short++
			}
		}
	}
	var troubles []string
	if err := kept.Failure(); err != nil {
		troubles = append(troubles, "the archive cannot keep three copies: "+err.Error())
	}
	if short > 0 {
		troubles = append(troubles, fmt.Sprintf("this node has yet to make or read back three copies of %d of its %d archived volumes, so take no drive out", short, len(gone)))
	}
	if len(troubles) > 0 {
		status.Alarms = append(status.Alarms, Alarm{"archive_failed", strings.Join(troubles, "; ")})
	}
	var reasons []string
	for _, err := range kept.OutOfReach() {
		reasons = append(reasons, err.Error())
	}
	if away := status.Holdings.OutOfReach(); len(away) > 0 {
		reasons = append(reasons, fmt.Sprintf("this node cannot read %d of volumes %d to %d", len(away), away[0], slices.Max(away)))
	} else if len(reasons) > 0 && len(gone) > 0 {
		reasons = append(reasons, fmt.Sprintf("copies in reach: %d of %d", fewest, archive.Copies))
	}
	if len(reasons) > 0 {
		status.Warnings = append(status.Warnings, Alarm{"archive_out_of_reach", "some of the archive is out of reach: " + strings.Join(reasons, "; ")})
	}
}

// outOfReach says why this node cannot read a volume.
func (n *Node) outOfReach(label volume.Label) error {
	return volume.OutOfReach{Volume: label.Number, Archived: n.config.archive != nil && n.config.archive.IsSecured(label)}
}
