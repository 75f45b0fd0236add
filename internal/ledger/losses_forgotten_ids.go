package ledger

import (
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A region that loses history forgets which ids were used. But each export carries a hash of its order's
// id, so the correction that charges its payer again also uses up that id again.

// forgottenIDTable has a row for each [ForgottenID].
const forgottenIDTable Table = 86

// A ForgottenID is that of an order which a lost history carried out. All the purses of one address go by the first.
type ForgottenID struct {
	Payer charter.AccountID
	Hash  uint32
}

func (f ForgottenID) key() []byte { return key(uint64(f.Payer), uint64(f.Hash)) }

// ErrIDForgotten is an [ErrBeforeRestore], whatever generation the order names. It is no refusal, which would say that nothing was paid.
var ErrIDForgotten error = errIDForgotten{}

type errIDForgotten struct{}

func (errIDForgotten) Error() string {
	return "an order under that id sent money to another region before this one lost some history, and the trustees have charged for it again"
}

func (errIDForgotten) Is(target error) bool { return target == ErrBeforeRestore }

// Withheld names the regions for which an order to send money meets [ErrUnreconciled].
func (v View) Withheld(network *charter.Charter) (names []string) {
	for key, why := range keyedRows[count](v, unreconciledTable, 1) {
		if doubt(why) >= doubtsIDs {
			names = append(names, network.RegionName(narrow[charter.RegionID](key[0])))
		}
	}
	return names
}

// CheckRefundReconciled gives the rejection that a refund would meet once its exhibits were brought.
func (v View) CheckRefundReconciled(network *charter.Charter, o *order.Order) error {
	refund, isRefund := o.Body.(order.Refund)
	if !isRefund || len(v.Withheld(network)) == 0 {
		return nil
	}
	line, found := v.Posting(o.Account, refund.Posting)
	if original := v.asImported(&markedPosting{Posting: line}); found && original.Kind == Imported && v.doubtOf(original.Counterparty.Region) >= doubtsIDs {
		return unreconciledWith(network, original.Counterparty.Region)
	}
	return nil
}

// ForgottenIDs yields them all.
func (v View) ForgottenIDs() iter.Seq[ForgottenID] {
	return func(yield func(ForgottenID) bool) {
		for key := range keyedRows[count](v, forgottenIDTable, 2) {
			if !yield(ForgottenID{narrow[charter.AccountID](key[0]), narrow[uint32](key[1])}) {
				return
			}
		}
	}
}

func (s *lossState) loadForgottenIDs(view View) {
	for id := range view.ForgottenIDs() {
		s.forgetful[id.Payer] = true
	}
}

// markForgottenID passes over a treasury that only stands in for the payer.
func (l *Ledger) markForgottenID(party charter.AccountID, c order.ExportCorrection) {
	standsIn := party == charter.Treasury && c.Payer != charter.Treasury
	if c.Remedy != order.ChargePayer || c.IDHash == 0 || standsIn || !l.Exists(party) {
		return
	}
	id := ForgottenID{l.accounts.get(party).FirstPurse(), c.IDHash}
	l.putCount(forgottenIDTable, id.key(), 1)
	l.losses.forgetful[id.Payer] = true
}

// wasForgotten is true of a new id by chance, once in 2³² for each that its payer has had forgotten. So it spares orders that move no money.
func (l *Ledger) wasForgotten(o *order.Order) bool {
	if len(l.losses.forgetful) == 0 || !order.OutlastsPurse(o.Body) {
		return false
	}
	payer := l.accounts.get(o.Account).FirstPurse()
	return l.losses.forgetful[payer] && l.view.Get(forgottenIDTable, ForgottenID{payer, o.ID.Hash()}.key()) != nil
}
