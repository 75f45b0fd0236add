package ledger

import (
	"bytes"
	"slices"
	"sort"

	"kestrelsound.coop/islandline/certificate"
)

// Whoever steals retired keys can sign any records at the indexes of their time. So the
// keys in force repeat, in each statement, the roots of those that a peer may still lack.

// unconfirmed returns the records that were written before the last change of keys,
// from the first that the peer has not acknowledged.
func (p *peer) unconfirmed(kind certificate.Kind) certificate.Interval {
	if len(p.rotations) == 0 {
		return certificate.Interval{}
	}
	end := p.rotations[len(p.rotations)-1].sizes[kind]
	return certificate.Interval{First: min(p.acked[kind].Prefix(), end), End: end}
}

// vouchedShare returns the most roots that each stream may have, if all are to fit in a statement.
func (l *Ledger) vouchedShare() uint64 {
	overflows := func(share int) bool {
		var total uint64
		for _, p := range l.exchange.peers {
			for _, kind := range kinds {
				total += min(p.unconfirmed(kind).Len(), uint64(share))
			}
		}
		return total > certificate.MostVouched
	}
	return uint64(sort.Search(certificate.MostVouched+1, overflows) - 1)
}

// vouch speaks for the oldest records, so the rest have their turn as those are acknowledged.
func (l *Ledger) vouch(to *peer, kind certificate.Kind, most uint64) (vouched certificate.Vouched) {
	records := to.unconfirmed(kind)
	records.End = min(records.End, records.First+most)
	if records.Empty() {
		return vouched
	}
	vouched.First = records.First
	stream := l.view.stream(to.Region, kind)
	frontier := stream.frontier(records.First)
	salter := stream.salter(records.First)
	outages := l.view.outagesBelow(&to.Peer, kind, records.End)
	_ = stream.Leaves(records.First, records.End, func(leaf []byte) bool {
		frontier.Append(salter, leaf, func(certificate.Subtree, certificate.Hash) {})
		below := sort.Search(len(outages), func(i int) bool { return outages[i].Index >= frontier.Size() })
		vouched.Roots = append(vouched.Roots, certificate.Shorten(frontier.Head().Root, certificate.LastOutages(outages[:below])))
		return true
	})
	return vouched
}

// rootsPerRow keeps a lone certificate from reading all that a statement vouched for.
const rootsPerRow = 256

// A vouchedRow is one of a stream's Rows, which are numbered from 0.
type vouchedRow struct {
	certificate.Vouched
	Rows uint64
}

func (v *vouchedRow) code(c *coder) {
	number(c, &v.First)
	number(c, &v.Rows)
	list(c, &v.Roots, func(root *certificate.ShortRoot) { c.fixed(root[:]) })
}

// keepVouched replaces whatever an earlier statement said, since its keys may be retired too.
func (l *Ledger) keepVouched(from *peer, pair *certificate.Pair) {
	for _, kind := range kinds {
		var before vouchedRow
		l.view.get(vouchedTable, streamKey(from.Region, kind, 0), &before)
		vouched := pair.Vouched[kind]
		pieces := slices.Collect(slices.Chunk(vouched.Roots, rootsPerRow))
		for i, roots := range pieces {
			row := vouchedRow{certificate.Vouched{First: vouched.First + uint64(i)*rootsPerRow, Roots: roots}, uint64(len(pieces))}
			rowKey := streamKey(from.Region, kind, uint64(i))
			if !bytes.Equal(l.view.Get(vouchedTable, rowKey), encoded(&row)) {
				l.put(vouchedTable, rowKey, &row)
			}
		}
		for i := uint64(len(pieces)); i < before.Rows; i++ {
			l.books.Delete(vouchedTable, streamKey(from.Region, kind, i))
		}
	}
}

// vouchedRoot returns what the source's last statement said of a stream at that size.
func (v View) vouchedRoot(stream certificate.Stream, size uint64) (_ certificate.ShortRoot, found bool) {
	var row vouchedRow
	v.get(vouchedTable, streamKey(stream.Source, stream.Kind, 0), &row)
	if size > row.First+rootsPerRow {
		piece := (size - 1 - row.First) / rootsPerRow
		row = vouchedRow{}
		v.get(vouchedTable, streamKey(stream.Source, stream.Kind, piece), &row)
	}
	return row.Root(size)
}

// checkVouched holds a slice under retired keys to the word of the keys in force. The root
// after its last new record speaks for all before that, and for their outages. If the slice
// does not tell those, its whole checkpoint must be vouched for.
func (v View) checkVouched(s *certificate.Slice, fresh []certificate.Interval) error {
	size := fresh[len(fresh)-1].End
	root, _ := s.RootAt(size)
	outages, known := s.Checkpoint().Outages.Below(size)
	if !known {
		size = s.Checkpoint().Size
		root = s.Checkpoint().Root
		outages = s.Checkpoint().Outages
	}
	vouched, found := v.vouchedRoot(s.Stream(), size)
	if !found {
		return ErrNotVouched
	}
	if certificate.Shorten(root, outages) != vouched {
		return ErrRetiredKeysDisagree
	}
	return nil
}
