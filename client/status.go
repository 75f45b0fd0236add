package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Readiness is the answer of a node that can reach its region.
type Readiness struct {
	Time charter.Time `json:"time" doc:"The region's time"`
	Era  order.Era    `json:"era" doc:"Rises whenever that time goes back"`
}

// A Fence says how far a restored region is from reopening.
type Fence struct {
	Number      charter.Time `json:"number" doc:"What the trustees' amendment and reconciliation must name, or 0 until the nodes have met"`
	Generation  uint32       `json:"generation" doc:"The one that their amendment began, or 0 until that has come"`
	WaitSeconds int64        `json:"wait_seconds" doc:"How long the region must still run before the fence can be lifted"`
}

// A Status is one node's view, which it gives without asking the others.
// Without an operator's or a treasurer's key it ends before Full.
type Status struct {
	Region     string         `json:"region"`
	Node       charter.NodeID `json:"node"`
	Lineage    string         `json:"lineage,omitempty" doc:"Names the region's history since its founding or its last restore"`
	Leader     charter.NodeID `json:"leader" doc:"0 if it knows of none"`
	Ready      bool           `json:"ready"`
	WaitingFor string         `json:"waiting_for,omitempty" doc:"Why it is not ready, and what would help"`
	Replacing  bool           `json:"replacing,omitempty" doc:"A node that the charter has dropped still votes"`
	Fenced     string         `json:"fenced,omitempty" doc:"Why the region is read-only"`
	Rehearsal  bool           `json:"rehearsal,omitempty"`
	Time       charter.Time   `json:"time"`

	Version      string        `json:"version,omitempty" doc:"Of the node's program. One of level 1 sends neither this nor the next three"`
	MaxLevel     charter.Level `json:"max_level,omitempty" doc:"The highest level that the program knows"`
	Level        charter.Level `json:"level,omitempty" doc:"The level that the region has activated"`
	NetworkLevel charter.Level `json:"network_level,omitempty" doc:"The level to which the network has switched, as far as the region has heard"`

	Overview *Overview `json:"overview,omitempty" doc:"For the pass of another region's operator or treasurer"`

	Full         bool         `json:"full,omitempty" doc:"The pass may see what follows. Without this, having no alarms means nothing"`
	Site         string       `json:"site,omitempty" doc:"The building that the node stands in"`
	Term         uint64       `json:"term,omitempty"`
	Applied      uint64       `json:"applied,omitempty"`
	Nodes        []NodeStatus `json:"nodes,omitempty"`
	Peers        []PeerStatus `json:"peers,omitempty"`
	LinksPaused  bool         `json:"links_paused,omitempty"`
	RelayedBytes int64        `json:"relayed_bytes,omitempty" doc:"Cargo that this node keeps for other regions"`
	Alarms       []Alarm      `json:"alarms,omitempty"`
	Warnings     []Alarm      `json:"warnings,omitempty" doc:"Weaknesses in how the node is set up. They leave it healthy"`

	Copying            *Progress      `json:"copying,omitempty" doc:"It is fetching a copy of the ledger from other nodes"`
	Volumes            uint64         `json:"volumes,omitempty" doc:"How many closed volumes the region's history has. They are numbered from 1"`
	LackedVolumes      []Volumes      `json:"lacked_volumes,omitempty" doc:"Those of which this node has no sound copy yet"`
	ArchivedVolumes    []Volumes      `json:"archived_volumes,omitempty" doc:"Those that have left this node for its archive"`
	UnreachableVolumes []Volumes      `json:"unreachable_volumes,omitempty" doc:"Those of the archived that it cannot read now"`
	ShortVolumes       []VolumeCopies `json:"short_volumes,omitempty" doc:"Those of the archived with fewer than three copies that it has read back, and can reach"`

	Backups *BackupStatus `json:"backups,omitempty"`
	Fence   *Fence        `json:"fence,omitempty" doc:"Present while the region is read-only after a restore"`

	Accounts  uint64         `json:"accounts,omitempty"`
	Issued    charter.Amount `json:"issued,omitempty"`
	Balances  charter.Amount `json:"balances,omitempty"`
	NextIssue uint64         `json:"next_issue,omitempty" doc:"The number that the next issue order must carry"`

	PaymentsPerSecond float64 `json:"payments_per_second,omitempty" doc:"Orders that the region decided, over the last ten seconds"`
	P99Millis         float64 `json:"p99_ms,omitempty" doc:"Of the orders that this node answered in that time"`
	ImportsPerSecond  float64 `json:"imports_per_second,omitempty" doc:"In the whole region"`
	Imported          uint64  `json:"imported,omitempty" doc:"Exports that the region has ever credited"`
	Refused           uint64  `json:"refused,omitempty" doc:"Exports that the region has ever refused"`
	Duplicates        uint64  `json:"duplicates,omitempty" doc:"On this node since it started, as is signatures_checked"`
	SignaturesChecked uint64  `json:"signatures_checked,omitempty"`

	DiskFreeBytes  uint64  `json:"disk_free_bytes,omitempty"`
	DiskUsedBytes  uint64  `json:"disk_used_bytes,omitempty"`
	DiskDaysLeft   float64 `json:"disk_days_left,omitempty" doc:"Until the floor, at the rate of the last week. Absent if no end is in sight"`
	DiskFloorBytes uint64  `json:"disk_floor_bytes,omitempty" doc:"With less than this free, the disk counts as full"`
	DiskFull       bool    `json:"disk_full,omitempty" doc:"Fewer than three nodes are above their floors, so members' new orders are answered disk_full"`

	WrittenSince charter.Time `json:"written_since,omitempty" doc:"The count begins afresh each day, and when the node starts"`
	WrittenBytes uint64       `json:"written_bytes,omitempty" doc:"Of the orders that the region has kept since then"`
	Writers      []Writer     `json:"writers,omitempty" doc:"The accounts that gave the most of those"`
}

