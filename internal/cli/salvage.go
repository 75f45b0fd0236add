package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/store"
)

type salvageBackupCommand struct {
	File  string        `arg:"" help:"A new file. Keep the nightly backup: it may be the better one."`
	Where homeFlag      `embed:""`
	Key   backupKeyFlag `embed:""`
	// CommittedOnly leaves out entries that the region may have overwritten; how often it has was not measured. It is
	// off since it can lose acknowledged payments: 841 of 975 simulated disks held entries that they did not know to
	// be committed. Use it only if those entries are known to be void. See journal/recovery.md.
	CommittedOnly bool `xor:"extent" help:"Leave out the log's last entries, which it does not know to be committed. Acknowledged payments may be among them."`
	// StoreOnly makes a store that another node can replay its own log onto; there is no gain to measure. It is off
	// since it lacks whatever only the log held. Use it only for "restore --with-log". See
	// journal/recovery.md.
	StoreOnly bool `xor:"extent" help:"Leave out the whole log. This is the file for \"backup restore --with-log\", and not for --whole-region."`
}

func (c salvageBackupCommand) extent() node.Extent {
	switch {
	case c.StoreOnly:
		return node.StoreOnly
	case c.CommittedOnly:
		return node.CommittedOnly
	}
	return node.WholeLog
}

func (c salvageBackupCommand) Run(s *session) error {
	h, config, err := c.Where.stoppedNode()
	if err != nil {
		return err
	}
	recipients, err := c.recipients(s, config)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "islandline-salvage")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	var replayed consensus.Replayed
	snapshot, err := recipients.CreateFile(c.File, func(file io.Writer) (err error) {
		replayed, err = node.Salvage(config, scratch, c.extent(), file)
		return err
	})
	if node.Foreign(err) {
		return failure.Newf("no backup was made: %v", err).
			Hinting(`if the disk is this node's own, stop the region and run "islandline init rejoin LINEAGE" with the disk's lineage`)
	} else if errors.Is(err, store.ErrCorrupt) || errors.Is(err, node.ErrNoLedger) {
		return failure.Newf("no backup was made: %v", err).
			Hinting(`a log may still hold the newest payments: on a copy of this disk, run "islandline backup restore BACKUP --with-log" with the nightly backup, and salvage that`)
	} else if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	made, err := describeSnapshot(snapshot)
	if err != nil {
		return err
	}
	var p describe.Page
	p.Line("%s", made.describe(c.File, h.Config.Region))
	if replayed.Unconfirmed > 0 {
		fate := "it holds them"
		if c.CommittedOnly {
			fate = "they are left out"
		}
		p.Line("Entries at the end of the log that the node did not know to be committed: %d; %s.", replayed.Unconfirmed, fate)
	}
	if c.StoreOnly {
		p.Line("It lacks the payments that are in the log alone, so it is only for \"backup restore --with-log\".")
	}
	if replayed.Incomplete {
		p.Line("WARNING: the node's log is damaged, missing, cut short or was still catching up, so the newest payments may be missing.")
	} else if replayed.Unproved {
		p.Line("WARNING: no mark proves that the log reaches the node's last write. If it has lost its end, so has this file: salvage the other disks too.")
	}
	p.Line("Of several backups of one lineage, restore the one with the highest term, and then the highest entry.")
	result := made.fields(c.File, h.Config.Region)
	result["unconfirmed"] = replayed.Unconfirmed
	result["incomplete"] = replayed.Incomplete
	result["unproved"] = replayed.Unproved
	return s.report(result, "%s", &p)
}

// recipients falls back on those of the region's follower, since a node's machine is no office.
func (c salvageBackupCommand) recipients(s *session, config node.Config) (backup.Recipients, error) {
	to, err := c.Key.opener(s).ForWriting(c.File)
	if err != nil || to.Recipients != nil {
		return to.Recipients, err
	}
	if recipients := config.FollowersRecipients(); recipients != nil {
		return recipients, nil
	}
	return nil, s.noRecipients()
}
