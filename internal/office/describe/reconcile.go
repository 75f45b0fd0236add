package describe

import (
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func (w *Describer) describeReconcile(region charter.RegionID, reconcile order.Reconcile) string {
	var p Page
	p.Line("Reconcile %s: %q", w.RegionName(region), reconcile.Reason)
	if reconcile.Fence != 0 {
		p.Line("  Lift fence %d.", reconcile.Fence)
		p.Line("  Unless every revocation, recovery and freeze since the backup has been made again, stolen keys can then spend.")
		w.describeOldMachines(&p, region, reconcile)
	}
	w.describeStatedCaps(&p, reconcile)
	for _, correction := range reconcile.Corrections {
		address := w.Charter.FormatAddress(charter.Address{Region: region, Account: correction.Account})
		p.Line("  Change the balance of %s by %s.", address, w.Money(correction.Amount))
	}
	w.describeExportCorrections(&p, region, reconcile.Exports)
	w.Stops(&p, region, reconcile.Stops)
	w.describeCases(&p, region, reconcile)
	if reconcile.Loss < 0 {
		p.Line("  Book %s as held twice.", w.Money(-reconcile.Loss))
	} else if reconcile.Loss > 0 {
		p.Line("  Book a loss of %s.", w.Money(reconcile.Loss))
	}
	switch {
	case !reconcile.BooksSums():
	case reconcile.Replaces == order.ID{}:
		p.Line("It is refused if the region has booked any such sums before.")
	default:
		p.Line("It comes on top of the reconciliation with digest %s, and is refused unless that is the last to book such sums.", reconcile.Replaces)
	}
	return strings.TrimSuffix(p.String(), "\n")
}

func (w *Describer) describeStatedCaps(p *Page, lift order.Reconcile) {
	for _, stated := range lift.Caps {
		p.Line("  Take in at most %s net from %s. That cap counts as full until it is approved again.", w.Money(stated.Cap), w.RegionName(stated.Source))
	}
	if lift.StatesCaps {
		p.Line("  Any region not named here has %s, whatever the backup says. A tighter cap that was approved since the restore's amendment stays.", w.describeNetworkCap())
	} else if lift.Fence != 0 {
		p.Line("  Caps are as the backup had them, unless they have been set again, or another region has sent back a statement with tighter ones.")
	}
}

func (w *Describer) describeNetworkCap() string {
	if w.Charter.InflowCap == 0 {
		return "NO CAP"
	}
	return "the charter's cap of " + w.Money(w.Charter.InflowCap)
}

// The ends of a lift's reason.
const (
	SaysDestroyed   = " [old machines destroyed]"
	SaysUnaccounted = " [old machines unaccounted for]"
)

// StatedDestroyed reports whether an amendment for a region's last restore says so, and is for this fence.
func StatedDestroyed(held *charter.Charter, region charter.RegionID, fence charter.Time) bool {
	for restore := range held.Restores(region) {
		if restore.Fence != fence || restore.Destroyed {
			return restore.Fence == fence
		}
	}
	return false
}

func (w *Describer) describeOldMachines(p *Page, region charter.RegionID, lift order.Reconcile) {
	if strings.HasSuffix(lift.Reason, SaysUnaccounted) {
		p.Line("  The old machines are NOT ACCOUNTED FOR. If three run, or start without the true date, members can spend the same money twice.")
	} else if strings.HasSuffix(lift.Reason, SaysDestroyed) || StatedDestroyed(w.Charter, region, lift.Fence) {
		p.Line("  You state that all but two of the other machines that have ever run the region are destroyed or in hand, and that none in hand knows more than the backup.")
	}
}
