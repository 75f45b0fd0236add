package node

import (
	"cmp"
	"context"
	"errors"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/schedule"
)

const (
	// porters is how many proposals of slices a node has under way at once. It is twice
	// what the leader lets into the log.
	porters = 4
	// Only eagerPorters leave with a load that is not full, since the leader
	// paces entries, however little they hold.
	eagerPorters = 1
)

// loadingWindow has a load ready for each porter, beside the one that it carries.
// Slices wait for room in it by source, so no region can keep the porters to itself.
const loadingWindow = 2 * porters * fullLoad

// A queuedSlice has been screened, and is on its way to the log.
type queuedSlice struct {
	Part
	done chan Imported
}

// Import takes in one slice, or certificate, and returns when it is applied. It
// waits its turn behind other imports, and behind every payment.
func (n *Node) Import(ctx context.Context, raw []byte) (ledger.Counts, error) {
	total, err := n.importOnce(ctx, raw)
	for errors.Is(err, ledger.ErrTooCostly) {
		// A part grew in cost after it was cut, so what is left is cut again.
		var more ledger.Counts
		more, err = n.importOnce(ctx, raw)
		more.Duplicates = 0
		total.Add(more)
	}
	return total, err
}

func (n *Node) importOnce(ctx context.Context, raw []byte) (ledger.Counts, error) {
	parts, duplicates, err := n.screenInTurn(ctx, raw)
	if mayBeBehind(err) {
		if err := n.CatchUp(ctx); err != nil {
			return ledger.Counts{}, err
		}
		parts, duplicates, err = n.screenInTurn(ctx, raw)
	}
	n.counts.screenedOut(duplicates, err)
	total := ledger.Counts{Duplicates: duplicates}
	var awaited error
	for i := 0; i < len(parts) && err == nil; i++ {
		imported := n.enqueue(ctx, parts[i])
		if !parts[i].exports && n.wantsLostVolume(imported.Err) {
			imported = n.importAnswerable(ctx, parts[i], imported.Err)
		}
		total.Add(imported.Counts)
		if err = imported.Err; err == ErrAwaitsHistory {
			awaited, err = err, nil
		}
	}
	return total, cmp.Or(err, awaited)
}

func (n *Node) screenInTurn(ctx context.Context, raw []byte) (parts []Part, duplicates int, err error) {
	header, _ := certificate.Peek(raw) // Screen says what is wrong with it.
	turn, err := n.Cores.Acquire(ctx, schedule.Job{Class: schedule.Import, Sender: claimant(ctx, header.Checkpoint.Stream.Source)})
	if err != nil {
		return nil, 0, ErrBusy
	}
	defer turn.Release()
	return n.Screen(raw)
}

func importJob(source charter.RegionID, size int) schedule.Job {
	return schedule.Job{Class: schedule.Import, Sender: schedule.Sender{Group: source}, Size: size}
}

func (n *Node) enqueue(ctx context.Context, part Part) Imported {
	if !n.hasRoomFor(part) {
		return Imported{Err: ErrDiskFull}
	}
	if n.peerBudgets.MustWait(part.source) {
		return Imported{Err: ErrPeerOverBudget}
	}
	turn, err := n.loading.Acquire(ctx, importJob(part.source.Region, int(min(part.weight+checkpointWork, fullLoad))))
	if err != nil {
		return Imported{Err: ErrUnknown} // Earlier parts may have been applied.
	}
	defer turn.Release()
	slice := queuedSlice{part, make(chan Imported, 1)}
	for queue := n.importing; ; {
		select {
		case queue <- slice:
			queue = nil
		case imported := <-slice.done:
			return n.finishImport(ctx, part, imported)
		case <-ctx.Done():
			return Imported{Err: ErrUnknown}
		case <-n.life.Done():
			return Imported{Err: ErrUnknown}
		}
	}
}

// A cargoLoad is slices that share a proposal.
type cargoLoad struct {
	slices []queuedSlice
	weight uint64
}

func (l *cargoLoad) add(slice queuedSlice) {
	l.slices, l.weight = append(l.slices, slice), l.weight+slice.weight+checkpointWork
}

func (l *cargoLoad) full() bool { return l.weight >= fullLoad }

// fill adds what has queued, while there is room.
func (l *cargoLoad) fill(queue <-chan queuedSlice) {
	for !l.full() {
		select {
		case next := <-queue:
			l.add(next)
		default:
			return
		}
	}
}

// mayLeave reports whether the load should be proposed, beside so many that are under way.
func (l *cargoLoad) mayLeave(underWay int) bool {
	return len(l.slices) > 0 && underWay < eagerPorters || l.full() && underWay < porters
}

// carry gives queued slices to submit, a load at a time, until the node stops.
func (n *Node) carry(submit func(proposal []byte, lane consensus.Lane, done func(result any, err error))) {
	var load cargoLoad
	ended := make(chan struct{}, porters)
	for underWay := 0; ; {
		if load.fill(n.importing); load.mayLeave(underWay) {
			carried := load
			load, underWay = cargoLoad{}, underWay+1
			submit(n.WithEntropy(carried.proposal()), consensus.Bulk, func(result any, err error) {
				ended <- struct{}{}
				carried.answer(result, err)
			})
			continue
		}
		queue := n.importing
		if load.full() {
			queue = nil
		}
		select {
		case next := <-queue:
			load.add(next)
		case <-ended:
			underWay--
		case <-n.life.Done():
			return
		}
	}
}

func (l *cargoLoad) proposal() []byte {
	raws := make([][]byte, len(l.slices))
	for i := range l.slices {
		raws[i] = l.slices[i].Raw
	}
	return ProposeSlices(raws...)
}

func (l *cargoLoad) answer(result any, err error) {
	for i, slice := range l.slices {
		if consensus.Failure(err) != nil {
			slice.done <- Imported{Err: ErrUnknown}
		} else {
			slice.done <- result.([]Imported)[i]
		}
	}
}

// mayBeBehind reports whether a notice or a reconciliation that this node
// has yet to apply could explain why it skipped some cargo.
func mayBeBehind(err error) bool {
	return errors.Is(err, certificate.ErrUnknownSigner) || errors.Is(err, charter.ErrAmendmentEarly) ||
		errors.Is(err, ledger.ErrEarly) || errors.Is(err, ledger.ErrAwaitsStatement) || errors.Is(err, ledger.ErrAwaitsGap) ||
		errors.Is(err, ledger.ErrHalted) || errors.Is(err, ledger.ErrFenced)
}
