package server

import (
	"context"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"kestrelsound.coop/islandline/internal/node"
)

// feedWatchdog tells systemd, if it listens, that consensus still answers. It
// says nothing of the peers: restarting this node would not bring them back.
func feedWatchdog(ctx context.Context, n *node.Node) {
	limit, _ := daemon.SdWatchdogEnabled(false)
	if limit == 0 {
		return
	}
	for tick := time.Tick(limit / 4); ; {
		n.Leader() // This waits for the lock that every step of consensus takes.
		daemon.SdNotify(false, daemon.SdNotifyWatchdog)
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}
