package health

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
)

// A Held is a report that has been verified, with its bytes.
type Held struct {
	Report
	Raw []byte

	signedWith charter.Key
}

// A Board keeps each region's newest report. The zero value is empty, and any goroutine may use it.
type Board struct {
	mu     sync.Mutex
	newest map[charter.RegionID]Held
}

// Take keeps a report if it is genuine, and newer than the one that is held.
func (b *Board) Take(network *charter.Charter, now charter.Time, raw []byte) (fresh bool, err error) {
	report, err := parse(raw)
	if err != nil {
		return false, err
	}
	// Most that come are repeats, which cost no signature.
	if held, found := b.Of(network, report.Region); found && bytes.Equal(held.Raw, raw) {
		return false, nil
	}
	key, believed := report.signer(network)
	text, signature := raw[:len(raw)-signatureBytes], raw[len(raw)-signatureBytes:]
	if !believed || !key.Verify(append(contextOf(network), text...), signature) {
		return false, ErrForged
	}
	if isAhead(report.Made, now) {
		return false, ErrAhead
	}
	return b.post(network, now, Held{report, slices.Clone(raw), key}), nil
}

// Recall is Take for a report that was saved from a board. Its date was judged then, and a node that has just started may not know the time.
func (b *Board) Recall(network *charter.Charter, raw []byte) {
	if report, err := parse(raw); err == nil {
		_, _ = b.Take(network, report.Made, raw) // Its signer may have left since.
	}
}

// post also replaces a report that was taken while this region's own time was wrong.
func (b *Board) post(network *charter.Charter, now charter.Time, taken Held) (fresh bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if held, found := b.newest[taken.Region]; found && held.stands(network) && !isAhead(held.Made, now) && !taken.outranks(held) {
		return false
	}
	if b.newest == nil {
		b.newest = make(map[charter.RegionID]Held)
	}
	b.newest[taken.Region] = taken
	return true
}

// outranks goes by the epoch first, so that a key which has been rotated away cannot talk over its successor.
func (h Held) outranks(other Held) bool {
	return cmp.Or(cmp.Compare(h.Epoch, other.Epoch), cmp.Compare(h.Made, other.Made), bytes.Compare(h.Raw, other.Raw)) > 0
}

func (h Held) stands(network *charter.Charter) bool {
	key, believed := h.signer(network)
	return believed && key == h.signedWith
}

// Of returns a region's report, if it has one that is still believed.
func (b *Board) Of(network *charter.Charter, region charter.RegionID) (Held, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if held, found := b.newest[region]; found && held.stands(network) {
		return held, true
	}
	return Held{}, false
}

// Held returns all such reports, in the charter's order.
func (b *Board) Held(network *charter.Charter) (all []Held) {
	for i := range network.Regions {
		if held, found := b.Of(network, network.Regions[i].ID); found {
			all = append(all, held)
		}
	}
	return all
}
