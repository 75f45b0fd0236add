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

// porters is how many proposals of slices a node has under way at once. It is twice
// what the leader lets into the log. With more, slices would seldom queue and share one.
const porters = 4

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

// carry proposes queued slices until the node stops. When all the porters are
// busy, small slices queue, and then share a proposal.
func (n *Node) carry() {
	for {
		select {
		case first := <-n.importing:
			n.proposeLoad(n.loadUp(first))
		case <-n.life.Done():
			return
		}
	}
}

func (n *Node) loadUp(first queuedSlice) []queuedSlice {
	load := []queuedSlice{first}
	for weight := first.weight + checkpointWork; weight < fullLoad; {
		select {
		case next := <-n.importing:
			load, weight = append(load, next), weight+next.weight+checkpointWork
		default:
			return load
		}
	}
	return load
}

func (n *Node) proposeLoad(load []queuedSlice) {
	raws := make([][]byte, len(load))
	for i := range load {
		raws[i] = load[i].Raw
	}
	result, err := n.runner.Propose(n.life, n.WithEntropy(ProposeSlices(raws...)), consensus.Bulk)
	for i := range load {
		if err != nil {
			load[i].done <- Imported{Err: ErrUnknown}
			continue
		}
		load[i].done <- result.([]Imported)[i]
	}
}

// mayBeBehind reports whether a notice or a reconciliation that this node
// has yet to apply could explain why it skipped some cargo.
func mayBeBehind(err error) bool {
	return errors.Is(err, certificate.ErrUnknownSigner) || errors.Is(err, charter.ErrAmendmentEarly) ||
		errors.Is(err, ledger.ErrEarly) || errors.Is(err, ledger.ErrAwaitsStatement) || errors.Is(err, ledger.ErrAwaitsGap) ||
		errors.Is(err, ledger.ErrHalted) || errors.Is(err, ledger.ErrFenced)
}
