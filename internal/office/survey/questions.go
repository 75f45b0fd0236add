package survey

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

// RegionRuns reports whether any node of a home's region is answering members.
func (sv *Surveyor) RegionRuns(h *home.Home) (bool, error) {
	answers, err := sv.AskRegionOf(h)
	return slices.ContainsFunc(answers, func(node NodeAnswer) bool { return node.Leader != 0 }), err
}

func (sv *Surveyor) AskRegionOf(h *home.Home) ([]NodeAnswer, error) {
	papers, err := h.Papers()
	if err != nil {
		return nil, err
	}
	sv.Papers, sv.Charter = papers, papers.Current
	entry, err := h.Region(sv.Charter)
	if err != nil {
		return nil, err
	}
	region, err := sv.Connect(entry.ID)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(sv.Ctx, 3*time.Second)
	defer cancel()
	return AskNodes(ctx, region), nil
}

// RunsUnfenced is false for a region that does not answer, since a draft may be made far from any network.
func (sv *Surveyor) RunsUnfenced(id charter.RegionID) bool {
	region, err := sv.Connect(id)
	if err != nil {
		return false
	}
	answers := AskNodes(sv.Ctx, region)
	ready := slices.ContainsFunc(answers, func(node NodeAnswer) bool { return node.Ready })
	fenced := slices.ContainsFunc(answers, func(node NodeAnswer) bool { return node.Fenced != "" })
	return ready && !fenced
}

// ComesToAnswer waits, for as long as --timeout, until some node of the region is ready.
func (sv *Surveyor) ComesToAnswer(by *keyring.Actor) bool {
	for patience := sv.Patience(); patience.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if slices.ContainsFunc(StatusOf(sv.Ctx, sv.Charter, by).Nodes, func(node NodeAnswer) bool { return node.Ready }) {
			return true
		}
	}
	return false
}

// ReachAlone returns a client of one node, which must be closed. The node may be one that is being replaced, and still votes.
func (sv *Surveyor) ReachAlone(by *keyring.Actor, id charter.NodeID) (*client.Client, error) {
	node := sv.Charter.LastEntry(by.Region.ID, id)
	if node == nil {
		return nil, failure.Usagef("%s has no node %d", by.Region.Name, id)
	}
	return client.New(client.Config{Charter: sv.Charter, Region: by.Region.ID, Nodes: []string{node.API}})
}

// A foundersAnswer is the name that a founding region has for an id, if any.
type foundersAnswer struct {
	Name string
	Err  error
}

func (sv *Surveyor) AskFoundersOf(id charter.RegionID) ([]foundersAnswer, error) {
	founders, ctx := sv.Charter.At(0).Regions, sv.Patience()
	answers := make([]foundersAnswer, len(founders))
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, founder := range founders {
		region, err := sv.Connect(founder.ID)
		if err != nil {
			return nil, err
		}
		asking.Go(func() {
			held, err := region.HeldCharter(ctx)
			if answers[i].Err = err; held.Region(id) != nil {
				answers[i].Name = held.Region(id).Name
			}
		})
	}
	return answers, nil
}
