package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/schedule"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

// An entry that depends on a closed volume, or on an import's mark, changes nothing, and says what it wanted.
// The node that proposed it then reads that, and proposes it again with those exhibits.

// WantedBy returns what a proposal of one order, slice or release wanted, or nil.
func WantedBy(result any) *ledger.Wanted {
	var err error
	if answers, _ := result.([]Answer); len(answers) > 0 {
		err = answers[0].Err
	}
	if imported, _ := result.([]Imported); len(imported) > 0 {
		err = imported[0].Err
	}
	wanted, _ := errors.AsType[*ledger.Wanted](err)
	return wanted
}

// WithExhibits returns a proposal behind what it wanted, if this replica has those volumes.
// The result is the proposal's own.
func (r *Replica) WithExhibits(proposal []byte, wanted *ledger.Wanted) (whole []byte, err error) {
	err = r.Glance(func(view ledger.View) error {
		whole = append(wire.AppendBytes([]byte{kindExhibits}, view.Exhibits(wanted).Bytes()), proposal...)
		return nil
	})
	return whole, err
}

// SplitExhibits undoes WithExhibits. The exhibits are nil if the proposal brings none.
func SplitExhibits(proposal []byte) (exhibits *ledger.Exhibits, rest []byte, err error) {
	if len(proposal) == 0 || proposal[0] != kindExhibits {
		return nil, proposal, nil
	}
	in := wire.NewReader(proposal[1:])
	parsed, err := ledger.ParseExhibits(in.Bytes(in.Len()))
	return &parsed, in.Rest(), errors.Join(in.Err(), err)
}

// showing returns a step that may use exhibits, if there are any.
func (s step) showing(exhibits *ledger.Exhibits) step {
	if exhibits == nil {
		return s
	}
	return func(l *ledger.Ledger) (result any) {
		l.WithExhibits(*exhibits, func() { result = s(l) })
		return result
	}
}

// exhibitRounds is ample: a slice may want what it is compared with, and then the evidence of
// a fork, and meanwhile another volume may close.
const exhibitRounds = 4

// proposeAgain follows a proposal's result until nothing more is wanted. The volumes
// are read in a job's turn. It fails as consensus does, or with ErrBusy.
func (n *Node) proposeAgain(ctx context.Context, job schedule.Job, proposal []byte, result any) (any, error) {
	return n.proposeAgainAfter(ctx, job, proposal, result, func(context.Context) error { return nil })
}

// proposeAgainAfter calls first whenever the exhibits are in hand, before it proposes them.
func (n *Node) proposeAgainAfter(ctx context.Context, job schedule.Job, proposal []byte, result any, first func(context.Context) error) (_ any, err error) {
	for round := 0; WantedBy(result) != nil; round++ {
		if round == exhibitRounds || err != nil {
			return nil, cmp.Or(err, ErrBusy)
		}
		var whole []byte
		shed := n.Cores.Do(ctx, job, func() { whole, err = n.WithExhibits(proposal, WantedBy(result)) })
		if err := cmp.Or(shed, err); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBusy, err)
		}
		if err := first(ctx); err != nil {
			return nil, err
		}
		result, err = n.runner.Propose(ctx, whole, consensus.Bulk)
	}
	return result, err
}

// finishOrder sees an order through, if its answer is that it wanted exhibits.
func (n *Node) finishOrder(ctx context.Context, signed *order.Signed, answer Answer) Answer {
	if _, wants := answer.Err.(*ledger.Wanted); !wants {
		return answer
	}
	job := schedule.Job{Class: schedule.Batch, Sender: schedule.Sender{Group: signed.Account}}
	result, err := n.proposeAgain(ctx, job, ProposeOrders(signed), []Answer{answer})
	return Answers(1, result, cmp.Or(err, consensus.ErrResent))[0] // Propose does not say whether it was.
}

// finishImport does the same for a slice, and says why it was skipped, if it was.
func (n *Node) finishImport(ctx context.Context, part Part, imported Imported) Imported {
	if imported.Err == ErrUnknown {
		return imported
	}
	result, err := n.proposeAgain(ctx, importJob(part.source.Region, 1), ProposeSlices(part.Raw), []Imported{imported})
	if err != nil {
		return Imported{Err: busyOrUnknown(err)}
	}
	imported = result.([]Imported)[0]
	return Imported{imported.Counts, skipped(imported.Err)}
}
