package ingress

import (
	"cmp"
	"context"
	"fmt"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
)

// exhibitRounds is ample: a slice may want what it is compared with, and then the evidence of
// a fork, and meanwhile another volume may close.
const exhibitRounds = 4

// proposeAgain follows a proposal's result until nothing more is wanted. The volumes
// are read in a job's turn. It fails as consensus does, or with ErrBusy.
func (b *backend) proposeAgain(ctx context.Context, job schedule.Job, proposal []byte, result any) (any, error) {
	return b.proposeAgainAfter(ctx, job, proposal, result, func(context.Context) error { return nil })
}

// proposeAgainAfter calls first whenever the exhibits are in hand, before it proposes them.
func (b *backend) proposeAgainAfter(ctx context.Context, job schedule.Job, proposal []byte, result any, first func(context.Context) error) (_ any, err error) {
	for round := 0; replica.WantedBy(result) != nil; round++ {
		if round == exhibitRounds || err != nil {
			return nil, cmp.Or(err, replica.ErrBusy)
		}
		var whole []byte
		shed := b.cores.Do(ctx, job, func() { whole, err = b.replica.WithExhibits(proposal, replica.WantedBy(result)) })
		if err := cmp.Or(shed, err); err != nil {
			return nil, fmt.Errorf("%w: %w", replica.ErrBusy, err)
		}
		if err := first(ctx); err != nil {
			return nil, err
		}
		result, err = b.log.Propose(ctx, whole, consensus.Bulk)
	}
	return result, err
}
