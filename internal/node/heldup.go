package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// A cancel request cannot be answered if its export lies in a volume that no node has. It is left
// out, as if its drive had been lost, so its source sends it again and nothing is guessed. The
// records around it go on, and so do exports: its own has arrived, so none can overtake it.
// The node keeps it in memory too, and takes it in once the volume is back, ahead of its own Release.
// From level 2 the ledger notes it as well, so that no leader can let the export in.

// ErrAwaitsHistory says that all of a slice was taken but for such requests.
var ErrAwaitsHistory = skipped(errors.New("a cancel request names an export in a volume that no node in reach has; the rest was taken"))

// heldUp is what this node has seen held up by a lost volume, since it started.
type heldUp struct {
	mu      sync.Mutex
	parts   []*leftPart
	release atomic.Bool
	// lacked is how many volumes were missing when this node last had waiting imports judged. Only lead uses it.
	lacked int
}

// mostLeftParts bounds what is kept of one source.
const mostLeftParts = 16

// A leftPart is a slice of control records, some of which were left out.
type leftPart struct {
	raw      []byte
	stream   certificate.Stream
	records  certificate.Interval
	requests int    // how many were left out
	export   uint64 // the first that was asked about
}

// keep puts a part in the place of those that it includes.
func (h *heldUp) keep(part *leftPart) {
	h.mu.Lock()
	defer h.mu.Unlock()
	others := 0
	h.parts = slices.DeleteFunc(h.parts, func(old *leftPart) bool {
		included := old.stream == part.stream && part.records.First <= old.records.First && old.records.End <= part.records.End
		if !included && old.stream.Source == part.stream.Source {
			others++
		}
		return included
	})
	if others < mostLeftParts {
		h.parts = append(h.parts, part)
	}
}

func (h *heldUp) forget(part *leftPart) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.parts = slices.DeleteFunc(h.parts, func(old *leftPart) bool { return old == part })
}

func (h *heldUp) kept() []*leftPart {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.parts)
}

// divide is [ledger.View.Answerable] for a slice that has been screened.
func (n *Node) divide(raw []byte, slice *certificate.Slice) (runs []certificate.Interval, left []certificate.CancelRequest, err error) {
	if err := certificate.Reopen(raw, slice); err != nil {
		return nil, nil, err
	}
	err = n.Glance(func(view ledger.View) error {
		runs, left = view.Answerable(slice)
		return nil
	})
	return runs, left, err
}

// answerLeftParts takes in again each kept part of which more can be answered now.
func (n *Node) answerLeftParts(ctx context.Context) (failure error) {
	for _, part := range n.heldUp.kept() {
		_, left, err := n.divide(part.raw, new(certificate.Slice))
		if err == nil && len(left) >= part.requests {
			continue
		} else if err == nil {
			_, err = n.Import(ctx, part.raw)
		}
		if err == nil || errors.Is(err, ErrBadCargo) { // What is left out once more has been kept afresh.
			n.heldUp.forget(part)
		} else {
			failure = err
		}
	}
	return failure
}

// wantsLostVolume reports whether an entry failed for an exhibit that no other node in reach could bring.
func (n *Node) wantsLostVolume(err error) bool {
	return errors.Is(err, volume.ErrOutOfReach) && n.lacksOnlyWhatIsLost()
}

// importAnswerable takes what it can of some control records that failed as a whole.
func (n *Node) importAnswerable(ctx context.Context, part Part, failure error) (total Imported) {
	var slice certificate.Slice
	runs, left, err := n.divide(part.Raw, &slice)
	if err != nil || len(left) == 0 {
		return Imported{Err: failure}
	}
	n.heldUp.keep(&leftPart{slices.Clone(part.Raw), slice.Stream(), slice.Records(), len(left), left[0].Index})
	if total.Err = n.proposeCancels(ctx, &slice); total.Err != nil {
		return total
	}
	for _, run := range runs {
		part.weight = weigh(&slice, run)
		if part.Raw, total.Err = slice.Cut(run); total.Err != nil {
			return total
		}
		imported := n.enqueue(ctx, part)
		total.Counts.Add(imported.Counts)
		if total.Err = imported.Err; total.Err != nil {
			return total
		}
	}
	total.Err = ErrAwaitsHistory
	return total
}

// proposeCancels has the ledger note a slice's requests, unless it has already.
func (n *Node) proposeCancels(ctx context.Context, slice *certificate.Slice) error {
	var due bool
	err := n.Glance(func(view ledger.View) error {
		due = view.UnnotedCancels(slice)
		return nil
	})
	if err != nil || !due {
		return err
	}
	result, err := n.runner.Propose(ctx, append([]byte{kindNoteCancels}, slice.Bytes()...), consensus.Bulk)
	if noticed, understood := result.(Noticed); understood && err == nil {
		return skipped(noticed.Err)
	}
	return busyOrUnknown(err)
}

func noteCancels(l *ledger.Ledger, slice []byte) any {
	if !l.Activated() {
		return Meaningless{ledger.ErrNotActivated}
	}
	return Noticed{l.NoteCancels(slice)}
}

func (n *Node) heldUpAlarms(view ledger.View, raise func(code, format string, args ...any)) {
	caution := "; raise no cap on that region until its cancels are answered"
	if view.Activated() {
		caution = ""
	}
	named := map[certificate.Stream]bool{}
	for _, left := range n.heldUp.kept() {
		stream := left.stream
		if received := view.Received(stream); !received.Covers(left.records) && !named[stream] {
			named[stream] = true
			raise("history_needed", "%s asks what became of its export %d, and perhaps of others, which lie in a volume that no node in reach had: "+
				"they stay pending there until `backup refill` has brought it%s", n.Charter().RegionName(stream.Source), left.export, caution)
		}
	}
	for _, source := range view.PassedOver() {
		raise("history_needed", "imports from %s that waited under a cap lie in a volume that no node in reach had: "+
			"they stay pending there until `backup refill` has brought it, and others go ahead", n.Charter().RegionName(source))
	}
	if n.heldUp.release.Load() && n.Leads() {
		raise("history_needed", "imports that waited under a cap lie in a volume that no node in reach has: "+
			"no import that waits is let in, and no restart of streams is finished, until `backup refill` has brought it")
	}
}
