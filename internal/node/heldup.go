package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// A cancel request cannot be answered if its export lies in a volume that no node has. It is left
// out, as if its drive had been lost, so its source sends it again and nothing is guessed. The
// records around it go on, and so do exports: its own has arrived, so none can overtake it.

// ErrAwaitsHistory says that all of a slice was taken but for such requests.
var ErrAwaitsHistory = skipped(errors.New("a cancel request names an export in a volume that no node in reach has; the rest was taken"))

// heldUp is what this node has seen held up by a lost volume, since it started.
type heldUp struct {
	parts   sync.Map // a leftPart by certificate.Stream: the last of each
	release atomic.Bool
}

type leftPart struct {
	records certificate.Interval
	export  uint64 // the first that was asked about
}

// wantsLostVolume reports whether an entry failed for an exhibit that no other node in reach could bring.
func (n *Node) wantsLostVolume(err error) bool {
	return errors.Is(err, volume.ErrOutOfReach) && n.lacksOnlyWhatIsLost()
}

// importAnswerable takes what it can of some control records that failed as a whole.
func (n *Node) importAnswerable(ctx context.Context, part Part, failure error) (total Imported) {
	var slice certificate.Slice
	var runs []certificate.Interval
	var left []certificate.CancelRequest
	err := n.Glance(func(view ledger.View) error {
		if err := certificate.Reopen(part.Raw, &slice); err != nil {
			return err
		}
		runs, left = view.Answerable(&slice)
		return nil
	})
	if err != nil || len(left) == 0 {
		return Imported{Err: failure}
	}
	n.heldUp.parts.Store(slice.Stream(), leftPart{slice.Records(), left[0].Index})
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

func (n *Node) heldUpAlarms(view ledger.View, raise func(code, format string, args ...any)) {
	for key, value := range n.heldUp.parts.Range {
		stream, left := key.(certificate.Stream), value.(leftPart)
		if received := view.Received(stream); !received.Covers(left.records) {
			raise("history_needed", "%s asks what became of its export %d, and perhaps of others, which lie in a volume that no node in reach had: "+
				"they stay pending there until `backup refill` has brought it", n.Charter().RegionName(stream.Source), left.export)
		}
	}
	if n.heldUp.release.Load() && n.Leads() {
		raise("history_needed", "imports that waited under a cap lie in a volume that no node in reach has: "+
			"no import that waits is let in, and no restart of streams is finished, until `backup refill` has brought it")
	}
}
