package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/version"
)

// A Program is what a node runs.
type Program struct {
	// Build is empty for every program of level 1, since those have no name.
	Build string `json:"build,omitempty"`
	// Level is the highest that it knows.
	Level charter.Level `json:"level,omitempty"`
}

func ownProgram() Program { return Program{version.Build(), charter.NewestLevel} }

// AskProgram asks a node what it runs. It returns the zero Program if there is no answer.
func (n *Node) AskProgram(ctx context.Context, peer consensus.NodeID) Program {
	replied, err := n.tryAsk(ctx, peer, peerRequest{Program: true})
	if err == nil {
		replied.Program.Level = max(replied.Program.Level, charter.Level1)
	}
	return replied.Program
}

// programTimeout is how long a member has to say what it runs.
const programTimeout = 2 * time.Second

// AskPrograms asks all the members at once. Those that do not answer are left out.
func (n *Node) AskPrograms(ctx context.Context) map[charter.NodeID]Program {
	ctx, cancel := context.WithTimeout(ctx, programTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	programs := map[charter.NodeID]Program{}
	for _, member := range n.Members() {
		asking.Go(func() {
			if program := n.AskProgram(ctx, member); program.Level != 0 {
				mu.Lock()
				defer mu.Unlock()
				programs[charter.NodeID(member)] = program
			}
		})
	}
	asking.Wait()
	return programs
}

// mixedGrace is time enough to restart five nodes in turn. Each restart waits for the region
// to be healthy, so a mix of programs is only a warning until then.
const mixedGrace = time.Hour

// A mix is the members that run another program than this node, and since when some have.
type mix struct {
	others map[charter.NodeID]Program
	since  time.Time
}

// after returns the mix once the members have been asked again. A silent one counts as unchanged.
func (m mix) after(now time.Time, own Program, members []consensus.NodeID, heard map[charter.NodeID]Program) mix {
	next := mix{others: map[charter.NodeID]Program{}, since: m.since}
	for _, member := range members {
		id := charter.NodeID(member)
		if program := cmp.Or(heard[id], m.others[id], own); program != own {
			next.others[id] = program
		}
	}
	if len(m.others) == 0 {
		next.since = now
	}
	return next
}

// report calls warn, or raise once the mix has lasted too long.
func (m mix) report(now time.Time, own Program, warn, raise func(code, format string, args ...any)) {
	if len(m.others) == 0 {
		return
	}
	text := fmt.Sprintf("nodes %v run another program than %s: see `islandline upgrade`", slices.Sorted(maps.Keys(m.others)), own.Build)
	if now.Sub(m.since) < mixedGrace {
		warn("versions_differ", "%s", text)
	} else {
		raise("versions_differ", "%s", text)
	}
}

// maxLevel returns the highest level that every member knows. Until they have been asked, that is the one in force.
func (m mix) maxLevel(inForce charter.Level) charter.Level {
	if m.others == nil {
		return inForce
	}
	level := charter.NewestLevel
	for _, program := range m.others {
		level = min(level, program.Level)
	}
	return level
}

// MaxLevel returns the highest level that every member's program knows, as of a few seconds ago. It is cheap, and never waits.
func (n *Node) MaxLevel() charter.Level { return n.mix.Load().maxLevel(n.Charter().NetworkLevel()) }

func (n *Node) comparePrograms(ctx context.Context) {
	n.mix.Store(new(n.mix.Load().after(time.Now(), ownProgram(), n.Members(), n.AskPrograms(ctx))))
}

// reportLevels adds what an unfinished upgrade gives cause for.
func (n *Node) reportLevels(status *Status) {
	into := func(list *[]Alarm) func(code, format string, args ...any) {
		return func(code, format string, args ...any) {
			*list = append(*list, Alarm{code, fmt.Sprintf(format, args...)})
		}
	}
	n.mix.Load().report(time.Now(), ownProgram(), into(&status.Warnings), into(&status.Alarms))
	n.reportUncapped(into(&status.Alarms))
}

func (n *Node) reportUncapped(raise func(code, format string, args ...any)) {
	n.ViewStale(func(view ledger.View) error { // A store that has stopped raises an alarm of its own.
		if uncapped := slices.DeleteFunc(view.Peers(), func(p ledger.Peer) bool { return p.Cap != 0 }); len(uncapped) > 0 {
			raise("no_cap", "no cap bounds the inflow from %d of the other regions, %s among them, so a thief of their keys could pay in any sum",
				len(uncapped), n.Charter().RegionName(uncapped[0].Region))
		}
		return nil
	})
}
