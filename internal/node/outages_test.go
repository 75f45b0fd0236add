package node_test

import (
	"testing"
	"time"
)

func TestACheckpointListsABlackoutAndNoNodeSignsOneThatHidesIt(t *testing.T) {
	region := village(t)
	exportAndCertify(t, region)
	before, _ := region.Nodes[1].Checkpoint(abroad)
	blackOut(region, time.Hour)
	exportAndCertify(t, region)
	after, _ := region.Nodes[1].Checkpoint(abroad)
	if after.Outages == before.Outages || after.ForksFrom(before) {
		t.Fatalf("the outages were %q, and after a blackout they are %q", before.Outages, after.Outages)
	}
	after.Outages = before.Outages
	if _, err := region.Nodes[1].SignCheckpoint(after); err == nil {
		t.Error("a node signed a checkpoint without the blackout")
	}
}
