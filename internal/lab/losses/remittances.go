package losses

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A firm in region 1 pays abroad with a program that keeps one id for each payment, and signs it afresh after a loss.

const (
	// Each remittance is radix times the last, so the digits of what an agent holds say how often each was paid.
	radix           = 8
	mostRemittances = 6
	firmsFunds      = 1 << 24
)

// openFirm comes before the first backup. The firm has an agent in every region.
func (w *world) openFirm() bool {
	w.firm = enrol(w.region(home), "firm", firmsFunds)
	for _, r := range w.Ledgers {
		w.agents = append(w.agents, enrol(r, "agent", 0))
	}
	return true
}

func (w *world) remit(body func(charter.Amount) order.Body) bool {
	made, amount := len(w.all("remit")), charter.Amount(1)
	for range made {
		amount *= radix
	}
	return made < mostRemittances && w.tell("remit", amount, w.sign(w.firm, body(amount)))
}

func (w *world) remitTo(to charter.RegionID) bool {
	return to != home && w.remit(func(amount charter.Amount) order.Body {
		return order.Pay{To: w.agents[to-1].Address, Amount: amount}
	})
}

// remitToAll pays every agent under one id.
func (w *world) remitToAll() bool {
	return w.remit(func(amount charter.Amount) order.Body {
		run := order.PayRun{Run: fmt.Sprint("run ", w.step)}
		for _, t := range w.all("remit") {
			if arrived, _ := w.shown(t, home); arrived && t.signed.Body.Kind() == order.KindPayRun {
				run.Follows++
			}
		}
		for _, agent := range w.agents {
			run.Rows = append(run.Rows, order.RunRow{To: agent.Address, Amount: amount})
		}
		return run
	})
}

func (w *world) remitToPurse() bool {
	return w.remit(func(amount charter.Amount) order.Body { return order.LoadPurse{Region: holder, Amount: amount} })
}

// signAfresh signs each order of an earlier generation again under its old id, unless it has a receipt.
// Ada's wallet does the same with what her purse has paid abroad. It reports whether any was carried out.
func (w *world) signAfresh() (paid bool) {
	for _, t := range w.all("remit", "spend") {
		r, again, secret := w.region(t.signed.Region), t.signed.Order, w.firm.secret
		if t.verb == "spend" {
			if secret = w.purse().secret; again.Body.(order.Pay).To.Region == r.ID {
				continue
			}
		}
		again.Generation = r.Charter().Region(r.ID).Generation
		if _, _, answered := r.Books.Receipt(again.Account, again.ID); !answered && again.Generation > t.signed.Generation {
			paid = w.submit(must(again.Sign(secret))) || paid
		}
	}
	return paid
}

// remitted is what the firm's agent and its purses hold in a region.
func (w *world) remitted(to charter.RegionID) charter.Amount {
	sum := w.position(w.agents[to-1])
	for account := range w.region(to).View.Accounts() {
		if account.Home == w.firm.Address {
			sum += w.position(person{Address: charter.Address{Region: to, Account: account.ID}})
		}
	}
	return sum
}

// judgeRemittances lets the program finish. It demands that one id pays at most once, and that no payment is left out.
func (w *world) judgeRemittances() {
	if w.firm.secret == nil {
		return
	}
	w.signAfresh()
	w.settle()
	var received charter.Amount
	for _, r := range w.Ledgers {
		received += w.remitted(r.ID)
		for _, t := range w.all("remit") {
			times := w.remitted(r.ID) / t.amount % radix
			demand(times <= 1, "ids: one id has paid twice", t.step, r.ID, times)
			if destinationOf(t.signed.Body) == r.ID {
				w.judgeRemittance(t, r.ID, times == 1)
			}
		}
	}
	demand(firmsFunds-w.position(w.firm) == received, "ids: the firm has not paid what its payees hold", w.position(w.firm), received)
}

// destinationOf returns zero for an order that pays in several regions.
func destinationOf(body order.Body) charter.RegionID {
	switch body := body.(type) {
	case order.Pay:
		return body.To.Region
	case order.LoadPurse:
		return body.Region
	}
	return 0
}

// judgeRemittance demands that an order which has no receipt even now was turned away because it has been paid.
// A second loss may undo that payment after its id was found to be used.
func (w *world) judgeRemittance(t told, to charter.RegionID, paid bool) {
	arrived, cameBack := w.shown(t, to)
	lostAgain := w.fate(to).setbacks > 0 || slices.ContainsFunc(w.fates, func(f fate) bool { return f.setbacks > 1 })
	demand(paid || !arrived, "ids: a payment that is shown as arrived is lost", t.step)
	demand(paid || cameBack || lostAgain, "ids: a forgotten payment that never arrived cannot be made", t.step)
}
