package cli

import (
	"errors"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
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

// A need is what a recovery waits for. Its stage is a word for scripts.
type need struct {
	stage, next string
	// lacksFlag is set if only a run with another flag can meet it, so that this one has nothing to wait for.
	lacksFlag bool
}

func (n need) Error() string { return n.next }

func needf(stage, format string, args ...any) error {
	return need{stage: stage, next: fmt.Sprintf(format, args...)}
}

// recoveryPoll is how often --wait looks again.
const recoveryPoll = 250 * time.Millisecond

func (c recoverRegionCommand) Run(s *session) error {
	var err error
	switch {
	case c.Rehearse:
		return c.rehearse(s)
	case c.Folder == "":
		return failure.Usagef("name a folder for the recovery's papers, after the backup").Hinting("to try a backup while the region lives, add --rehearse")
	case !office.Exists(c.Backup):
		return failure.Usagef("there is no backup at %s", c.Backup)
	case c.Home != "":
		err = c.onMachine(s)
	default:
		err = c.inOffice(s)
	}
	if needed, waits := errors.AsType[need](err); waits {
		s.reportNeed(needed)
		return exitStatus(failure.NotNow)
	}
	return err
}

func (s *session) reportNeed(needed need) {
	_ = s.report(fields{"stage": needed.stage, "next": needed.next}, "NEXT: %s", needed.next) // Lost output fails the command.
}
