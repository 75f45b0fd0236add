package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// The previous release noted no backups, and each restart of a rolling upgrade waits for the region to be healthy.
func TestAnOldRegionThatKnowsOfNoBackupIsHealthyUntilItActivates(t *testing.T) {
	t.Parallel()
	network := nodetest.Network(t, 1)
	network.AtLevel1()
	n := nodetest.Found(t, network, 1).Any().Node
	n.PretendRunFor(365 * 24 * time.Hour)
	warned := slices.ContainsFunc(n.Status().Warnings, func(w node.Alarm) bool { return w.Code == "no_backup" })
	if raises(n, "backup_overdue") || !warned {
		t.Errorf("at level 1 it has the alarms %v and the warnings %v", n.Status().Alarms, n.Status().Warnings)
	}
	nodetest.Eventually(t, "the activation", func(ctx context.Context) bool { return n.Activate(ctx) == nil })
	n.PretendRunFor(365 * 24 * time.Hour)
	nodetest.Eventually(t, "the alarm", func(context.Context) bool { return raises(n, "backup_overdue") })
}
