package ingress

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
)

// Notices is the pipeline that takes amendments and statements to the log.
type Notices struct {
	backend
	statementLimits statementLimits
}

// NewNotices returns a pipeline, which needs no goroutine.
func NewNotices(config Config) *Notices { return &Notices{backend: config.backend()} }

// Notice takes in an amendment or a statement.
func (n *Notices) Notice(ctx context.Context, raw []byte) error {
	err := n.awaitNotice(ctx, raw)
	if mayBeBehind(err) {
		if err := n.host.CatchUp(ctx); err != nil {
			return err
		}
		err = n.awaitNotice(ctx, raw)
	}
	return err
}

func (n *Notices) awaitNotice(ctx context.Context, raw []byte) error {
	if n.statementLimits.isOver(time.Now(), raw) {
		return ErrTooManyStatements
	}
	verdict := make(chan error, 1)
	propose := func(proposal []byte, lane consensus.Lane, done func(any, error)) {
		if n.statementLimits.allow(time.Now(), raw) {
			n.log.Submit(proposal, lane, done)
		} else {
			done(nil, ErrTooManyStatements)
		}
	}
	offer := func() { n.replica.OfferNotice(raw, propose, func(err error) { verdict <- err }) }
	if n.cores.Do(ctx, schedule.Job{Class: schedule.Import}, offer) != nil {
		return replica.ErrBusy
	}
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return replica.ErrUnknown
	}
}