// Progress is how far a copy has got.
type Progress struct {
	Bytes      uint64 `json:"bytes"`
	TotalBytes uint64 `json:"total_bytes" doc:"An estimate, or 0 until a peer has answered"`
	Trouble    string `json:"trouble,omitempty" doc:"Why the last step failed, if it did"`
}

// Volumes are closed volumes of history, from First to Last.
type Volumes struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// VolumeCopies are volumes that each have so many copies.
type VolumeCopies struct {
	Volumes
	Copies int `json:"copies"`
}

// LackedCount returns how many closed volumes the node has no sound copy of.
func (s Status) LackedCount() (count uint64) {
	for _, run := range s.LackedVolumes {
		count += run.Last - run.First + 1
	}
	return count
}

// A Writer is an account whose orders take room on disk.
type Writer struct {
	Address string `json:"address"`
	Bytes   uint64 `json:"bytes" doc:"Estimated from a sample"`
}

// A NodeStatus is one of the region's nodes, as the answering node sees it.
type NodeStatus struct {
	ID        charter.NodeID `json:"id"`
	API       string         `json:"api"`
	Reachable bool           `json:"reachable"`
	Applied   uint64         `json:"applied,omitempty"`
}

// A PeerStatus is the standing with one other region.
type PeerStatus struct {
	Region        string           `json:"region"`
	ID            charter.RegionID `json:"id"`
	LastHeard     charter.Time     `json:"last_heard,omitempty"`
	Linked        bool             `json:"linked,omitempty" doc:"This node has a link to it now"`
	Idle          bool             `json:"idle,omitempty" doc:"It has none only because there is nothing to send. It will call when there is"`
	Paused        bool             `json:"paused,omitempty"`
	SentBytes     uint64           `json:"sent_bytes,omitempty" doc:"By this node since it started, as is received_bytes"`
	ReceivedBytes uint64           `json:"received_bytes,omitempty"`

	Exported      uint64         `json:"exported" doc:"Our exports to it, ever"`
	Pending       uint64         `json:"pending"`
	PendingAmount charter.Amount `json:"pending_amount"`
	OldestPending charter.Time   `json:"oldest_pending,omitempty"`

	Known   uint64 `json:"known" doc:"Its exports to us that we know to exist"`
	Decided uint64 `json:"decided" doc:"Those that we have imported or refused"`

	Cap       *charter.Amount `json:"cap,omitempty" doc:"The cap on net inflow from it, if there is one"`
	Inflow    charter.Amount  `json:"inflow,omitempty"`
	Held      uint64          `json:"held,omitempty" doc:"Its exports that wait for room under the cap"`
	Room      *charter.Amount `json:"room,omitempty" doc:"About how much more it would take from this region under the charter's cap, if that can be told"`
	HoldsOurs bool            `json:"holds_ours,omitempty" doc:"Its cap held some of our exports when last heard"`
	Halted    string          `json:"halted,omitempty" doc:"Why a stream with it has stopped"`
}

// An Alarm needs an operator.
type Alarm struct {
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// A node of level 1 sends neither of these.
	Urgency Urgency `json:"urgency,omitempty" enum:"now,today,soon"`
	Next    string  `json:"next,omitempty" doc:"What the operator does first"`
}

// An Urgency says when an operator should act.
type Urgency string

const (
	// Now is for when payments have stopped or are about to, or money is at risk.
	Now   Urgency = "now"
	Today Urgency = "today"
	// Soon is within the week.
	Soon Urgency = "soon"
)

// Compare puts the more urgent first, and an unknown one before all.
func (u Urgency) Compare(other Urgency) int {
	inOrder := []Urgency{Now, Today, Soon}
	return slices.Index(inOrder, u) - slices.Index(inOrder, other)
}

// An Overview is what a node tells another region's operator or treasurer.
type Overview struct {
	Alarms       []Alarm `json:"alarms" doc:"Each code once, with no detail"`
	LacksHistory bool    `json:"lacks_history,omitempty" doc:"The node is without some closed volume"`
}

// Ready returns once a node can answer for the region.
func (c *Client) Ready(ctx context.Context) error {
	_, err := c.fetch(ctx, get("/readyz"))
	return err
}

// Status returns one node's status. Pin the Client to choose which.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return fetchJSON[Status](ctx, c, get("/v1/status"))
}

// Leader waits for a node that says it leads, and returns its position in Nodes.
func (c *Client) Leader(ctx context.Context) (int, error) {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	found := make(chan int, len(c.nodes.all))
	for i := range c.nodes.all {
		go func() {
			for sleep(ctx, 10*time.Millisecond) {
				if status, err := c.Pin(i).Status(ctx); err == nil && status.Ready && status.Leader == status.Node {
					found <- i
					return
				}
			}
		}()
	}
	select {
	case leader := <-found:
		return leader, nil
	case <-ctx.Done():
		return 0, unanswered(false, errors.New("no node says that it leads"))
	}
}
