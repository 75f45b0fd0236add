package courier

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/evidence"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A logFile is the path of a file that is open only during each write.
type logFile string

func (path logFile) Write(line []byte) (int, error) {
	file, err := os.OpenFile(string(path), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Write(line)
}

// explain adds the couriers' log, status and holds to a failed test's output.
func (i *island) explain() {
	evidence.Logs(i.t, i.logDir)
	for _, id := range slices.Sorted(maps.Keys(i.couriers)) {
		evidence.Print(i.t, fmt.Sprintf("the courier of region %d's node %d", i.ID, id), i.couriers[id].describe())
	}
}

func (c *Courier) describe() string {
	var regions []charter.RegionID
	for _, region := range c.node.Charter().Regions {
		regions = append(regions, region.ID)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "leader %d, charter %d, status %+v\n", c.node.Leader(), c.node.Charter().Number, c.Status())
	fmt.Fprintf(&text, "holds %+v\n", c.spool.HeldFor(0, regions))
	if !c.leads() {
		return text.String()
	}
	_ = c.node.ViewStale(func(view ledger.View) error { // The node's own evidence says why it cannot read.
		fmt.Fprintf(&text, "unsettled %+v\n", Unsettled(view, c.node.Charter(), c.node.Region()))
		return nil
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	fmt.Fprintf(&text, "relays by destination %v\n", c.routes.chosen)
	for destination, d := range c.routes.detours {
		fmt.Fprintf(&text, "cargo for region %d: overdue %t, detour by %d, proven %t\n", destination, d.overdue, d.peer, d.proven)
	}
	return text.String()
}
