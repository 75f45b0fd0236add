package audit

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// idHashes is what the history so far shows of the ids that exports carry.
type idHashes struct {
	begun     bool // an export has had one
	forgotten map[ledger.ForgottenID]bool
}

// idHashDue returns the hash that an order's export must have. Only the treasury's orders have a place
// among the amendments, so between two of those the first export with a hash shows the switch.
func (d *deep) idHashDue(id order.ID, to charter.RegionID, index uint64) uint32 {
	if d.inForce.Level >= charter.GateExportsCarryIDs {
		d.idHashes.begun = true
	} else if !d.idHashes.begun && d.newest().Level >= charter.GateExportsCarryIDs {
		e, _ := d.view.Export(to, index)
		d.idHashes.begun = e.Record.IDHash != 0
	}
	if !d.idHashes.begun {
		return 0
	}
	return id.Hash()
}

func (d *deep) markForgottenID(party charter.AccountID, c order.ExportCorrection) {
	isPayer := d.account(party) != nil && (party != charter.Treasury || c.Payer == charter.Treasury)
	if c.Remedy != order.ChargePayer || c.IDHash == 0 || !isPayer {
		return
	}
	if d.idHashes.forgotten == nil {
		d.idHashes.forgotten = map[ledger.ForgottenID]bool{}
	}
	d.idHashes.forgotten[ledger.ForgottenID{Payer: d.firstPurse(party), Hash: c.IDHash}] = true
}

func (d *deep) wasForgotten(o *order.Order) bool {
	marked := d.idHashes.forgotten
	return len(marked) > 0 && order.OutlastsPurse(o.Body) && marked[ledger.ForgottenID{Payer: d.firstPurse(o.Account), Hash: o.ID.Hash()}]
}

func (d *deep) forgottenIDsStand() bool {
	held := 0
	for id := range d.view.ForgottenIDs() {
		if held++; !d.idHashes.forgotten[id] {
			return false
		}
	}
	return held == len(d.idHashes.forgotten)
}
