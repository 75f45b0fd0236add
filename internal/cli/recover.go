package cli

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/recover"
)

// recoverRegionCommand keeps no state of its own. Each run looks at the folder and the nodes,
// does all that it can, and says what it needs next, so it may be stopped at any moment.
type recoverRegionCommand struct {
	Backup string        `arg:"" help:"The newest backup of the lost region: its follower's copy, a nightly backup or a salvage."`
	Folder string        `arg:"" optional:"" help:"A new directory on the drive that goes between the office, the machines and the trustees."`
	Key    backupKeyFlag `embed:""`
	// Rehearse is a use of its own, and has no gain to measure. See journal/one-command-recovery.md.
	Rehearse bool `help:"Only prove that the backup restores and adds up, in TMPDIR. No node is called, and nothing is drafted."`

	Home     string           `env:"ISLANDLINE_HOME" group:"On each machine" placeholder:"DIR" help:"The node's home directory."`
	Without  []charter.NodeID `group:"On each machine" placeholder:"NODE" help:"A node that cannot start. Name it on all the others; it joins later."`
	Replaces charter.NodeID   `group:"On each machine" placeholder:"NODE" help:"This home is new, and takes the place of one that is lost."`
	// SetAside has no gain to measure. It is off since that ledger may hold payments which the backup lacks.
	// Use it once the disk has been salvaged. See journal/one-command-recovery.md.
	SetAside bool `group:"On each machine" help:"Move the ledger that this machine still holds to data/foreign-*."`
	// FollowerLost has no gain to measure. It is off since only the follower's copy is sure to have every confirmed revocation
	// and export. Use it once that copy is known to be lost or behind. See journal/the-follower-in-the-charter.md.
	FollowerLost bool `group:"On each machine" help:"The follower's copy is lost, or holds less than this nightly backup or salvage."`
	// UntilDamage is as for backup restore.
	UntilDamage bool `group:"On each machine" help:"If a follower's log is damaged, restore all that comes before the damage."`

	Old oldMachinesFlags `group:"In the office" embed:""`
	// Reopen has no gain to measure. It is off since a forgotten revocation lets a thief spend as soon as the fence is
	// lifted. Use it once the registrars have run resend. See journal/one-command-recovery.md.
	Reopen  bool              `group:"In the office" help:"The registrars have given their revocations, freezes and recoveries again, so members may pay."`
	Wait    bool              `group:"In the office" help:"Do not exit until members can pay or another flag is needed, and take each step as soon as it is possible."`
	Cap     map[string]string `group:"In the office" placeholder:"REGION=AMOUNT" mapsep:"none" help:"A pair's own cap that the backup lacks, or has wrong."`
	Rulings rulingFlags       `group:"In the office" embed:""`
	// LostVolumes has no gain to measure. It is empty since another backup may have them. Use it once every
	// disk and backup has been tried. See journal/bugs/recover-said-done-with-history-missing.md.
	LostVolumes []uint64 `group:"In the office" placeholder:"NUMBER" help:"Closed volumes that no disk or backup has, so that the recovery ends without them."`
}

func (recoverRegionCommand) Help() string {
	return `Begin in the office, with an operator's key, and run it again wherever it says. It may be interrupted and repeated. ` +
		`It exits 6 while it needs something, and 0 once that machine's part is done. In the office that is when its region has its history, its corrections and what other regions can collect for it.`
}

func (c recoverRegionCommand) Run(s *session) error {
	work, request := s.recoveryWork(c.Key), c.request()
	switch {
	case c.Rehearse:
		return c.rehearse(s, recover.Machine{Work: work, Request: request})
	case c.Folder == "":
		return failure.Usagef("name a folder for the recovery's papers, after the backup").Hinting("to try a backup while the region lives, add --rehearse")
	case !office.Exists(c.Backup):
		return failure.Usagef("there is no backup at %s", c.Backup)
	case c.Home != "":
		return recover.Machine{Work: work, Request: request}.Run()
	}
	if err := s.checkFloor(); err != nil {
		return err
	}
	return recover.NewRecoverer(work, request).Run()
}

func (c recoverRegionCommand) request() recover.Request {
	return recover.Request{
		Backup: c.Backup, Folder: c.Folder,
		Home: c.Home, Without: c.Without, Replaces: c.Replaces, SetAside: c.SetAside, FollowerLost: c.FollowerLost, UntilDamage: c.UntilDamage,
		Old: recover.OldMachines(c.Old), Reopen: c.Reopen, Wait: c.Wait, Cap: c.Cap, Rulings: recover.Rulings(c.Rulings), LostVolumes: c.LostVolumes,
	}
}

func (s *session) recoveryWork(key backupKeyFlag) *recover.Work {
	return recover.NewWork(s.outbox, s.keys, key.opener(s), recover.Printer{Report: s.report, ShowRound: s.showRound})
}

// rehearse restores one node, and then audits all of the backup.
func (c recoverRegionCommand) rehearse(s *session, machine recover.Machine) error {
	done, err := machine.Rehearse()
	if err != nil {
		return err
	}
	if err := s.auditBackup(c.Backup, c.Key, c.UntilDamage); err != nil {
		return err
	}
	return s.report(fields{"stage": "rehearsed", "region": done.Region.Name, "backup": done.From, "restore_seconds": done.Took.Seconds()},
		"A node of %s was restored from it in %v on this machine. A recovery would forget all that came after %s. The living region was not touched.",
		done.Region.Name, done.Took.Round(100*time.Millisecond), describe.When(charter.Time(done.From.Time)))
}
