package ingress

import (
	"cmp"
	"context"
	"fmt"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
)

// exhibitRounds is ample: a slice may want what it is compared with, and then the evidence of
// a fork, and meanwhile another volume may close.
const exhibitRounds = 4

// readExhibits reads the volumes in a job's turn, unless nothing is wanted. It fails with ErrBusy.
func (b *backend) readExhibits(ctx context.Context, job schedule.Job, wanted *ledger.Wanted) (exhibits ledger.Exhibits, err error) {
	if wanted == nil {
		return exhibits, nil
	}
	turn, err := b.cores.Acquire(ctx, job)
	if err == nil {
		defer turn.Release()
		exhibits, err = b.replica.Exhibits(wanted, turn.Aside(ctx))
	}
	if err != nil {
		return ledger.Exhibits{}, fmt.Errorf("%w: %w", replica.ErrBusy, err)
	}
	return exhibits, nil
}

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
		var exhibits ledger.Exhibits
		if exhibits, err = b.readExhibits(ctx, job, replica.WantedBy(result)); err != nil {
			return nil, err
		}
		if err := first(ctx); err != nil {
			return nil, err
		}
		result, err = b.log.Propose(ctx, replica.Behind(exhibits, proposal), consensus.Bulk)
	}
	return result, err
}
