package drill

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

func (s *squall) confineEmptyDisk(ctx context.Context) error { return s.confine(ctx, s.follower(), "") }

func (s *squall) confineOldDisk(ctx context.Context) error {
	amnesic := s.follower()
	old, err := s.copyDisk(ctx, amnesic)
	if err != nil {
		return err
	}
	return s.confine(ctx, amnesic, old)
}

func (s *squall) follower() *localnet.Node {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *localnet.Node) bool { return n != s.leader })]
}

// confine plays the hardest case. A payment commits on three nodes. One of them
// forgets it, and is shut in with the two that missed it: a majority in which
// nobody knows of the payment, and which must therefore say nothing.
func (s *squall) confine(ctx context.Context, amnesic *localnet.Node, old string) error {
	s.fault.Outage = true
	leader, others, err := s.Leader(ctx, s.region)
	if err != nil || leader == amnesic {
		return errors.Join(err, s.swapDisk(amnesic, old))
	}
	others = slices.DeleteFunc(shuffled(s.random, others), func(n *localnet.Node) bool { return n == amnesic })
	holders, missers := []*localnet.Node{leader, others[0]}, others[1:]
	s.part(holders, missers)
	// The forgetful node still hears both sides, but passes nothing on unless it leads.
	paying, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	term := s.term(paying, leader)
	paid := s.payOne(paying, s.region.ID, place(leader)).Answer.Decided()
	err = s.swapDisk(amnesic, old)
	staged := paid && term != 0 && s.term(paying, leader) == term
	s.part(holders, []*localnet.Node{amnesic})
	if err := errors.Join(err, amnesic.Start()); err != nil {
		return err
	}
	confined := record.Fault{Kind: "confinement", Region: s.region.ID, From: record.Now(), Outage: true}
	for _, node := range append(missers, amnesic) {
		confined.Confined = append(confined.Confined, place(node))
	}
	s.question(ctx, confined.Confined, between(s.random, 3*time.Second, 5*time.Second))
	if staged {
		s.EndFault(confined)
	}
	return nil
}

// term returns the term that a node is in, or zero.
func (s *squall) term(ctx context.Context, node *localnet.Node) uint64 {
	status, _ := node.Client().As(s.region.Operator).Status(ctx)
	return status.Term
}

// question presses some nodes for reads and payments, for a while.
func (s *squall) question(ctx context.Context, nodes []record.Node, lasting time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, lasting)
	defer cancel()
	var asking sync.WaitGroup
	for Sleep(ctx, 50*time.Millisecond) {
		for _, via := range nodes {
			asking.Go(func() { _, _ = s.Crowd.ReadAccountVia(ctx, s.Crowd.Popular(s.region.ID, 0), via) })
			asking.Go(func() { s.payOne(ctx, s.region.ID, via) })
		}
	}
	asking.Wait()
}
