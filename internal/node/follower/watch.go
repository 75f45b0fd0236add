package follower

import (
	"context"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
)

const (
	// maxBackupAge allows a nightly backup two hours' delay.
	maxBackupAge = 26 * time.Hour
	// maxFollowerLag allows for a restart of the follower's program.
	maxFollowerLag = time.Minute
)

// NoteBackup records that a backup has just been made durable.
func (t *Tracker) NoteBackup(ctx context.Context) error {
	last := t.notebook.read().Made
	return t.addBackupNotes(ctx, Notes{Made: backupMade{last.Number + 1, t.host.Now(), t.host.Elapsed()}})
}

// backupAge goes by whichever of the region's clocks has moved more. A region that has had no backup
// is as old as it has run, so a new one has a day in which to be given its first.
func (t *Tracker) backupAge() (age time.Duration, made bool) {
	return t.notebook.read().Made.age(t.host.Now(), t.host.Elapsed())
}

func (last backupMade) age(now charter.Time, elapsed int64) (age time.Duration, made bool) {
	age = time.Duration(elapsed-last.Elapsed) * time.Millisecond
	if last.Number == 0 {
		return age, false
	}
	return max(age, sinceTime(last.Time, now)), true
}

// BackupStatus returns what this node has heard of its region's backups.
func (t *Tracker) BackupStatus() *client.BackupStatus {
	notes := t.notebook.read()
	age, _ := t.backupAge()
	named, _ := t.inForce()
	return &client.BackupStatus{Last: notes.Made.Time, AgeSeconds: int64(age.Seconds()), GrantNumber: named.Number, Follower: t.followerStatus()}
}

func (t *Tracker) backupOverdue() bool {
	age, _ := t.backupAge()
	return age > maxBackupAge
}

// BackupAlarms raises those that are due.
func (t *Tracker) BackupAlarms(raise func(code, format string, args ...any)) {
	if t.IsContradicted() {
		raise("backup_contradicted", "the region has forgotten payments that its backup follower holds, and certifies nothing: "+
			"restore it from the follower's copy, or run `islandline backup accept-loss`")
	}
	if t.backupOverdue() {
		raise("backup_overdue", "no backup is known to have been made in the last %.0f hours: run `islandline backup make`, and see why the timer did not", maxBackupAge.Hours())
	}
	if t.following.latest().Damaged {
		raise("follower_copy_damaged", "the backup follower has found its copy damaged, and a fire could lose payments until it has fetched a new base")
	}
	named, feed := t.inForce()
	if t.FollowerIsMissed() {
		raise("follower_awaited", "no payment to or from another region settles, and no revocation, freeze or recovery is confirmed, until the backup follower is back: "+
			"%s. To go on without one, run `islandline backup allow --none`", followerAdvice(named, feed != nil))
	}
	if !named.Awaited && t.needsFollower() {
		raise("no_follower", "%s", noFollower)
	}
	isDue := named.Awaited || t.replica.Level() < charter.GateFollowerCard // Otherwise no_follower says it.
	if follower := t.followerStatus(); isDue && follower != nil && follower.LagMillis > maxFollowerLag.Milliseconds() && !t.following.latest().Damaged {
		raise("backup_follower_behind", "the backup follower is more than a minute behind, so a fire would lose payments: see its log")
	}
}

const noFollower = "the region waits for no backup follower, so a fire or a rollback can undo payments and revocations that it has confirmed"

// needsFollower spares a region that has only installed this program, which must leave it healthy.
func (t *Tracker) needsFollower() bool {
	return !t.config.NoFollower && t.replica.Level() >= charter.GateFollowerCard
}

func followerAdvice(named ledger.Follower, isFed bool) string {
	switch {
	case isFed:
		return "see its log"
	case named.Key == charter.Key{}:
		return "its grant has lapsed, so run `islandline backup allow` again"
	}
	return "the nodes have no backup key to encrypt its copy to, so run `islandline backup allow`"
}

// BackupWarnings gives those that are due.
func (t *Tracker) BackupWarnings(warn func(code, text string)) {
	named, feed := t.inForce()
	if feed != nil && !t.serves(named.Operator) { // Her key may have been stolen, and the copy open only for the thief.
		warn("follower_keys_inherited", "the follower's copy is encrypted to keys that were chosen by an operator who has left office or is suspended")
	}
	switch {
	case t.config.NoFollower:
	case !named.Awaited && !t.needsFollower():
		warn("no_follower", noFollower)
	case named.Key != named.Card && t.replica.Charter().NetworkLevel() >= charter.GateFollowerCard:
		warn("follower_not_in_charter", fmt.Sprintf("the key %s follows the log on an operator's word alone", named.Key))
	}
	if _, made := t.backupAge(); !made && !t.backupOverdue() {
		warn("no_backup", "no node knows of any backup, which is an alarm once the region has run for 26 hours")
	}
}
