// Package survey asks the nodes of regions how they are, and judges their answers: their health, alarms,
// lineages and amendments, and how far an upgrade has got.
package survey

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

// A Surveyor asks the nodes that the office's charter names.
type Surveyor struct {
	*office.Office
	keys *keyring.Keyring
}

// NewSurveyor reads nothing yet.
func NewSurveyor(o *office.Office, keys *keyring.Keyring) *Surveyor {
	return &Surveyor{Office: o, keys: keys}
}

// A NodeAnswer is one node's status, or why it gave none.
type NodeAnswer struct {
	client.Status
	Address string `json:"address"`
	Error   string `json:"error,omitempty"`
}

func (node NodeAnswer) lacksHistory() bool {
	return node.LackedCount() > 0 || node.Overview != nil && node.Overview.LacksHistory
}

type RegionStatus struct {
	Region  string       `json:"region"`
	Healthy bool         `json:"healthy"`
	Verdict string       `json:"verdict"`
	Nodes   []NodeAnswer `json:"nodes"`

	leftBehind bool // some node is not of the lineage that the charter names
}

// AskNodes returns an answer for each node, even a silent one.
func AskNodes(ctx context.Context, region *client.Client) []NodeAnswer {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	answers := make([]NodeAnswer, len(region.Nodes()))
	var asking sync.WaitGroup
	for i, address := range region.Nodes() {
		asking.Go(func() {
			status, err := region.Pin(i).Once().Status(ctx)
			if client.CodeOf(err) == client.CodePassExpired { // The client has now learned the node's time.
				status, err = region.Pin(i).Once().Status(ctx)
			}
			if answers[i] = (NodeAnswer{Status: status, Address: address}); err != nil {
				answers[i].Error = failure.Cause(err)
			}
		})
	}
	asking.Wait()
	return answers
}

// StatusOf asks the nodes that serve a region, though some may be spares in the charter that is held.
func StatusOf(ctx context.Context, held *charter.Charter, by *keyring.Actor) RegionStatus {
	status := statusOfNamed(ctx, held, by)
	swapped := withSparesInService(held, by.Region.ID, status.Nodes)
	if swapped == held {
		return status
	}
	serving, err := client.New(client.Config{Charter: swapped, Region: by.Region.ID})
	if err != nil {
		return status
	}
	defer serving.Close()
	if by.Key.Secret != nil {
		serving = serving.As(by.Key.Secret)
	}
	return statusOfNamed(ctx, held, &keyring.Actor{Client: serving, Region: swapped.Region(by.Region.ID)})
}

func statusOfNamed(ctx context.Context, held *charter.Charter, by *keyring.Actor) RegionStatus {
	status := RegionStatus{Region: by.Region.Name, Nodes: AskNodes(ctx, by.Client)}
	for i, answer := range status.Nodes {
		if answer.Error == "" && (answer.Region != by.Region.Name || answer.Node != by.Region.Nodes[i].ID) {
			// That node may be sound, but it says nothing for this one.
			stranger := fmt.Sprintf("%s's node %d answers at its address", answer.Region, answer.Node)
			status.Nodes[i] = NodeAnswer{Address: answer.Address, Error: stranger}
		}
		status.Nodes[i].Node = by.Region.Nodes[i].ID
		status.leftBehind = status.leftBehind || LeftBehind(held, by.Region.ID, status.Nodes[i])
	}
	return status.Judged()
}

func (status RegionStatus) Judged() RegionStatus {
	ready, alarms, fenced, replacing := 0, 0, "", false
	for _, node := range status.Nodes {
		if node.Ready {
			ready++
		}
		alarms, fenced, replacing = alarms+len(node.Alarms), cmp.Or(fenced, node.Fenced), replacing || node.Replacing
	}
	lineages := ByLineage(status.Nodes)
	switch {
	case len(lineages) > 1:
		status.Verdict = "has STRAY MACHINES at its addresses, for its nodes' lineages differ: " + describeLineages(lineages)
	case ready == 0:
		status.Verdict = "is NOT ANSWERING"
	case fenced != "":
		status.Verdict = "is FENCED, and takes no payments: " + fenced
	case status.leftBehind:
		status.Verdict = `is of ANOTHER LINEAGE than your charter names. Unless "islandline charter --update" ends this, these machines were given up for lost: switch them off`
	case slices.ContainsFunc(status.Nodes, func(node NodeAnswer) bool { return node.DiskFull }):
		status.Verdict = "is FULL, and takes no new orders from members until three disks have room"
	case ready <= charter.RegionSize/2:
		status.Verdict = fmt.Sprintf("MAY TAKE NO PAYMENTS: that needs three nodes, and only %d of %d said that they were ready", ready, charter.RegionSize)
	case ready < charter.RegionSize:
		status.Verdict = fmt.Sprintf("takes payments, with only %d of %d nodes ready", ready, charter.RegionSize)
	case alarms > 0:
		status.Verdict = "takes payments, with an ALARM raised"
	case slices.ContainsFunc(status.Nodes, func(node NodeAnswer) bool { return !node.Full }):
		status.Verdict = "takes payments, but its alarms CANNOT BE SEEN without the key of a serving operator or treasurer"
	case slices.ContainsFunc(status.Nodes, NodeAnswer.lacksHistory):
		status.Verdict = "takes payments, but not every node has all of its history"
	case fewReachTheArchive(status.Nodes):
		status.Verdict = "takes payments, but fewer than three nodes can read its archive: mount that on the others before any node is taken out"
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
func (status RegionStatus) hasUnaskedNode() bool {
	unasked := func(member client.NodeStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(asked NodeAnswer) bool { return asked.Node == member.ID })
	}
	return slices.ContainsFunc(status.Nodes, func(node NodeAnswer) bool { return slices.ContainsFunc(node.Nodes, unasked) })
}
