package cli

import (
	"time"

	"kestrelsound.coop/islandline/client"
)

// describeBackups believes the node with the freshest news, which is the one that the follower is asking.
func describeBackups(p *page, nodes []nodeAnswer) {
	var newest *nodeAnswer
	var follower *client.FollowerStatus
	for _, node := range nodes {
		if node.Backups == nil {
			continue
		}
		if node.Backups.Last != 0 && (newest == nil || node.Backups.Last > newest.Backups.Last) {
			newest = &node
		}
		if heard := node.Backups.Follower; heard != nil && (follower == nil || heard.Index > follower.Index) {
			follower = heard
		}
	}
	switch {
	case follower != nil && follower.Index > 0:
		p.line("  Its backup follower is %v behind, at entry %d.", time.Duration(follower.LagMillis)*time.Millisecond, follower.Index)
		return
	case follower != nil:
		p.line("  Its backup follower has not been heard from, or is taking its first base.")
	case newest != nil:
		p.line("  It has no backup follower, so a fire would lose every payment since its last backup.")
	}
	if newest != nil {
		p.line("  Its last backup was made at %s.", when(newest.Backups.Last))
	}
}
