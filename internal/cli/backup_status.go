package cli

import (
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/survey"
)

// describeBackups believes the node with the freshest news, which is the one that the follower is asking.
func describeBackups(p *describe.Page, nodes []survey.NodeAnswer) {
	var newest *survey.NodeAnswer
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
		p.Line("  Its backup follower is %v behind, at entry %d.", time.Duration(follower.LagMillis)*time.Millisecond, follower.Index)
		return
	case follower != nil:
		p.Line("  Its backup follower has not been heard from, or is taking its first base.")
	case newest != nil:
		p.Line("  It has no backup follower, so a fire would lose every payment since its last backup.")
	}
	if newest != nil {
		p.Line("  Its last backup was made at %s.", describe.When(newest.Backups.Last))
	}
}
