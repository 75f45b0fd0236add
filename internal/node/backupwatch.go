package node

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

const (
	// maxBackupAge allows a nightly backup two hours' delay.
	maxBackupAge = 26 * time.Hour
	// maxFollowerLag allows for a restart of the follower's program.
	maxFollowerLag = time.Minute
	// backupRenewal is how often a follower that keeps up is written down as the newest backup.
	backupRenewal = 5 * time.Minute
)

// NoteBackup records that a backup has just been made durable.
func (n *Node) NoteBackup(ctx context.Context) error {
	last := n.backupNotes.read().Made
	return n.addBackupNotes(ctx, backupNotes{Made: backupMade{last.Number + 1, n.Now(), n.Elapsed()}})
}

// backupAge goes by whichever of the region's clocks has moved more. A region that has had no backup
// is as old as it has run, so a new one has a day in which to be given its first.
func (n *Node) backupAge() (age time.Duration, made bool) {
	return n.backupNotes.read().Made.age(n.Now(), n.Elapsed())
}

func (last backupMade) age(now charter.Time, elapsed int64) (age time.Duration, made bool) {
	age = time.Duration(elapsed-last.Elapsed) * time.Millisecond
	if last.Number == 0 {
		return age, false
	}
	return max(age, sinceTime(last.Time, now)), true
}

// BackupStatus returns what this node has heard of its region's backups.
func (n *Node) BackupStatus() *client.BackupStatus {
	notes := n.backupNotes.read()
	age, _ := n.backupAge()
	newestGrant := max(notes.Grant.Number, n.following.shownGrant.Load())
	return &client.BackupStatus{Last: notes.Made.Time, AgeSeconds: int64(age.Seconds()), GrantNumber: newestGrant, Follower: n.followerStatus()}
}

// backupOverdue spares a region that may have come from level 1 just now, where no backup was noted.
// Installing the program must leave a healthy region healthy.
func (n *Node) backupOverdue() bool {
	age, made := n.backupAge()
	return age > maxBackupAge && (made || n.Level() > charter.Level1)
}

func (n *Node) backupAlarms(raise func(code, format string, args ...any)) {
	if n.isContradicted() {
		raise("backup_contradicted", "the region has forgotten payments that its backup follower holds, and certifies nothing: "+
			"restore it from the follower's copy, or run `islandline backup accept-loss`")
	}
	if n.backupOverdue() {
		raise("backup_overdue", "no backup is known to have been made in the last %.0f hours: run `islandline backup make`, and see why the timer did not", maxBackupAge.Hours())
	}
	shown := n.following.shownGrant.Load()
	grant, _ := n.follower()
	if shown > grant.Number {
		raise("follower_refused", "the region has forgotten its backup follower's grant, whose signer is no operator by its charter: run `islandline backup allow` again")
	}
	switch follower := n.followerStatus(); {
	case follower == nil:
	case n.following.latest().Damaged:
		raise("follower_copy_damaged", "the backup follower has found its copy damaged, and a fire could lose payments until it has fetched a new base")
	case follower.LagMillis <= maxFollowerLag.Milliseconds():
	case n.isOperator(grant.Operator):
		raise("backup_follower_behind", "the backup follower is more than a minute behind, so a fire would lose payments: see its log")
	default:
		raise("backup_follower_behind", "the operator who allowed the backup follower has left office: run `islandline backup allow` again")
	}
}

func (n *Node) backupWarnings(warn func(code, text string)) {
	if _, made := n.backupAge(); !made && !n.backupOverdue() {
		warn("no_backup", "no node knows of any backup, which is an alarm once the region is at level 2 and has run for 26 hours")
	}
}

// FenceStatus returns nil unless the region is behind the fence of a restore.
func (n *Node) FenceStatus() *client.Fence {
	fence := n.Fence()
	if !fence.Up {
		return nil
	}
	return &client.Fence{Number: fence.Number, Generation: fence.Generation, WaitSeconds: int64(fence.WaitSeconds(n.Elapsed()))}
}
