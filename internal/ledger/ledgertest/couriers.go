package ledgertest

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Stream names one of the region's streams.
func (r *Region) Stream(to charter.RegionID, kind certificate.Kind) certificate.Stream {
	return certificate.Stream{Source: r.ID, Destination: to, Kind: kind}
}

// Checkpoint signs the first size records of one of the region's streams.
func (r *Region) Checkpoint(stream certificate.Stream, size uint64) certificate.SignedCheckpoint {
	root, had := r.View.Root(stream, size)
	if !had {
		panic("ledgertest: the stream never had that size")
	}
	checkpoint := certificate.Checkpoint{
		Network: r.Charter().Network, Stream: stream, Epoch: r.Charter().Region(r.ID).Epoch,
		Head: certificate.Head{Size: size, Root: root}, Outages: r.View.Outages(stream, size),
	}
	return certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: r.network.Quorum(r.ID, checkpoint)}
}

// Cut returns as many slices as it takes to hold some records.
func (r *Region) Cut(under certificate.SignedCheckpoint, want certificate.Interval) (cargo [][]byte) {
	for !want.Empty() {
		raw, end, err := r.View.Slice(under, want)
		cargo, want.First = append(cargo, must(raw, err)), end
	}
	return cargo
}

// Slice cuts one slice under a checkpoint of its whole stream.
func (r *Region) Slice(to *Region, kind certificate.Kind, first, end uint64) []byte {
	stream := r.Stream(to.ID, kind)
	return r.Cut(r.Checkpoint(stream, r.Size(stream)), certificate.Interval{First: first, End: end})[0]
}

// Load returns all that is unsettled of the streams to a region, of the kinds
// given, in that order.
func (r *Region) Load(to *Region, kinds ...certificate.Kind) (cargo [][]byte) {
	for _, kind := range kinds {
		stream := r.Stream(to.ID, kind)
		for _, run := range r.View.Unsettled(stream) {
			cargo = append(cargo, r.Cut(r.Checkpoint(stream, r.Size(stream)), run)...)
		}
	}
	return cargo
}

// Notices signs what the region has to say, and returns all the notices it holds.
func (r *Region) Notices() (cargo [][]byte) {
	r.SignSwaps()
	r.MakeStatement(r.network.Now)
	r.Flush()
	if statement, unsigned := r.View.Unsigned(); unsigned {
		must(r.Take(statement.Seal(r.network.Quorum(r.ID, statement))))
	}
	for notice := range r.View.Notices() {
		cargo = append(cargo, notice.Raw)
	}
	return cargo
}

// Take applies a slice or a notice.
func (r *Region) Take(raw []byte) (ledger.Counts, error) {
	defer r.Flush()
	if charter.Changes(raw) || certificate.IsNotice(raw) || certificate.IsLine(raw) {
		_, err := r.ApplyNotice(r.network.Now, raw)
		return ledger.Counts{}, err
	}
	counts, err := r.takeSlice(raw)
	if errors.Is(err, ledger.ErrTooCostly) {
		return r.takeInBites(must(certificate.Verify(r.Charter(), raw)))
	}
	return counts, err
}

func (r *Region) takeSlice(raw []byte) (counts ledger.Counts, err error) {
	err = Exhibiting(r.Ledger, r.View, func() error {
		counts, err = r.ApplySlice(r.network.Now, raw)
		return err
	})
	return counts, err
}

func (r *Region) takeInBites(slice *certificate.Slice) (total ledger.Counts, err error) {
	_, bites, err := r.View.Weigh(slice)
	for i := 0; i < len(bites) && err == nil; i++ {
		var counts ledger.Counts
		counts, err = r.takeSlice(must(slice.Cut(bites[i])))
		total.Add(counts)
	}
	return total, err
}

// Unload takes cargo in, skipping what is not wanted as a courier does, and
// then releases whatever fits under the caps.
func (r *Region) Unload(cargo [][]byte) {
	for _, raw := range cargo {
		r.Take(raw)
	}
	for r.Releasable() {
		Exhibiting(r.Ledger, r.View, func() error {
			_, err := r.Release(r.network.Now)
			return err
		})
		r.Flush()
	}
}

// Sail carries everything one way: notices, then control, then exports.
func (r *Region) Sail(to *Region) {
	to.Unload(slices.Concat(r.Notices(), r.Load(to, certificate.Controls, certificate.Exports)))
}

// Settle sails between all regions until nothing changes.
func (n *Network) Settle() {
	for round, before := 0, [][32]byte(nil); ; round++ {
		var after [][32]byte
		for _, from := range n.Ledgers {
			for _, to := range n.Ledgers {
				if from != to {
					from.Sail(to)
				}
			}
			after = append(after, from.Books.Digest())
		}
		if slices.Equal(before, after) {
			return
		}
		if before = after; round == 1000 {
			panic("ledgertest: the regions never fall quiet")
		}
	}
}

// Confirm returns the region's whole confirmation to a peer, signed, as one file.
func (r *Region) Confirm(peer *Region) (file []byte) {
	for _, outward := range []bool{true, false} {
		for page := (ledger.Page{Peer: peer.ID, Outward: outward, Partial: true}); ; {
			confirmation, proofs, err := r.View.Confirm(r.Charter(), page)
			if err != nil {
				break
			}
			file = append(file, confirmation.Seal(r.network.Quorum(r.ID, confirmation), proofs)...)
			page.First = confirmation.Covers.End
		}
	}
	return file
}
