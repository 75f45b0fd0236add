package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

type statusCommand struct {
	All     bool `xor:"wait,writers" help:"Show every region on one line each. One that is out of reach is shown as it last answered."`
	Wait    bool `xor:"wait" help:"Wait, for as long as --timeout, until it is healthy but for no_cap, no_follower and unreconciled."`
	Writers bool `xor:"writers" help:"Also show the accounts whose orders have lately taken the most disk."`
}

func (statusCommand) Help() string {
	return "It exits 0 only if every node says that it is ready, has all of history and has no alarm. Only an operator or a treasurer is told of alarms, so that takes the key of one."
}

// A nodeAnswer is one node's status, or why it gave none.
type nodeAnswer struct {
	client.Status
	Address string `json:"address"`
	Error   string `json:"error,omitempty"`
}

func (node nodeAnswer) lacksHistory() bool {
	return node.LackedCount() > 0 || node.Overview != nil && node.Overview.LacksHistory
}

type regionStatus struct {
	Region  string       `json:"region"`
	Healthy bool         `json:"healthy"`
	Verdict string       `json:"verdict"`
	Nodes   []nodeAnswer `json:"nodes"`

	leftBehind bool // some node is not of the lineage that the charter names
}

func (c statusCommand) Run(s *session) error {
	if c.All {
		return s.showAll()
	}
	regions, err := s.watchers(operator, treasurer)
	if err != nil {
		return err
	}
	statuses := make([]regionStatus, len(regions))
	patience := s.patience()
	var asking sync.WaitGroup
	for i, region := range regions {
		asking.Go(func() {
			for statuses[i] = statusOf(s.ctx, s.charter, region); c.Wait && !c.passes(statuses[i]) && patience.Err() == nil; {
				time.Sleep(100 * time.Millisecond)
				statuses[i] = statusOf(s.ctx, s.charter, region)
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
			err = errFinding
		}
	}
	return err
}

// passes does not wait for a cap, a follower or corrections. Each may be months in coming,
// and the region's nodes must still be restarted and replaced meanwhile.
func (c statusCommand) passes(status regionStatus) bool {
	if !c.Wait {
		return status.Healthy
	}
	status.Nodes = slices.Clone(status.Nodes)
	for i, node := range status.Nodes {
		status.Nodes[i].Alarms = slices.DeleteFunc(slices.Clone(node.Alarms), func(alarm client.Alarm) bool {
			return slices.Contains([]string{"no_cap", "no_follower", "unreconciled"}, alarm.Code)
		})
	}
	return status.judged().Healthy
}

func askNodes(ctx context.Context, region *client.Client) []nodeAnswer {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	answers := make([]nodeAnswer, len(region.Nodes()))
	var asking sync.WaitGroup
	for i, address := range region.Nodes() {
		asking.Go(func() {
			status, err := region.Pin(i).Once().Status(ctx)
			if client.CodeOf(err) == client.CodePassExpired { // The client has now learned the node's time.
				status, err = region.Pin(i).Once().Status(ctx)
			}
			if answers[i] = (nodeAnswer{Status: status, Address: address}); err != nil {
				answers[i].Error = cause(err)
			}
		})
	}
	asking.Wait()
	return answers
}

func statusOf(ctx context.Context, held *charter.Charter, by *actor) regionStatus {
	status := regionStatus{Region: by.region.Name, Nodes: askNodes(ctx, by.Client)}
	for i, answer := range status.Nodes {
		if answer.Error == "" && (answer.Region != by.region.Name || answer.Node != by.region.Nodes[i].ID) {
			// That node may be sound, but it says nothing for this one.
			stranger := fmt.Sprintf("%s's node %d answers at its address", answer.Region, answer.Node)
			status.Nodes[i] = nodeAnswer{Address: answer.Address, Error: stranger}
		}
		status.Nodes[i].Node = by.region.Nodes[i].ID
		status.leftBehind = status.leftBehind || leftBehind(held, by.region.ID, status.Nodes[i])
	}
	return status.judged()
}

func (status regionStatus) judged() regionStatus {
	ready, alarms, fenced, replacing := 0, 0, "", false
	for _, node := range status.Nodes {
		if node.Ready {
			ready++
		}
		alarms, fenced, replacing = alarms+len(node.Alarms), cmp.Or(fenced, node.Fenced), replacing || node.Replacing
	}
	lineages := byLineage(status.Nodes)
	switch {
	case len(lineages) > 1:
		status.Verdict = "has STRAY MACHINES at its addresses, for its nodes' lineages differ: " + describeLineages(lineages)
	case ready == 0:
		status.Verdict = "is NOT ANSWERING"
	case fenced != "":
		status.Verdict = "is FENCED, and takes no payments: " + fenced
	case status.leftBehind:
		status.Verdict = `is of ANOTHER LINEAGE than your charter names. Unless "islandline charter --update" ends this, these machines were given up for lost: switch them off`
	case slices.ContainsFunc(status.Nodes, func(node nodeAnswer) bool { return node.DiskFull }):
		status.Verdict = "is FULL, and takes no new orders from members until three disks have room"
	case ready <= charter.RegionSize/2:
		status.Verdict = fmt.Sprintf("MAY TAKE NO PAYMENTS: that needs three nodes, and only %d of %d said that they were ready", ready, charter.RegionSize)
	case ready < charter.RegionSize:
		status.Verdict = fmt.Sprintf("takes payments, with only %d of %d nodes ready", ready, charter.RegionSize)
	case alarms > 0:
		status.Verdict = "takes payments, with an ALARM raised"
	case slices.ContainsFunc(status.Nodes, func(node nodeAnswer) bool { return !node.Full }):
		status.Verdict = "takes payments, but its alarms CANNOT BE SEEN without the key of a serving operator or treasurer"
	case slices.ContainsFunc(status.Nodes, nodeAnswer.lacksHistory):
		status.Verdict = "takes payments, but not every node has all of its history"
	case replacing:
		status.Verdict = "takes payments, and has not finished replacing a node"
	case status.hasUnaskedNode():
		status.Verdict = `takes payments, but has a node that your charter does not name, and which was NOT ASKED. Run "islandline charter --update"`
	default:
		status.Healthy, status.Verdict = true, "is healthy"
	}
	return status
}

// hasUnaskedNode reports whether some node's charter names a node that the caller's does not.
// A node that has been replaced goes on saying that it is ready for some seconds.
func (status regionStatus) hasUnaskedNode() bool {
	unasked := func(member client.NodeStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(asked nodeAnswer) bool { return asked.Node == member.ID })
	}
	return slices.ContainsFunc(status.Nodes, func(node nodeAnswer) bool { return slices.ContainsFunc(node.Nodes, unasked) })
}

func (s *session) describeStatus(status regionStatus) string {
	var p page
	p.line("%s %s", status.Region, sentence(status.Verdict))
	best := status.Nodes[0].Status
	for _, node := range status.Nodes {
		p.line("  node %d\t%s\t%s", node.Node, node.Address, describeNode(node))
		// Only the leader holds the links. With none ready, an emptied node must not speak for the books.
		if node.Ready && (!best.Ready || node.Node == node.Leader) || !best.Ready && node.Applied > best.Applied {
			best = node.Status
		}
	}
	if len(byLineage(status.Nodes)) > 1 { // The best node's books may be a spare's.
		p.line("  Do not go by which are ready: %s.", whichLineage)
		describeAlarms(&p, status.Nodes)
		return p.String()
	}
	if best.Ready {
		p.line("  Its lineage is %s.", best.Lineage)
		describeVersions(&p, best, status.Nodes)
	}
	for _, member := range best.Nodes {
		if !everNamed(s.charter, status.Region, member.ID) {
			p.line(`  Node %d is missing from your charter. Run "islandline charter --update".`, member.ID)
		}
	}
	if best.NextIssue != 0 {
		p.line("  %s is in %s. %s was issued here, and the next issue is number %d.",
			s.money(best.Balances), count(best.Accounts, "account"), s.money(best.Issued), best.NextIssue)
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
	for past := range held.History() {
		if then := past.RegionNamed(region); then != nil && then.Node(node) != nil {
			return true
		}
	}
	return false
}

func describeNode(node nodeAnswer) string {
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
		words += fmt.Sprintf(", and is fetching history: it has %d of %s", node.Volumes-lacked, count(node.Volumes, "volume"))
	}
	if node.DiskFreeBytes != 0 {
		words += fmt.Sprintf("\t%s used, %s free", size(node.DiskUsedBytes), size(node.DiskFreeBytes))
	}
	if node.DiskDaysLeft != 0 {
		words += fmt.Sprintf(", %.0f days of disk left", node.DiskDaysLeft)
	}
	return words
}

func (s *session) describePeers(p *page, status client.Status) {
	if len(status.Peers) == 0 {
		return
	}
	p.line("  peer\tlast heard\tpending to it\toldest\t")
	for _, peer := range status.Peers {
		heard, pending, oldest := ago(peer.LastHeard, status.Time), "none", ""
		if peer.Linked {
			heard = "linked now"
		} else if peer.Idle {
			heard += ", nothing to send"
		}
		if peer.Pending > 0 {
			pending, oldest = fmt.Sprintf("%d for %s", peer.Pending, s.money(peer.PendingAmount)), ago(peer.OldestPending, status.Time)
		}
		p.line("  %s\t%s\t%s\t%s\t%s", peer.Region, heard, pending, oldest, s.peerRemark(peer))
	}
	if status.LinksPaused {
		p.line("  The links are paused.")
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
		return fmt.Sprintf("%s held by the cap on inflow", count(peer.Held, "import"))
	case peer.Known > peer.Decided:
		return fmt.Sprintf("%s still to arrive", count(peer.Known-peer.Decided, "import"))
	case peer.Cap != nil:
		return fmt.Sprintf("inflow %s of %s", s.money(peer.Inflow), s.money(*peer.Cap))
	}
	return ""
}

// describeWriters believes the node that has counted most, since a restart begins the count afresh.
func describeWriters(nodes []nodeAnswer) string {
	most := slices.MaxFunc(nodes, func(a, b nodeAnswer) int { return cmp.Compare(a.WrittenBytes, b.WrittenBytes) })
	if len(most.Writers) == 0 {
		return "  No node reports any writers. It takes some orders, and an operator's or a treasurer's key.\n"
	}
	var p page
	p.line("  About %s of orders since %s, most of all from:", size(most.WrittenBytes), when(most.WrittenSince))
	for _, writer := range most.Writers {
		p.line("  %s\t%s\t%d%%", writer.Address, size(writer.Bytes), 100*writer.Bytes/most.WrittenBytes)
	}
	return p.String()
}
