package audit

import (
	"errors"

	"kestrelsound.coop/islandline/charter"
)

// checkSwap finds a rival, unless the trustees have named the region's nodes since.
func (a *auditor) checkSwap(raw []byte) {
	swap, _ := charter.ReadSwap(raw) // It is used only if Swap has read it.
	switch _, err := a.charter.Swap(raw); {
	case errors.Is(err, charter.ErrAlreadySwapped):
	case !errors.Is(err, charter.ErrRivalSwap):
		a.report.Skipped++
	case swap.Epoch > a.charter.Named().Region(swap.Region).Epoch:
		a.findings.add(BadSwap, swap.Region, "%s has signed two swaps for epoch %d", a.name(swap.Region), swap.Epoch)
	}
}

// checkSwaps demands three signatures of each swap that the books call signed, and that the charter allows each that they have decided.
func (d *deep) checkSwaps() {
	for _, notice := range d.view.Swaps() {
		if _, err := d.newest().Swap(notice.Raw); !errors.Is(err, charter.ErrAlreadySwapped) {
			d.find(BadSwap, "the swap of region %d for epoch %d does not verify: %v", notice.Region, notice.Epoch, err)
		}
	}
	decided := d.newest().Named()
	for _, swap := range d.view.OwnSwaps() {
		next, err := decided.AssumeSwap(swap)
		if err != nil || swap.Region != d.report.Region {
			d.find(BadSwap, "the charter does not allow the swap of node %d for spare %d", swap.Dead, swap.Spare)
			return
		}
		decided = next
	}
}
