package drill

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/backlog"
)

// Weather is the chances of what befalls each parcel on a crossing.
type weather struct{ lost, repeated, misdelivered, damaged float64 }

var (
	calm  = weather{}
	rough = weather{lost: 0.25, repeated: 0.25, misdelivered: 0.15, damaged: 0.1}
)

// A fleet carries cargo among real regions, and keeps a copy of all it carried.
type fleet struct {
	harbours []*harbour
	random   *rand.Rand
	carried  []cargo.Piece
}

// load takes on cargo at every harbour.
func (f *fleet) load(ctx context.Context, wanted cargo.Wanted) (pieces []cargo.Piece, err error) {
	loads := make([][]byte, len(f.harbours))
	err = f.atEachHarbour(ctx, func(ctx context.Context, i int) (err error) {
		loads[i], err = f.harbours[i].load(ctx, wanted)
		return err
	})
	reader := cargo.NewReader(bytes.NewReader(slices.Concat(loads...)))
	for piece, end := reader.Next(); end == nil; piece, end = reader.Next() {
		pieces = append(pieces, piece)
	}
	f.carried = append(f.carried, pieces...)
	return pieces, err
}

// sail brings each harbour one delivery: the notices and its parcels, shuffled,
// and as the weather leaves them.
func (f *fleet) sail(ctx context.Context, pieces []cargo.Piece, w weather) error {
	holds := make([][][]byte, len(f.harbours))
	for _, piece := range pieces {
		for i, h := range f.harbours {
			holds[i] = append(holds[i], f.befall(piece, h.region.ID, w)...)
		}
	}
	for _, hold := range holds {
		f.random.Shuffle(len(hold), func(i, j int) { hold[i], hold[j] = hold[j], hold[i] })
	}
	return f.atEachHarbour(ctx, func(ctx context.Context, i int) error {
		return f.harbours[i].unload(ctx, slices.Concat(holds[i]...))
	})
}

// befall returns the frames that reach a region, of one piece.
func (f *fleet) befall(piece cargo.Piece, region charter.RegionID, w weather) [][]byte {
	luck := f.random.Float64()
	switch {
	case piece.Parcel != nil && piece.Parcel.Stream.Destination != region && luck >= w.misdelivered:
		return nil
	case piece.Parcel != nil && piece.Parcel.Stream.Destination != region:
		return [][]byte{piece.Frame}
	case luck < w.lost:
		return nil
	case luck < w.lost+w.damaged:
		return [][]byte{backlog.Spoil(piece.Frame, f.random)}
	case luck < w.lost+w.damaged+w.repeated:
		return [][]byte{piece.Frame, piece.Frame}
	}
	return [][]byte{piece.Frame}
}

func (f *fleet) atEachHarbour(ctx context.Context, do func(ctx context.Context, harbour int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := range f.harbours {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}
