package sim

import (
	"encoding/binary"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// firstWithTills and every eighth seed after it have members pay sales from home and from a purse.
// The shorter seeds catch the planted bugs, and so must tell the stories that they always did.
const firstWithTills = 10_005

func (w *world) planTills(seed uint64) {
	if seed >= firstWithTills && seed%8 == firstWithTills%8 {
		w.settings.Wishes = append(w.settings.Wishes, paySale, paySale, paySale, "refund", "cancel")
	}
}

const paySale = "sale"

// wishNamed keeps sales, limits and mandates out of the table, from which every seed draws.
func wishNamed(name string) func(wisher) {
	switch name {
	case moveIn:
		return wisher.moveIn
	case paySale:
		return wisher.paySale
	case setLimit:
		return wisher.setLimit
	case useMandates:
		return wisher.useMandates
	case suspendOfficers:
		return wisher.suspendOfficers
	case relayPayment:
		return wisher.relayPayment
	}
	return wishes[name]
}

// paySale has a member pay one of a few codes. There are so few that home and the purse often pay the same.
func (w wisher) paySale() {
	till := w.id
	if account, _ := w.view.Account(w.account); !account.Visitor() {
		till = w.anyOther().id
		if w.chance(40) {
			w.orders(order.LoadPurse{Region: till, Amount: 20})
		}
	}
	id := order.ID{'s', 'a', 'l', 'e', 11: byte(1 + w.IntN(2))}
	binary.BigEndian.PutUint32(id[12:], w.Uint32())
	payee := charter.Address{Region: till, Account: charter.AccountID(1 + w.IntN(2))}
	w.giveUnder(id, w.account, order.Pay{To: payee, Amount: 3}, w.secret)
}

// judgeSale demands that a payment comes back as already paid only if its sale had another.
// The deep audit finds a sale that was paid twice.
func (r *region) judgeSale(view *store.View, export ledger.Export) {
	if export.Reason != certificate.AlreadyPaid {
		return
	}
	r.note("sale sent back")
	destination := r.regions[export.Destination-1]
	destination.witness.look(func(there *store.View) {
		lines := there.After(export.Record.Payee, 0, int(there.Postings(export.Record.Payee)))
		paid := func(line ledger.Posting) bool {
			if line.Kind == ledger.Imported && line.Counterparty == (charter.Address{Region: r.id, Account: export.Record.Payer}) {
				other, _ := view.Export(export.Destination, line.Index)
				return other.Record.Sale == export.Record.Sale || r.charter.Region(r.id).Generation > 0
			}
			if index, credited := creditedBy(line, r.id, export.Destination); credited {
				other, found := view.Export(export.Destination, index)
				return other.Record.Sale == export.Record.Sale && other.Record.Payer == export.Record.Payer ||
					!found && line.Amount == export.Record.Amount // Its own region has forgotten it since.
			}
			payer, _ := there.Account(line.Counterparty.Account)
			return line.Kind == ledger.Received && line.Order.Sale() == export.Record.Sale &&
				payer.Home == charter.Address{Region: r.id, Account: export.Record.Payer}
		}
		if !slices.ContainsFunc(lines, paid) {
			r.fail("export %+v came back, and its payer had not paid that sale", export)
		}
	})
}

// creditedBy returns the export, if a line is the correction that pays one which its destination had forgotten.
func creditedBy(line ledger.Posting, source, destination charter.RegionID) (index uint64, credited bool) {
	_, err := fmt.Sscanf(line.Memo, fmt.Sprintf("export %d-%d-%%d was paid for", source, destination), &index)
	return index, err == nil && line.Kind == ledger.Corrected && line.Amount > 0
}
