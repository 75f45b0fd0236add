package drill

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// A node may stop by itself for two reasons: its disk is full, or it has found the
// damage that the storm did to it. Any other stop breaks a promise.

// corruption matches a log that ends with the program's complaint of corruption.
// It is not enough that the run met some earlier, and then died of something else.
var corruption = regexp.MustCompile(`(?m)^islandline: .*\bis corrupt\b.*\n(.+\n)*\z`)

func (s *squall) foundDamage(node *localnet.Node) bool {
	return node == s.brittle && s.corrupted && node.Died() && corruption.MatchString(node.LogTail())
}

func (s *squall) noteCrash(node *localnet.Node) {
	if node.Died() && !s.foundDamage(node) {
		s.Record.AddIncident(fmt.Sprintf("%v had stopped by %v, and not for damage that was done to it:\n%s", node, record.Now(), node.LogTail()))
	}
}

// recover brings back every node that is down.
func (s *squall) recover(ctx context.Context) error { return s.revive(ctx, s.region.Nodes...) }

// revive plays the supervisor, which starts a node again when it stops on finding
// its disk corrupt. The node must then heal with no other help.
func (s *squall) revive(ctx context.Context, nodes ...*localnet.Node) error {
	const restarts = 5
	for _, node := range nodes {
		s.noteCrash(node)
	}
	err := s.Revive(ctx, nodes...)
	for range restarts {
		if err != nil && s.foundDamage(s.brittle) {
			err = s.Revive(ctx, nodes...)
		}
	}
	return err
}

// stop kills nodes, having first made sure that they had not died unprovoked.
func (s *squall) stop(nodes ...*localnet.Node) (err error) {
	for _, node := range nodes {
		s.noteCrash(node)
		err = errors.Join(err, node.Kill())
	}
	return err
}
