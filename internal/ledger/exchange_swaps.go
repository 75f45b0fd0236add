package ledger

import (
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// A region puts a spare in a dead node's place in two steps. Its log decides the swap, which holds
// here at once. Three nodes then sign it, and it travels as a notice. Package charter has the format.
//
//   - A region takes a swap of its present nodes only from its own log, so stolen keys cannot unseat them.
//   - A node that was swapped out is barred for ever, and a spare is swapped in only once.
//   - At most [charter.MaxSwaps] of the machines that the trustees last named, nodes or spares, are barred.
//   - An amendment that crosses a swap ends its epoch. If it still names the dead node and
//     the spare, the same entry of the log decides the swap again. Otherwise the trustees' word stands.
//   - A fenced region makes no swap, since it may have forgotten one. Its restart begins a later epoch than any.

const (
	// ownSwapTable has every swap that this region's log has decided, by epoch.
	ownSwapTable Table = 140
	// rivalSwapTable has, by region, the latest signed swap that contradicts the charter held here.
	rivalSwapTable Table = 141
)

// ErrNoSwap is wrapped by the rejection of a swap that the charter and the region's past do not allow.
var ErrNoSwap = errors.New("that swap cannot be made")

// A swapRow is a swap's text, with or without signatures.
type swapRow struct{ raw []byte }

func (r *swapRow) code(c *coder) { c.bytes(&r.raw) }

func (r *swapRow) swap() charter.Swap {
	swap, err := charter.ReadSwap(r.raw)
	if err != nil {
		broken("a swap held: %v", err)
	}
	return swap
}

// OwnSwaps returns every swap that this region's log has decided, oldest first.
func (v View) OwnSwaps() (swaps []charter.Swap) {
	for row := range rows[swapRow](v, ownSwapTable, nil, nil) {
		swaps = append(swaps, row.swap())
	}
	return swaps
}

// OwnSwaps is as a view's. The slice never changes.
func (l *Ledger) OwnSwaps() []charter.Swap { return l.exchange.ownSwaps }

// SwapIn decides that a spare takes a node's place. To repeat a swap that stands does nothing.
// [charter.Charter.UnsignedSwap] then returns it, until ApplyNotice is given it signed.
func (l *Ledger) SwapIn(now charter.Time, dead, spare charter.NodeID, lineage uint64) error {
	l.now = now
	if made, err := l.CheckSwapIn(dead, spare); made || err != nil {
		return err
	}
	return l.decideSwap(l.charter.NextSwap(l.summary.Region, dead, spare, lineage))
}

// CheckSwapIn reports whether a swap has been made and stands, or else why SwapIn would reject it.
func (l *Ledger) CheckSwapIn(dead, spare charter.NodeID) (made bool, err error) {
	if l.home() == nil {
		return false, ErrEarly
	}
	if l.home().Node(spare) != nil && slices.ContainsFunc(l.exchange.ownSwaps, func(s charter.Swap) bool { return s.Dead == dead && s.Spare == spare }) {
		return true, nil
	}
	if err := l.checkSwap(dead, spare); err != nil {
		return false, fmt.Errorf("%w: %w", ErrNoSwap, err)
	}
	return false, nil
}

func (l *Ledger) checkSwap(dead, spare charter.NodeID) error {
	home, barred := l.home(), 0
	for _, node := range l.charter.Named().Region(home.ID).Machines() { // An amendment at sea may make nodes of the spares.
		if node.ID == dead || Barred(l.exchange.ownSwaps, node.ID) {
			barred++
		}
	}
	switch {
	case l.summary.Fence.Up:
		return ErrFenced
	case home.Node(dead) == nil:
		return fmt.Errorf("%s has no node %d", home.Name, dead)
	case slices.ContainsFunc(l.exchange.ownSwaps, func(s charter.Swap) bool { return s.Spare == spare }):
		return fmt.Errorf("spare %d has been swapped in before", spare)
	case home.Spare(spare) == nil:
		return fmt.Errorf("the trustees have approved no spare %d for %s", spare, home.Name)
	case barred > charter.MaxSwaps, len(l.charter.StandingSwaps(home.ID)) == charter.MaxSwaps:
		return charter.ErrSwapsUsed
	}
	return nil
}

// Barred reports whether one of a region's own swaps has put a node out.
func Barred(own []charter.Swap, node charter.NodeID) bool {
	return slices.ContainsFunc(own, func(s charter.Swap) bool { return s.Dead == node })
}

func (l *Ledger) decideSwap(swap charter.Swap) error {
	swapped, err := l.charter.AssumeSwap(swap)
	if err != nil {
		return err
	}
	l.noteOwnSwap(swap)
	l.followSwap(swapped, swap.Region)
	return nil
}

func (l *Ledger) noteOwnSwap(swap charter.Swap) {
	l.exchange.ownSwaps = append(slices.Clip(l.exchange.ownSwaps), swap)
	l.put(ownSwapTable, key(uint64(swap.Epoch)), &swapRow{swap.Draft()})
}

// followSwap acts on a region's new epoch, as for any other change of its keys.
func (l *Ledger) followSwap(swapped *charter.Charter, region charter.RegionID) {
	was := l.charter.Region(region)
	l.charter = swapped
	l.meetPeers()
	l.followEpoch(was)
}

// swapAgain comes after an amendment, which may have crossed some swaps.
func (l *Ledger) swapAgain() {
	if !l.exchange.recalling && len(l.charter.StandingSwaps(l.summary.Region)) == 0 {
		l.decideCrossed()
	}
}

func (l *Ledger) decideCrossed() {
	stood := len(l.charter.StandingSwaps(l.summary.Region))
	l.charter = l.charter.AssumeCrossed(l.summary.Region, l.exchange.ownSwaps)
	for _, swap := range l.charter.StandingSwaps(l.summary.Region)[stood:] {
		l.noteOwnSwap(swap)
	}
}
