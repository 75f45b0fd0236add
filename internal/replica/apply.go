package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A step is a proposal that has been read and checked, and needs only the ledger.
type step func(*ledger.Ledger) (result any)

// Apply implements consensus.Machine. Parsing and hashing come first, so that
// readers are locked out of the ledger only while it changes.
func (r *Replica) Apply(run consensus.Run) ([]any, error) {
	var work preparation
	for _, entry := range run.Entries {
		if entry.Outage > 0 {
			work.outages = append(work.outages, outage{entry, len(work.steps)})
		}
		for i, proposal := range entry.Proposals {
			var ahead *delivery
			if entry.Prepared != nil {
				ahead = entry.Prepared[i].(*delivery)
			}
			if err := r.prepare(&work, charter.Time(entry.Time), proposal, ahead); err != nil {
				return nil, fmt.Errorf("entry %d: %w", entry.Index, err)
			}
			work.elapsed = append(work.elapsed, entry.Elapsed)
			work.takenBack = append(work.takenBack, charter.Time(entry.TakenBack))
			work.eras = append(work.eras, order.EraAfter(entry.SetBacks))
			work.draftEras = append(work.draftEras, order.EraAfter(entry.SetBacks-entry.Restarts))
		}
	}
	if err := r.Store.Expect(work.orders); err != nil {
		return nil, err
	}
	results := make([]any, len(work.steps))
	err := r.Store.Apply(store.Position{Index: run.Index, Consensus: run.AppliedState}, func(l *ledger.Ledger) {
		for i, step := range work.steps {
			work.noteOutages(l, i)
			l.SetElapsed(work.elapsed[i])
			l.SetEra(work.eras[i], work.takenBack[i])
			l.SpareDrafts(work.draftEras[i])
			r.Budgets.accounts.Advance(work.elapsed[i])
			results[i] = step(l)
		}
		r.saveUsage(run)
		work.noteOutages(l, len(work.steps))
		r.remember(l)
	})
	if err != nil {
		return nil, err
	}
	r.Agreement.Applied(r.Digest())
	r.counts.note(results)
	r.applied.Raise()
	if work.crossesRegions {
		r.changed.Raise()
	}
	return results, nil
}

type preparation struct {
	steps          []step
	elapsed        []int64        // of each step's entry
	eras           []order.Era    // likewise
	takenBack      []charter.Time // likewise
	draftEras      []order.Era    // likewise
	orders         []*order.Signed
	outages        []outage
	crossesRegions bool
}

// An outage ends with an entry, which may hold no proposal.
type outage struct {
	entry    consensus.Entry
	nextStep int
}

// noteOutages tells the ledger of those that came just before a step.
func (work *preparation) noteOutages(l *ledger.Ledger, nextStep int) {
	for _, outage := range work.outages {
		if outage.nextStep == nextStep {
			l.SetElapsed(outage.entry.Elapsed)
			l.NoteOutage(outage.entry.Outage)
		}
	}
}

// prepare fails only on a proposal of a newer version. To skip one would part this
// replica from those that can read it, so the node must stop.
func (r *Replica) prepare(work *preparation, now charter.Time, proposal []byte, ahead *delivery) error {
	activated, proposal := SplitActivation(proposal)
	if bytes.HasPrefix(proposal, []byte(newerPrefix)) {
		return errNewerProposal
	}
	next, err := r.read(work, now, proposal, ahead)
	if activated != 0 && len(proposal) == 0 {
		next = func(*ledger.Ledger) any { return nil }
	} else if err != nil {
		next = func(*ledger.Ledger) any { return Meaningless{err} }
	}
	if activated != 0 {
		next = next.afterActivating(now, activated)
	}
	work.steps = append(work.steps, next)
	return nil
}

func (next step) afterActivating(now charter.Time, level charter.Level) step {
	return func(l *ledger.Ledger) any {
		l.Activate(now, level)
		return next(l)
	}
}

func (r *Replica) read(work *preparation, now charter.Time, proposal []byte, ahead *delivery) (next step, err error) {
	entropy, proposal := SplitEntropy(proposal)
	exhibits, proposal, err := SplitExhibits(proposal)
	if err != nil {
		return nil, err
	}
	if len(proposal) == 0 {
		return nil, errors.New("an empty proposal")
	}
	kind, payload := proposal[0], proposal[1:]
	switch kind {
	case kindOrders:
		next, err = r.prepareOrders(work, now, payload)
	case kindSlices:
		next, err = r.prepareSlices(now, payload, ahead)
	case kindNotice:
		next = func(l *ledger.Ledger) any {
			_, err := l.ApplyNotice(now, payload)
			return Noticed{err}
		}
	case kindStatement:
		next = func(l *ledger.Ledger) any {
			if len(payload) > 0 {
				l.StateHistory()
			}
			return l.MakeStatement(now)
		}
	case kindRelease:
		next = prepareRelease(now, payload)
	case kindFence:
		next, err = prepareFence(payload)
	case kindReopen:
		next, err = prepareReopen(payload)
	case kindFollower:
		next, err = prepareFollowerNote(payload)
	case kindNameFollower:
		next, err = prepareFollower(payload)
	case kindSwap:
		next, err = prepareSwap(now, payload)
	case kindPause:
		next, err = preparePause(payload)
	case kindSeal:
		next = func(l *ledger.Ledger) any { return Noticed{l.ApplySeal(payload)} }
	case kindNoteCancels:
		next = func(l *ledger.Ledger) any { return noteCancels(l, payload) }
	case kindCloseVolume:
		next, err = prepareCloseVolume(payload)
	default:
		err = fmt.Errorf("a proposal of kind %d", kind)
	}
	work.crossesRegions = work.crossesRegions || kind != kindOrders
	return next.showing(exhibits).after(entropy), err
}

var errNewerProposal = errors.New("the log holds a proposal of a newer version: upgrade this node")

func prepareFence(payload []byte) (step, error) {
	if len(payload) != 8 {
		return nil, errors.New("a fence without a lineage")
	}
	return func(l *ledger.Ledger) any {
		l.NumberFence(binary.BigEndian.Uint64(payload))
		return nil
	}, nil
}

func (r *Replica) prepareOrders(work *preparation, now charter.Time, batch []byte) (step, error) {
	var orders []*order.Signed
	for len(batch) > 0 {
		signed, rest, err := order.Next(batch)
		if err != nil {
			return nil, fmt.Errorf("a batch of orders: %w", err)
		}
		if pay, ok := signed.Body.(order.Pay); !ok || pay.To.Region != r.region {
			work.crossesRegions = true
		}
		orders, batch = append(orders, signed), rest
	}
	work.orders = append(work.orders, orders...)
	return func(l *ledger.Ledger) any {
		if slices.ContainsFunc(orders, func(signed *order.Signed) bool { return signed.Level() > l.Level() }) {
			return Meaningless{ledger.NotActivated(l.Level() + 1)} // An older node reads none of the batch.
		}
		l.Expect(orders)
		answers := make([]Answer, len(orders))
		for i, signed := range orders {
			answers[i] = r.applyOrder(l, now, signed)
		}
		r.writers.note(now, orders, answers)
		return answers
	}, nil
}
