// Package collect carries out a payee's file of charges, and puts mandates into words.
package collect

import (
	"context"
	"errors"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/sheet/collection"
	"kestrelsound.coop/islandline/order"
)

// A Run is one command's work on a file. Its orders are kept in no outbox, since to run it again is as good as to resend them.
type Run struct {
	*collection.File
	Outbox *outbox.Outbox
	Payee  *keyring.Actor
	// Taken is what this run has collected, once Collect has returned.
	Taken collection.Tally
}

// Check gives each row its present state.
func (r *Run) Check() error {
	progress, finish := r.Outbox.Progress("Reading the mandates")
	defer finish()
	read := func(_ context.Context, q client.MandateQuery) (client.MandatePage, error) {
		return r.Payee.MandatesTo(r.Outbox.Patience(), r.Payee.AccountID, q)
	}
	return r.Assess(r.Outbox.Ctx, read, func(done int) { progress(uint64(done), uint64(len(r.Rows))) })
}

// Collect sends the rows that are due, and then reads what became of each.
func (r *Run) Collect() error {
	sent := map[order.ID]bool{}
	refusal, err := r.send(sent)
	if err == nil {
		err = r.Check()
	}
	if err != nil {
		f := failure.Of(err)
		f.Message = "the collection was cut short: " + failure.Sentence(failure.Cause(err))
		if len(sent) > 0 {
			f.Message += " Some rows may have been collected."
			f.AfterSomeSuccess()
		}
		return f.Hinting("run the same command again: it takes only what is left, and charges nobody twice")
	}
	for i := range r.Rows {
		switch row := &r.Rows[i]; {
		case row.State == collection.Collected && sent[row.Order]:
			r.Taken.Add(row.Taken)
		case row.State == collection.Due && refusal != nil: // No mandate records a reason that lies with the payee, or with the time.
			row.Detail = refusal.Detail
		}
	}
	return nil
}

// send notes each order that may have taken some rows. It goes on past one that took none, and returns the last such refusal.
func (r *Run) send(sent map[order.ID]bool) (refusal *client.Problem, _ error) {
	progress, finish := r.Outbox.Progress("Collecting")
	defer finish()
	parts := r.Parts()
	for i, part := range parts {
		id := order.NewID()
		err := r.Outbox.SendPartUnder(r.Payee, id, part)
		problem, failed := errors.AsType[*client.Problem](err)
		if err == nil || failed && problem.Answer == client.Unknown {
			sent[id] = true
		}
		if failed && problem.Receipt != nil {
			refusal = problem
		} else if err != nil {
			return nil, err
		}
		progress(uint64(i+1), uint64(len(parts)))
	}
	return refusal, nil
}
