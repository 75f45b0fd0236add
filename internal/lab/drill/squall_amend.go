package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/errand"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const faultsPerAmendment = 6

// Amendments replace a node and rotate the region's keys, turn about. Each is
// submitted as one of the squall's faults strikes.
type amendments struct {
	town   *errand.Town
	away   *localnet.Region
	choice *rand.Rand

	faults, made int
	vacancy      *localnet.Node // while it is taking the place of a dead node
	submitting   sync.WaitGroup
	stories      sync.WaitGroup
}

// needFive are the faults whose promises count on five nodes, and so never fall
// on a replacement.
var needFive = []string{"blackout", "third restart", "confined old disk", "confined empty disk", "disks in turn"}

// loseADisk may, unless some damage lies unnoticed too: three lost disks stop a region.
var loseADisk = []string{"old disk", "empty disk", "corrupt disk", "interrupted copy"}

func (s *squall) amendmentIsDue() bool { return s.faults >= s.made*faultsPerAmendment }
func (s *squall) rotatesNext() bool    { return (s.made+int(s.region.ID))%2 == 0 }

// prepareAmendment waits for the last one. For a rotation it then makes each
// node's next keys, one TLS key among them, and restarts the nodes in turn.
func (s *squall) prepareAmendment(ctx context.Context) error {
	if !s.amendmentIsDue() {
		return nil
	}
	if s.submitting.Wait(); !s.rotatesNext() {
		return nil
	}
	s.stories.Wait()
	for i, node := range shuffled(s.choice, s.region.Nodes) {
		if err := errors.Join(node.Rotate(i == 0), s.stop(node), s.recover(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// amend begins an amendment if one is due, and can bear the fault that comes next.
// Finish is called once that fault is over and all five nodes answer.
func (s *squall) amend(ctx context.Context, next string) (finish func() error, err error) {
	due := s.amendmentIsDue()
	s.faults++
	switch {
	case due && s.rotatesNext():
		s.rotate(ctx)
	case due && !slices.Contains(needFive, next) && !(s.corrupted && slices.Contains(loseADisk, next)):
		return s.replace(ctx)
	}
	return func() error { return nil }, nil
}

func (s *squall) rotate(ctx context.Context) {
	s.made++
	s.submitting.Add(1)
	s.stories.Go(func() {
		s.town.OutliveKeys(ctx, s.away, func() error {
			defer s.submitting.Done()
			s.Sayf("%v %s: rotation", record.Now(), s.region.Name)
			defer s.EndFault(record.Fault{Kind: "rotation", Region: s.region.ID, From: record.Now()})
			return errors.Join(s.region.Amend("the keys are rotated"), s.region.Submit(ctx))
		})
	})
}

// replace retires a node, the leader as often as not. Half the time that node is
// dead, and otherwise it runs on, with members still calling it, until the end.
func (s *squall) replace(ctx context.Context) (finish func() error, err error) {
	s.made++
	node, dead := s.leader, s.choice.IntN(2) == 0
	if s.choice.IntN(2) == 0 {
		node = shuffled(s.choice, s.region.Nodes)[0]
	}
	fault := record.Fault{Kind: "replacement", Region: s.region.ID, From: record.Now(), Amnesic: []record.Node{place(node)}}
	s.Sayf("%v %s: replacement of %v in place %d; dead: %v", fault.From, s.region.Name, node, place(node), dead)
	if s.noteCrash(node); dead {
		s.vacancy, err = node, node.Kill()
	}
	retire, replacing := node.Replace()
	if err := errors.Join(err, replacing); err != nil {
		return nil, err
	}
	s.corrupted = s.corrupted && node != s.brittle
	submitted, after := make(chan error, 1), between(s.choice, 0, time.Second)
	go func() {
		Sleep(ctx, after)
		submitted <- s.region.Submit(ctx)
	}()
	return func() error {
		s.vacancy = nil
		defer s.EndFault(fault)
		err := errors.Join(<-submitted, s.awaitReplacement(ctx))
		return errors.Join(err, retire(), s.Crowd.Connect(s.region.ID, s.Net.Amended()))
	}, node.Start()
}

// awaitReplacement waits as "islandline status --wait" does, until no node says
// that the one which was dropped still votes.
func (s *squall) awaitReplacement(ctx context.Context) error {
	for _, node := range s.region.Nodes {
		for {
			if err := s.recover(ctx); err != nil {
				return err
			}
			status, err := node.Client().Once().Status(ctx)
			if err == nil && !status.Replacing {
				break
			}
			if !Sleep(ctx, 20*time.Millisecond) {
				return errors.Join(fmt.Errorf("%v has not seen the replacement end", node), err)
			}
		}
	}
	return nil
}
