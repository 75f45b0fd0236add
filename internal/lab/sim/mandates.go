package sim

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// firstWithMandates and every fourth seed after it have mandates, which shorter seeds must not draw.
// They have daily limits too. The deep audit judges every row, taken or not.
const firstWithMandates = 30_002

const useMandates = "mandates"

func (w *world) planMandates(seed uint64) {
	if seed >= firstWithMandates && seed%4 == firstWithMandates%4 {
		w.settings.Wishes = append(w.settings.Wishes, useMandates, useMandates, useMandates, useMandates, useMandates, "retry")
	}
}

// useMandates has an account give or end one, or collect under all that it holds, from two desks at once.
func (w wisher) useMandates() {
	const name = "rent"
	now := charter.Time(epoch + w.now + w.leapt)
	collect := order.Collect{Name: name, Period: order.Day.At(now)}
	for held := range w.view.MandatesTo(w.account, name, 0) {
		collect.Rows = append(collect.Rows, order.Charge{From: held.Payer, Amount: w.amount()})
	}
	switch given := w.view.Mandates(w.account); {
	case len(collect.Rows) > 0 && w.chance(70):
		w.orders(collect)
		w.orders(collect)
	case len(given) > 0 && w.chance(30):
		w.orders(order.EndMandate{Payee: pick(w.world, given...).Payee, Name: name})
	default:
		give := order.GiveMandate{Payee: w.payee(), Name: name, Cap: 100, Every: pick(w.world, order.Day, order.Day, order.Day, order.Month)}
		signed, err := w.view.Naming(w.sign(w.newID(), w.account, give, w.secret).Order).Sign(w.secret)
		w.must(err, "signing")
		w.giveSigned(signed)
	}
}

// judgeCollections goes by one account's final history, in which a collection's memo names its mandate and period.
func (r *region) judgeCollections(lines []ledger.Posting) {
	for i, line := range lines {
		isTwin := func(earlier ledger.Posting) bool {
			return earlier.Kind == ledger.Collected && earlier.Counterparty == line.Counterparty && earlier.Memo == line.Memo
		}
		if line.Kind == ledger.Collected && slices.ContainsFunc(lines[:i], isTwin) {
			r.fail("in r%d, a period is collected twice: %+v", r.id, line)
		}
	}
}
