package health_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/alarm/health"
)

const (
	regions = 3
	hour    = charter.Time(time.Hour / time.Millisecond)
	dawn    = 500_000 * hour
)

// A said is a report, with what the story knows of how it was made.
type said struct {
	health.Report
	raw   []byte
	cures int // of its region, by then
}

// A story changes the charter, signs reports, and delivers them late, twice and out of order.
// Its model reads nothing from the charter's epochs: it keeps its own count of seats and cures.
type story struct {
	*testing.T
	*rand.Rand
	*chartertest.Network
	inForce *charter.Charter
	now     charter.Time
	board   *health.Board

	gone     map[[2]uint64]bool // region and node
	cures    map[charter.RegionID]int
	lastNode charter.NodeID
	all      []said
	kept     map[charter.RegionID]said
	seen     map[string]int
}

func must[V any](value V, err error) V {
	if err != nil {
		panic(err)
	}
	return value
}

func TestSearchHealth(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			network := chartertest.New("health", regions)
			network.Charter.Regions[0] = network.WithSpares(network.Charter.Regions[0], 6, 7)
			s := &story{
				T: t, Rand: rand.New(rand.NewPCG(seed, 0)), Network: network, inForce: network.Charter, now: dawn, board: new(health.Board),
				gone: map[[2]uint64]bool{}, cures: map[charter.RegionID]int{}, lastNode: 10, kept: map[charter.RegionID]said{}, seen: seen,
			}
			moves := []func(){s.sign, s.sign, s.sign, s.deliver, s.deliver, s.deliver, s.deliver, s.forge, s.wait, s.amend, s.restart}
			for range 150 {
				moves[s.IntN(len(moves))]()
				s.checkBoard()
			}
		})
	}
	for _, event := range []string{"fresh", "stale", "ahead", "disowned", "silent", "heard", "swap", "rotation", "replacement", "cure"} {
		if seen[event] == 0 {
			t.Errorf("no story has the event %q", event)
		}
	}
}

func (s *story) anyRegion() *charter.Region { return &s.inForce.Regions[s.IntN(regions)] }

func (s *story) sign() {
	region := s.anyRegion()
	node := region.Nodes[s.IntN(charter.RegionSize)].ID
	skews := []charter.Time{0, 0, 0, -1, -30 * hour, hour, hour + 1, 1000 * hour}
	report := health.Report{Region: region.ID, Node: node, Made: s.now + skews[s.IntN(len(skews))], Ready: uint8(s.IntN(6))}
	for i := range s.IntN(4) {
		report.Alarms = append(report.Alarms, health.Alarm{Code: fmt.Sprint("alarm_", i), Since: s.now - charter.Time(s.IntN(99))})
	}
	raw := must(health.Sign(s.inForce, report, s.Regions[region.ID].Nodes[node]))
	report.Epoch = region.Epoch
	s.all = append(s.all, said{report, raw, s.cures[region.ID]})
	if s.IntN(2) == 0 {
		s.offer(s.all[len(s.all)-1])
	}
}

func (s *story) believes(r said) bool {
	return r.raw != nil && !s.gone[[2]uint64{uint64(r.Region), uint64(r.Node)}] && r.cures == s.cures[r.Region]
}

func (s *story) deliver() {
	if len(s.all) > 0 {
		s.offer(s.all[s.IntN(len(s.all))])
	}
}

func (s *story) offer(r said) {
	held, event := s.kept[r.Region], "stale"
	var wantErr error
	switch {
	case !s.believes(r):
		event, wantErr = "disowned", health.ErrForged
	case r.Made > s.now+hour:
		event, wantErr = "ahead", health.ErrAhead
	case !s.believes(held) || cmp.Or(cmp.Compare(r.Epoch, held.Epoch), cmp.Compare(r.Made, held.Made), bytes.Compare(r.raw, held.raw)) > 0:
		event, s.kept[r.Region] = "fresh", r
	}
	s.seen[event]++
	buffer := slices.Clone(r.raw)
	if fresh, err := s.board.Take(s.inForce, s.now, buffer); fresh != (event == "fresh") || !errors.Is(err, wantErr) {
		s.Fatalf("%+v is %s, and was answered %v, %v", r.Report, event, fresh, err)
	}
	clear(buffer) // A link uses its buffer again.
}

