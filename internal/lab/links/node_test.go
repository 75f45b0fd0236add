package links

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// commitTime is what a round among a region's nodes takes.
const commitTime = 5 * time.Millisecond

// A node is what one courier sees of its island.
type node struct {
	*island
	id   charter.NodeID
	keys *charter.NodeKeys
}

func (n node) Charter() *charter.Charter { return n.charter.Load() }
func (n node) Region() charter.RegionID  { return n.region.ID }
func (n node) ID() charter.NodeID        { return n.id }
func (n node) Keys() *charter.NodeKeys   { return n.keys }
func (n node) Leader() charter.NodeID    { return charter.NodeID(n.leader.Load()) }
func (n node) NoteUncalled()             {}
func (n node) SetLinked(bool)            {}
func (n node) LeaderIsUnlinked() bool    { return false }
func (n node) Pauses() ledger.Pauses     { return ledger.Pauses{} }
func (n node) Fenced() bool              { return false }
func (n node) CreditsWait() bool         { return false }
func (n node) HasSpareRoom() bool        { return !n.cramped.Load() }

// Now goes on, though the ledgers' own time stands still.
func (n node) Now() charter.Time {
	return n.world.ledgers.Now + charter.Time(time.Since(n.world.began).Milliseconds())
}

func (n node) Changed() <-chan struct{} {
	n.books.Lock()
	defer n.books.Unlock()
	return n.changed
}

func (n node) CatchUp(ctx context.Context) error { return pause(ctx, localDelay) }

func (n node) ViewStale(read func(ledger.View) error) error {
	n.books.Lock()
	defer n.books.Unlock()
	return read(n.region.View)
}

func (n node) Certify(ctx context.Context, streams ...certificate.Stream) (signed []certificate.SignedCheckpoint, err error) {
	_ = n.ViewStale(func(view ledger.View) error {
		for _, stream := range streams {
			signed = append(signed, n.region.Checkpoint(stream, view.Size(stream)))
		}
		return nil
	})
	return signed, pause(ctx, commitTime)
}

func (n node) Cut(under certificate.SignedCheckpoint, want certificate.Interval) (slice []byte, end uint64, err error) {
	err = n.ViewStale(func(view ledger.View) error {
		slice, end, err = view.Slice(under, want)
		return err
	})
	return slice, end, err
}

func (n node) Statement(ctx context.Context) (statement []byte, err error) {
	_ = n.ViewStale(func(view ledger.View) error {
		if n.region.StatementDue() && !n.reticent.Load() {
			n.region.Notices()
		}
		for notice := range view.NoticesOf(ledger.Statement, n.region.ID) {
			statement = notice.Raw
		}
		return nil
	})
	return statement, pause(ctx, commitTime)
}

func (n node) Import(ctx context.Context, raw []byte) (counts ledger.Counts, err error) {
	if err := pause(ctx, commitTime); err != nil {
		return counts, err
	}
	n.change(func() {
		counts, err = n.region.Take(raw)
		n.release()
		if err == nil && n.imported != nil {
			n.imported(raw)
		}
	})
	return counts, replica.Skipped(err)
}

func (n node) Notice(ctx context.Context, notice []byte) error {
	_, err := n.Import(ctx, notice)
	return err
}

// release lets in what a cap has room for, as a leader does, but at once and with endless patience.
func (i *island) release() {
	for {
		var cleared []charter.RegionID
		for _, from := range i.region.View.Inbound() {
			if from.Written.Empty() || from.Received.Covers(from.Written) {
				cleared = append(cleared, from.Source)
			}
		}
		if !i.region.ReleasableFrom(ledger.Only(cleared)) {
			return
		}
		if _, err := i.region.ReleaseFrom(i.world.ledgers.Now, ledger.Only(cleared)); err != nil {
			panic(err) // No volume is ever closed here.
		}
		i.region.Flush()
	}
}

func (n node) Reckoned() charter.Time { return n.Now() }
