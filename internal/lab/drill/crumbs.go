package drill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
)

const crumbsRate = 3000

// crumbs loads stranded exports at rest, and then while they are being cancelled, which must take no more
// parcels. A last load loses its first parcel of control, and every export that was not cancelled must still be paid.
func crumbs(ctx context.Context, d *Drill) error {
	e, exports, err := d.strand(ctx, "crumbs")
	if err != nil {
		return err
	}
	atRest, err := e.timeLoad(ctx, "at_rest")
	if err != nil {
		return err
	}
	cancels, send, err := e.planRush(ctx, exports, cmp.Or(d.Rate, crumbsRate*d.Scale))
	if err != nil {
		return err
	}
	var sending sync.WaitGroup
	sending.Go(send)
	Sleep(ctx, d.Lasting(rushLasts)/20)
	underCancels, err := e.timeLoad(ctx, "under_cancels")
	if sending.Wait(); err != nil {
		return err
	}
	var shattered error
	if got, want := parcelsOfExports(underCancels), parcelsOfExports(atRest); got > want {
		shattered = fmt.Errorf("cancels broke %d parcels of exports into %d", want, got)
	}
	e.expectRefusals(cancels)
	if err := errors.Join(shattered, e.loseControl(ctx, uint64(len(exports)))); err != nil {
		return err
	}
	return e.sail(ctx)
}

// loseControl demands that only the exports whose cancels were lost stay undecided.
func (e *ebbing) loseControl(ctx context.Context, exports uint64) error {
	pieces, err := e.timeLoad(ctx, "after_cancels")
	if err != nil {
		return err
	}
	lost := slices.IndexFunc(pieces, func(p cargo.Piece) bool { return p.Parcel != nil && p.Parcel.Stream.Kind == certificate.Controls })
	if lost < 0 {
		return errors.New("nothing was cancelled")
	}
	var frames []byte
	for i, piece := range pieces {
		if i != lost {
			frames = append(frames, piece.Frame...)
		}
	}
	there, start := e.newHarbour(e.destination), time.Now()
	if err := there.unload(ctx, frames); err != nil {
		return err
	}
	e.Sayf("without one parcel of control: %+v in %v", there.delivered(), time.Since(start))
	e.Figure("unload_without_control_s", time.Since(start))
	e.Figure("credited_without_control", there.delivered().Credited)
	status, err := currentStatus(ctx, e.destination, e.destination.Client().Pin(0))
	if err != nil {
		return err
	}
	if got, want := status.Peers[0].Decided, exports-pieces[lost].Parcel.Records.Len(); got != want {
		return fmt.Errorf("without one parcel of control, %d exports were decided, and not %d", got, want)
	}
	return nil
}

// timeLoad reports a load's figures under a name.
func (e *ebbing) timeLoad(ctx context.Context, name string) (pieces []cargo.Piece, err error) {
	start := time.Now()
	frames, err := e.newHarbour(e.source).load(ctx, cargo.Wanted{})
	took := time.Since(start)
	reader := cargo.NewReader(bytes.NewReader(frames))
	for piece, err := reader.Next(); err == nil; piece, err = reader.Next() {
		pieces = append(pieces, piece)
	}
	e.Sayf("a load %s: %v, %d parcels of exports, %d bytes", name, took, parcelsOfExports(pieces), len(frames))
	e.Figure("load_"+name+"_s", took)
	e.Figure("parcels_"+name, parcelsOfExports(pieces))
	return pieces, err
}

func parcelsOfExports(pieces []cargo.Piece) (count int) {
	for _, piece := range pieces {
		if piece.Parcel != nil && piece.Parcel.Stream.Kind == certificate.Exports {
			count++
		}
	}
	return count
}
