package node

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/version"
)

// activationPrefix begins the proposal that activates level 2. A node of level 1 stops at it.
const activationPrefix = newerPrefix + ": level 2\n"

// ProposeActivation returns a proposal that activates level 2. Another proposal may
// follow in the same bytes, and then gives the result.
func ProposeActivation(then []byte) []byte { return append([]byte(activationPrefix), then...) }

// SplitActivation undoes ProposeActivation.
func SplitActivation(proposal []byte) (then []byte, activates bool) {
	return bytes.CutPrefix(proposal, []byte(activationPrefix))
}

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
	replied, err := n.tryAsk(ctx, peer, appeal{Program: true})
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
	n.programs.Store(new(maps.Clone(programs)))
	return programs
}
