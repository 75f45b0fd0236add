package cli

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/survey"
)

type statusCommand struct {
	All     bool `xor:"wait,writers" help:"Show every region on one line each. One that is out of reach is shown as it last answered."`
	Wait    bool `xor:"wait" help:"Wait, for as long as --timeout, until it is healthy but for no_cap, no_follower and unreconciled."`
	Writers bool `xor:"writers" help:"Also show the accounts whose orders have lately taken the most disk."`
}

func (statusCommand) Help() string {
	return "It exits 0 only if every node says that it is ready, has all of history and has no alarm. Only an operator or a treasurer is told of alarms, so that takes the key of one."
}

func (c statusCommand) Run(s *session) error {
	if c.All {
		return s.showAll()
	}
	regions, err := s.keys.Watchers(keyring.Operator, keyring.Treasurer)
	if err != nil {
		return err
	}
	statuses := make([]survey.RegionStatus, len(regions))
	patience := s.Patience()
	var asking sync.WaitGroup
	for i, region := range regions {
		asking.Go(func() {
			for statuses[i] = survey.StatusOf(s.Ctx, s.Charter, region); c.Wait && !c.passes(statuses[i]) && patience.Err() == nil; {
				time.Sleep(100 * time.Millisecond)
				statuses[i] = survey.StatusOf(s.Ctx, s.Charter, region)
			}
		})
	}
	asking.Wait()
	for _, status := range statuses {
		words := s.describeStatus(status)
		if c.Writers {
			words += describeWriters(status.Nodes)
		}
		s.report(status, "%s", words)
		if !c.passes(status) {
			err = failure.Finding
		}
	}
	return err
}

// passes does not wait for a cap, a follower or corrections. Each may be months in coming,
// and the region's nodes must still be restarted and replaced meanwhile.
func (c statusCommand) passes(status survey.RegionStatus) bool {
	if !c.Wait {
		return status.Healthy
	}
	status.Nodes = slices.Clone(status.Nodes)
	for i, node := range status.Nodes {
		status.Nodes[i].Alarms = slices.DeleteFunc(slices.Clone(node.Alarms), func(alarm client.Alarm) bool {
			return slices.Contains([]string{"no_cap", "no_follower", "unreconciled"}, alarm.Code)
		})
	}
	return status.Judged().Healthy
}

func (s *session) describeStatus(status survey.RegionStatus) string {
	var p describe.Page
	p.Line("%s %s", status.Region, failure.Sentence(status.Verdict))
	best := status.Nodes[0].Status
	for _, node := range status.Nodes {
		p.Line("  node %d\t%s\t%s", node.Node, node.Address, describeNode(node))
		// Only the leader holds the links. With none ready, an emptied node must not speak for the books.
		if node.Ready && (!best.Ready || node.Node == node.Leader) || !best.Ready && node.Applied > best.Applied {
			best = node.Status
		}
	}
	if len(survey.ByLineage(status.Nodes)) > 1 { // The best node's books may be a spare's.
		p.Line("  Do not go by which are ready: %s.", survey.WhichLineage)
		describeAlarms(&p, status.Nodes)
		return p.String()
	}
	if best.Ready {
		p.Line("  Its lineage is %s.", best.Lineage)
		describeVersions(&p, best, status.Nodes)
	}
	for _, member := range best.Nodes {
		if !everNamed(s.Charter, status.Region, member.ID) {
			p.Line(`  Node %d is missing from your charter. Run "islandline charter --update".`, member.ID)
		}
	}
	if best.NextIssue != 0 {
		p.Line("  %s is in %s. %s was issued here, and the next issue is number %d.",
			s.Money(best.Balances), describe.Count(best.Accounts, "account"), s.Money(best.Issued), best.NextIssue)
	}
	describeCopies(&p, best.Volumes, status.Nodes)
	describeBackups(&p, status.Nodes)
	s.describePeers(&p, best)
	describeSites(&p, status.Nodes)
	describeAlarms(&p, status.Nodes)
	return p.String()
}

// everNamed counts retired nodes too. A node that names one is itself behind the charter.
func everNamed(held *charter.Charter, region string, node charter.NodeID) bool {
	entry := held.RegionNamed(region)
	return entry != nil && held.LastEntry(entry.ID, node) != nil
}

func describeNode(node survey.NodeAnswer) string {
	switch {
	case node.Error != "":
		return "no answer (" + node.Error + ")"
	case node.Copying != nil:
		return describeCopying(*node.Copying)
	case !node.Ready:
		return "waiting: " + node.WaitingFor
	}
	words := "follows"
	if node.Node == node.Leader {
		words = "leads"
	}
	if lacked := node.LackedCount(); lacked > 0 {
		words += fmt.Sprintf(", and is fetching history: it has %d of %s", node.Volumes-lacked, describe.Count(node.Volumes, "volume"))
	}
	if node.DiskFreeBytes != 0 {
		words += fmt.Sprintf("\t%s used, %s free", describe.Size(node.DiskUsedBytes), describe.Size(node.DiskFreeBytes))
	}
	if node.DiskDaysLeft != 0 {
		words += fmt.Sprintf(", %.0f days of disk left", node.DiskDaysLeft)
	}
	return words
}

func (s *session) describePeers(p *describe.Page, status client.Status) {
	if len(status.Peers) == 0 {
		return
	}
	p.Line("  peer\tlast heard\tpending to it\toldest\t")
	for _, peer := range status.Peers {
		heard, pending, oldest := describe.Ago(peer.LastHeard, status.Time), "none", ""
		if peer.Linked {
			heard = "linked now"
		} else if peer.Idle {
			heard += ", nothing to send"
		}
		if peer.Pending > 0 {
			pending, oldest = fmt.Sprintf("%d for %s", peer.Pending, s.Money(peer.PendingAmount)), describe.Ago(peer.OldestPending, status.Time)
		}
		p.Line("  %s\t%s\t%s\t%s\t%s", peer.Region, heard, pending, oldest, s.peerRemark(peer))
	}
	if status.LinksPaused {
		p.Line("  The links are paused.")
	}
}

func (s *session) peerRemark(peer client.PeerStatus) string {
	switch {
	case peer.Halted != "":
		return "HALTED: " + peer.Halted
	case peer.Paused:
		return "paused"
	case peer.HoldsOurs:
		return "its cap on inflow holds payments from here"
	case peer.Held > 0:
		return fmt.Sprintf("%s held by the cap on inflow", describe.Count(peer.Held, "import"))
	case peer.Known > peer.Decided:
		return fmt.Sprintf("%s still to arrive", describe.Count(peer.Known-peer.Decided, "import"))
	case peer.Cap != nil:
		return fmt.Sprintf("inflow %s of %s", s.Money(peer.Inflow), s.Money(*peer.Cap))
	}
	return ""
}

// describeWriters believes the node that has counted most, since a restart begins the count afresh.
func describeWriters(nodes []survey.NodeAnswer) string {
	most := slices.MaxFunc(nodes, func(a, b survey.NodeAnswer) int { return cmp.Compare(a.WrittenBytes, b.WrittenBytes) })
	if len(most.Writers) == 0 {
		return "  No node reports any writers. It takes some orders, and an operator's or a treasurer's key.\n"
	}
	var p describe.Page
	p.Line("  About %s of orders since %s, most of all from:", describe.Size(most.WrittenBytes), describe.When(most.WrittenSince))
	for _, writer := range most.Writers {
		p.Line("  %s\t%s\t%d%%", writer.Address, describe.Size(writer.Bytes), 100*writer.Bytes/most.WrittenBytes)
	}
	return p.String()
}
