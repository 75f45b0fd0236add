package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/office/transfer"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type backupCommand struct {
	Key        newBackupKeyCommand  `cmd:"" help:"Make a key that opens backups, and have this office encrypt them to its public half."`
	Make       makeBackupCommand    `cmd:"" help:"Add what is new in a region's ledger to an encrypted directory, while payments go on."`
	Allow      allowFollowerCommand `cmd:"" help:"Give the nodes the backup keys for the follower's copy, name a stand-in, or give the follower up."`
	Follow     followBackupCommand  `cmd:"" help:"Keep an encrypted copy of a region that is a fraction of a second behind."`
	AcceptLoss acceptLossCommand    `cmd:"" help:"Let a region certify again, although it has forgotten payments that its follower holds."`
	Salvage    salvageBackupCommand `cmd:"" help:"Make one from a stopped node's disk, when its region cannot answer."`
	Verify     verifyBackupCommand  `cmd:"" help:"Say what a backup holds, check its every byte, and recompute its balances from its history."`
	Restore    restoreBackupCommand `cmd:"" help:"Fill a stopped node's empty data directory from a backup."`
	Refill     refillBackupCommand  `cmd:"" help:"Give a region's running nodes the history that they lack, newest first."`
}

type makeBackupCommand struct {
	Into string        `arg:"" name:"backup" help:"A new directory, or one with older backups of the same history. It may be on a drive."`
	Key  backupKeyFlag `embed:""`
	Own  ownDiskFlag   `embed:""`
}

func (c makeBackupCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	if err := c.Own.check(s, c.Into, "no backup was made"); err != nil {
		return err
	}
	dir, err := c.Key.opener(s).ForWriting(c.Into)
	if err != nil {
		return err
	} else if dir.Recipients == nil {
		return s.noRecipients()
	}
	var added backup.Added
	unanswered, err := s.streams.Resume(func(download transfer.Downloader) (err error) {
		added, err = dir.Add(func(held store.Held) (io.ReadCloser, error) {
			return download(func(ctx context.Context) (io.ReadCloser, error) {
				return by.BackupIncrement(ctx, slices.Collect(maps.Keys(held)))
			})
		}, checkFollows)
		return err
	})
	if unanswered != nil && s.survey.FindsOtherNodes(by.Region.ID) {
		return c.Run(s)
	} else if unanswered != nil {
		return unanswered
	} else if errors.Is(err, backup.ErrNeedsKey) {
		return failure.Usagef("no backup was made in %s: %v", c.Into, err).Hinting("name its key this once, with --backup-key, or else another directory")
	} else if err != nil {
		return failure.Newf("no backup was made, and any earlier one in %s is as it was: %v", c.Into, err).
			Hinting("if it was cut short, run it again, and it keeps what had come; otherwise name another directory")
	}
	made, err := describeSnapshot(added.SnapshotInfo)
	if err != nil {
		return err
	}
	// Nodes of the first release keep no note of backups.
	if err := by.NoteBackup(s.Patience()); err != nil && client.CodeOf(err) != client.CodeNotFound {
		fmt.Fprintf(s.Stderr, "The backup is made, but %s could not be told, and may call it overdue: %v\n", by.Region.Name, err)
	}
	if durable.Exists(s.Path(backup.KeyFile)) {
		fmt.Fprintf(s.Stderr, "Whoever steals %s can read every backup, and making them needs only %s. Once the key has copies in two other buildings, delete it here.\n",
			s.Path(backup.KeyFile), backup.RecipientsFile)
	}
	if len(made.Lacks) > 0 {
		return failure.Newf("%s", made.describe(c.Into, by.Region.Name)).
			Hinting(`the backup was made, but no node in reach has those volumes: keep every older backup and disk, and connect the archive, or run "backup refill" from one that has them`)
	}
	result := made.fields(c.Into, by.Region.Name)
	result["written"] = added.Written
	unmounted := s.OnOwnDisk(c.Into)
	result["own_disk"] = unmounted
	var warning string
	if unmounted {
		warning = "\n" + c.Into + " is on this computer's own disk or in its memory, and would be lost with it. If you meant a drive, mount it and make the backup again."
	}
	return s.report(result, "%s\nOf that, %s was written now.%s", made.describe(c.Into, by.Region.Name), describe.Size(uint64(added.Written)), warning)
}

type verifyBackupCommand struct {
	From string        `arg:"" name:"backup"`
	Key  backupKeyFlag `embed:""`
}

func (c verifyBackupCommand) Run(s *session) error {
	return s.auditBackup(c.From, c.Key, false)
}

