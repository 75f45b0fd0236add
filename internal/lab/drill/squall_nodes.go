package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/localnet"
)

// Each fault returns with the damage done and endured. The squall then mends the
// wires and starts whatever is down.

func (s *squall) kill(ctx context.Context) error {
	defer s.wait(ctx, 0, 3*time.Second)
	return s.stop(s.minority()...)
}

func (s *squall) restart(context.Context) error {
	s.noteCrash(s.nodes[0])
	return s.nodes[0].Stop()
}

// pause wakes a deposed leader with requests already waiting in its sockets.
func (s *squall) pause(ctx context.Context) (err error) {
	paused := s.minority()
	for _, node := range paused {
		err = errors.Join(err, node.Pause())
	}
	s.wait(ctx, 200*time.Millisecond, 3*time.Second)
	for _, node := range paused {
		err = errors.Join(err, node.Resume())
	}
	return err
}

// cutOneWay makes a minority deaf or mute, or cuts its wires at random.
func (s *squall) cutOneWay(ctx context.Context) error {
	struck, style := s.minority(), s.random.IntN(3)
	for _, node := range struck {
		for _, other := range s.nodes[len(struck):] {
			if style == 0 || style == 2 && s.random.IntN(2) == 0 {
				s.Net.CutNodes(other, node)
			}
			if style == 1 || style == 2 && s.random.IntN(2) == 0 {
				s.Net.CutNodes(node, other)
			}
		}
	}
	s.wait(ctx, time.Second, 4*time.Second)
	return nil
}

// cutBothWays leaves a minority where clients can still reach it.
func (s *squall) cutBothWays(ctx context.Context) error {
	struck := s.minority()
	s.part(struck, s.nodes[len(struck):])
	s.wait(ctx, time.Second, 4*time.Second)
	return nil
}

func (s *squall) part(some, others []*localnet.Node) {
	for _, node := range some {
		for _, other := range others {
			s.Net.CutNodes(node, other)
			s.Net.CutNodes(other, node)
		}
	}
}

// jumpClocks sets some of the clocks wrong, the majority's too, and right again.
func (s *squall) jumpClocks(ctx context.Context) error {
	struck := s.nodes[:1+s.random.IntN(len(s.nodes))]
	s.fault.ClockError = 20 * time.Minute
	for _, most := range []time.Duration{s.fault.ClockError, 0} {
		for _, node := range struck {
			// A node that misses the second call is put right by its next restart.
			_ = node.Client().As(s.region.Operator).SetClockSkew(ctx, between(s.random, -most, most+1))
		}
		s.wait(ctx, most/2000, most/500+1)
	}
	return nil
}

// blackOut takes every node and its memory, and brings back four. With marks on second
// devices they must resume alone. Without, they must wait for the fifth and say so, and
// then resume with it, or on the operator's word that it is dead.
func (s *squall) blackOut(ctx context.Context) error {
	s.fault.Outage = true
	err := s.stop(s.nodes...)
	for _, node := range s.nodes {
		err = errors.Join(err, os.RemoveAll(node.RunDir()))
	}
	s.wait(ctx, 0, time.Second)
	nodes := s.brittleFirst()
	fifth, four := nodes[0], nodes[1:]
	if s.Stick == 0 {
		err = errors.Join(err, s.mustWaitFor(ctx, fifth, four))
		if s.random.IntN(2) == 0 || s.corrupted {
			err = errors.Join(err, s.region.Client().As(s.region.Operator).Excuse(ctx, fifth.ID))
		} else {
			four = nodes
		}
	}
	return errors.Join(err, s.revive(ctx, four...), s.mustPay(ctx))
}

// mustWaitFor starts the others, and returns once each says that it waits for the absent node.
func (s *squall) mustWaitFor(ctx context.Context, absent *localnet.Node, others []*localnet.Node) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, node := range others {
		if err := node.Start(); err != nil {
			return err
		}
	}
	asked := fmt.Sprintf("`islandline excuse %d`", absent.ID)
	for _, node := range others {
		for !strings.Contains(excuse(node), asked) {
			if ctx.Err() != nil {
				return fmt.Errorf("%v does not say that it waits for %v%s", node, absent, excuse(node))
			}
			Sleep(ctx, 50*time.Millisecond)
		}
	}
	return nil
}

// restartThird has two nodes down, and restarts a third on its intact disk.
func (s *squall) restartThird(ctx context.Context) error {
	s.fault.Outage = true
	nodes := s.brittleFirst()
	if err := errors.Join(s.stop(nodes[:2]...), s.mustPay(ctx), s.stop(nodes[2])); err != nil {
		return err
	}
	return errors.Join(s.revive(ctx, nodes[2]), s.mustPay(ctx))
}

// brittleFirst orders the nodes for a fault whose promise needs the later ones
// to be intact.
func (s *squall) brittleFirst() []*localnet.Node {
	nodes := slices.Clone(s.nodes)
	if i := slices.Index(nodes, s.brittle); s.corrupted {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	return nodes
}
