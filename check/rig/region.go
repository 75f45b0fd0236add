package rig

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
)

// mostNodes bounds the node numbers that a region may use, successors included.
const mostNodes = 60

// A Region is the machines that keep one history of one region.
type Region struct {
	Network *Network
	Name    string
	ID      charter.RegionID
	Ledger  record.LedgerID

	Registrar, Treasurer, Operator *charter.Secret
	// SecondRegistrar is nil unless the plan has two.
	SecondRegistrar *charter.Secret

	place    int // in the plan, from 1
	mu       sync.Mutex
	machines []*Machine
}

func (r *Region) openLedger(name string, restore *record.Restore) {
	rec := r.Network.Record
	r.Ledger = record.LedgerID(len(rec.Ledgers))
	record.Add(rec, &rec.Ledgers, &record.Ledger{Name: name, Region: r.ID, Restore: restore})
}

// takeID notes the id that the charter has given a new region, and opens its ledger.
func (r *Region) takeID() {
	r.ID = r.Network.Charter().RegionNamed(r.Name).ID
	r.openLedger(r.Name, nil)
}

// Roll returns the region's directory in the roll.
func (r *Region) Roll() string { return r.Network.Path("roll", r.Name) }

// Machines returns those that members call, running or not.
func (r *Region) Machines() []*Machine {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.machines)
}

// Add lets members call a machine.
func (r *Region) Add(m *Machine) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.machines = append(r.machines, m)
}

// Retire switches a machine off for good.
func (r *Region) Retire(m *Machine) {
	m.Kill()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.machines = slices.DeleteFunc(r.machines, func(other *Machine) bool { return other == m })
}

// Hire prepares a new machine, and puts its card in the roll.
func (r *Region) Hire(node charter.NodeID) *Machine {
	n := r.Network
	m := r.newMachine(node, fmt.Sprintf("%s-%d", r.Name, node))
	m.Do("init", "node", r.Name, fmt.Sprint(node), m.API())
	m.Configure(map[string]any{"small": true, "rehearsal": true, "run_dir": "run"})
	m.Configure(n.plan.Settings)
	if m.HasMarkDevice() {
		Must(os.Mkdir(m.Path("mark"), 0o700))
		m.Configure(map[string]any{"mark_dir": "mark"})
	}
	m.FileCard()
	return m
}

// HireSpare is Hire, for a machine that waits for a node to die.
func (r *Region) HireSpare(node charter.NodeID) *Machine {
	m := r.Hire(node)
	card := m.Card()
	m.cardPrefix = "spare-"
	Must(os.Rename(card, m.Card()))
	return m
}

func (r *Region) newMachine(node charter.NodeID, name string) *Machine {
	n := r.Network
	n.mu.Lock()
	defer n.mu.Unlock()
	m := &Machine{Region: r, Node: node, Name: name, Build: n.build, number: len(n.machines) + 1, host: publicHost(r.place, node)}
	n.machines = append(n.machines, m)
	return m
}

func publicHost(place int, node charter.NodeID) string {
	return fmt.Sprintf("127.1.%d.%d", place, node)
}

// Spares gives the region's addresses to new machines, with copies of the homes and no data.
// The old machines, which must be off, are left on a switch of their own.
func (r *Region) Spares(restore *record.Restore) *Region {
	n := r.Network
	spares := &Region{Network: n, Name: r.Name, ID: r.ID, Registrar: r.Registrar, Treasurer: r.Treasurer, Operator: r.Operator, place: r.place}
	spares.openLedger(r.Name+" as restored", restore)
	for _, old := range r.Machines() {
		m := spares.newMachine(old.Node, old.Name+"-spare")
		Copy(old.Path(), m.Path())
		m.Wipe()
		m.LoseMarks()
		spares.machines = append(spares.machines, m)
		old.move(fmt.Sprintf("127.2.%d.%d", r.place, old.Node))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.living[r.place-1] = spares
	return spares
}

// Statuses asks every running machine, and leaves out those that do not answer.
func (r *Region) Statuses() map[*Machine]client.Status {
	var mu sync.Mutex
	all := map[*Machine]client.Status{}
	Each(r.Machines(), func(m *Machine) {
		if status, ok := m.Status(); ok {
			mu.Lock()
			defer mu.Unlock()
			all[m] = status
		}
	})
	return all
}

// Leader returns the machine that leads in the highest term, or after a while any.
func (r *Region) Leader() *Machine {
	leader := r.Machines()[0]
	Within(10*time.Second, func() (found bool) {
		var term uint64
		for m, status := range r.Statuses() {
			if status.Leader == m.Node && status.Term >= term {
				leader, term, found = m, status.Term, true
			}
		}
		return found
	})
	return leader
}

// Healthy reports whether each node in the charter is ready, and no other still votes.
func (r *Region) Healthy() bool {
	ready := 0
	for m, status := range r.Statuses() {
		if r.Network.Charter().Region(r.ID).Node(m.Node) != nil && status.Ready && !status.Replacing && m.Ready() {
			ready++
		}
	}
	return ready == charter.RegionSize
}

// Describe says what each node is waiting for.
func (r *Region) Describe() string {
	statuses := r.Statuses()
	var parts []string
	for _, m := range slices.SortedFunc(maps.Keys(statuses), func(a, b *Machine) int { return a.number - b.number }) {
		s := statuses[m]
		parts = append(parts, fmt.Sprintf("node %d: ready %v, leader %d, applied %d, waiting for %q", m.Node, s.Ready, s.Leader, s.Applied, s.WaitingFor))
	}
	return strings.Join(parts, "; ")
}

// Within reports whether a condition comes true in time.
func Within(limit time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	for !holds() {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(100 * time.Millisecond):
		}
	}
	return true
}