type restoreBackupCommand struct {
	From        string           `arg:"" name:"backup"`
	Key         backupKeyFlag    `embed:""`
	Where       homeFlag         `embed:""`
	WholeRegion bool             `xor:"way" help:"Every node's data is lost. Run this on all five with the same backup; the region comes back fenced."`
	Without     []charter.NodeID `placeholder:"NODE" help:"With --whole-region: a node that cannot start. Name it to all the others; it joins later."`
	// HistoryLater gets a region serving sooner: a restore read 50 MiB in 1.5 s, against 250 MiB in 2.2 s, and nothing
	// larger was tried. It is off since old history cannot be read until it is refilled. Use it when history is long.
	// See journal/backups.md.
	HistoryLater bool `help:"With --whole-region: take only the newest state, which is quick. Start the nodes, and then run \"backup refill\"."`
	// UntilDamage restores a follower's copy whose log has rotted; there is no gain to measure. It is off since it forgets
	// every payment after the damage. Use it when no other copy or disk is left. See journal/backup-follower.md.
	UntilDamage bool `help:"With --whole-region: if a follower's log is damaged, restore all that comes before the damage."`
	// WithLog keeps the payments that only this node's log holds; there is no gain to measure. It is off since a node
	// ordinarily fetches a store from its peers. Use it when none can give one. See
	// journal/bugs/two-old-disks-outvoted-a-sound-log.md.
	WithLog bool `xor:"way" help:"This node has set a corrupt store aside, and no sound node has all that its log holds: replace only the store."`
}

func (c restoreBackupCommand) Run(s *session) error {
	// A lone node would vote without its history, whether or not three others had that.
	if !c.WholeRegion && (len(c.Without) > 0 || c.HistoryLater || c.UntilDamage) {
		return failure.Usagef("--until-damage, --without and --history-later go with --whole-region")
	}
	h, config, err := c.Where.stoppedNode()
	if err != nil {
		return err
	}
	if err := checkPipeAboveFloor(h, c.From); err != nil {
		return err
	}
	if c.WholeRegion {
		if err := c.Key.opener(s).CheckSiblings(c.From, nil); err != nil {
			return err
		}
	}
	snapshot, err := c.Key.opener(s).OpenBase(c.From, !c.HistoryLater)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	base := bufio.NewReaderSize(snapshot, 1<<20)
	if c.WholeRegion {
		return c.restoreRegion(s, h, config, base, snapshot.Log(c.Key.opener(s), c.UntilDamage))
	}
	// A node of a living region takes only a follower's base. Its peers, or its own log, have the rest.
	if c.WithLog {
		if err := node.RestoreWithLog(config, base); err != nil {
			return fmt.Errorf("nothing was restored: %w", err)
		}
		return s.report(fields{"restored": config.DataDir, "fenced": false},
			"Restored, with its own log. Start it: the region goes on once it can elect a node that has every payment.")
	}
	if err := node.RestoreNode(config, base); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	return s.report(fields{"restored": config.DataDir, "fenced": false},
		"Restored. Start it, and it catches up from the others before it votes or answers.")
}

func (c restoreBackupCommand) restoreRegion(s *session, h *home.Home, config node.Config, base io.Reader, log node.FollowedLog) error {
	if running, err := s.survey.RegionRuns(h); err != nil {
		return err
	} else if running {
		return failure.Newf("%s is still running, so nothing was restored", h.Config.Region).
			Hinting("restore this node alone, without --whole-region")
	}
	founders, from, err := node.RestoreFollowed(config, base, log, c.Without...)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	var later string
	if c.HistoryLater {
		later = "\nOlder history is in the backup alone until \"islandline backup refill\" has run. Keep it safe."
	}
	return s.report(fields{"restored": config.DataDir, "fenced": true, "founders": founders, "backup": from},
		"The backup is of lineage %v, at %s. If there is a later one, start no node, and restore that.\n"+
			"Restored, as one of nodes %v. Restore the others from the same backup and start them: it waits for all but any named with --without.\n"+
			"The region stays read-only until the trustees reconcile it.\n"+
			"It has forgotten every revocation, recovery and freeze since the backup, so stolen keys work again: redo those before the fence is lifted, beginning with \"islandline resend\" at each registrar's desk.%s",
		from.ClusterID, describe.When(charter.Time(from.Time)), founders, later)
}

func (f homeFlag) stoppedNode() (*home.Home, node.Config, error) {
	h, err := f.open()
	if err != nil {
		return nil, node.Config{}, err
	}
	_, config, err := survey.NodeConfig(h, nil)
	return h, config, err
}