// forge has a report changed, signed by another region's node, or signed for another network.
func (s *story) forge() {
	region := s.anyRegion()
	report := health.Report{Region: region.ID, Node: region.Nodes[0].ID, Made: s.now + hour, Ready: 5}
	keys, his := s.Regions[region.ID].Nodes[report.Node], *s.inForce
	raw := must(health.Sign(s.inForce, report, keys))
	switch s.IntN(5) {
	case 0:
		raw[s.IntN(len(raw))] ^= 1 << s.IntN(8)
	case 1:
		raw = raw[:s.IntN(len(raw))]
	case 2:
		raw = append(raw, 0)
	case 3:
		his.Network[0]++
		raw = must(health.Sign(&his, report, keys))
	case 4:
		other := s.inForce.Regions[int(region.ID)%regions]
		keys = s.Regions[other.ID].Nodes[other.Nodes[0].ID]
		his.Regions = slices.Clone(his.Regions)
		his.Region(region.ID).Nodes = []charter.Node{keys.Public(report.Node)}
		raw = must(health.Sign(&his, report, keys))
	}
	if fresh, err := s.board.Take(s.inForce, s.now, raw); fresh || !errors.Is(err, health.ErrForged) {
		s.Fatalf("a forgery was answered %v, %v", fresh, err)
	}
}

func (s *story) wait() { s.now += []charter.Time{1, hour, 12 * hour, 24 * hour}[s.IntN(4)] }

func (s *story) restart() {
	if s.IntN(5) == 0 {
		s.board, s.kept = new(health.Board), map[charter.RegionID]said{}
	}
}

// amend swaps spares in at the first region, and has the trustees change the others.
func (s *story) amend() {
	entry := *s.anyRegion()
	entry.Nodes = slices.Clone(entry.Nodes)
	seat, secrets := s.IntN(charter.RegionSize), s.Regions[entry.ID].Nodes
	leaver := [2]uint64{uint64(entry.ID), uint64(entry.Nodes[seat].ID)}
	if entry.ID == 1 {
		if swaps := len(s.inForce.StandingSwaps(1)); swaps < 2 && entry.Nodes[seat].ID <= charter.RegionSize {
			swap := s.inForce.NextSwap(1, entry.Nodes[seat].ID, charter.NodeID(6+swaps), 1)
			s.inForce, s.gone[leaver] = must(s.inForce.Swap(s.SignSwap(s.inForce, swap))), true
			s.seen["swap"]++
		}
		return
	}
	event := []string{"rotation", "replacement", "cure"}[s.IntN(3)]
	switch s.seen[event]++; event {
	case "rotation":
		secrets[entry.Nodes[seat].ID].Rotate()
		entry.Nodes[seat] = secrets[entry.Nodes[seat].ID].Public(entry.Nodes[seat].ID)
	case "replacement":
		s.lastNode++
		secrets[s.lastNode] = s.NodeKeys(entry.ID, s.lastNode)
		entry.Nodes[seat], s.gone[leaver] = secrets[s.lastNode].Public(s.lastNode), true
	case "cure":
		s.cures[entry.ID]++
		entry.Generation++
		for i, node := range entry.Nodes {
			fresh := s.Secret("cure", entry.ID, entry.Generation, node.ID)
			secrets[node.ID].Checkpoint = append([]*charter.Secret{fresh}, secrets[node.ID].Checkpoint...)
			entry.Nodes[i].CheckpointKey = fresh.Key()
		}
	}
	s.inForce = must(s.inForce.Amend(s.Sign(s.inForce.Next(charter.Amendment{Region: &entry}).Draft())))
}

// checkBoard also holds each region's silence to the date that its own node signed, however often that has come again.
func (s *story) checkBoard() {
	held := s.board.Held(s.inForce)
	for id := charter.RegionID(1); id <= regions; id++ {
		var got health.Held
		if len(held) > 0 && held[0].Region == id {
			got, held = held[0], held[1:]
		}
		want := s.kept[id]
		if !s.believes(want) {
			want = said{}
		}
		if !bytes.Equal(got.Raw, want.raw) || fmt.Sprint(got.Report) != fmt.Sprint(want.Report) {
			s.Fatalf("region %d shows %+v, and should show %+v", id, got.Report, want.Report)
		}
		silent := want.raw == nil || s.now > want.Made+24*hour
		if health.Silent(got.Made, s.now) != silent {
			s.Fatalf("region %d, last heard at %d, is silent at %d: %v", id, got.Made, s.now, silent)
		}
		s.seen[map[bool]string{true: "silent", false: "heard"}[silent]]++
	}
	if len(held) > 0 {
		s.Fatalf("the board has more: %+v", held)
	}
}
