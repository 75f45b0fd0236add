package ussd_test

import (
	"context"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/ussd"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

// through puts something between the gateway and the region, until it is undone.
func (m *member) through(wrap func(ussd.Ledger) ussd.Ledger) (undo func()) {
	connect := m.Connect
	m.Connect = func(region charter.RegionID, secret *charter.Secret) ussd.Ledger {
		return wrap(connect(region, secret))
	}
	return func() { m.Connect = connect }
}

// settled gives exports an outcome, since the other region does not run.
type settled struct {
	ussd.Ledger
	state, reason string
}

func (s settled) Export(ctx context.Context, account charter.AccountID, id client.ExportID) (client.Export, error) {
	sent, err := s.Ledger.Export(ctx, account, id)
	sent.State, sent.Reason = s.state, s.reason
	return sent, err
}

func TestMoneyThatCameBackIsNotCalledPaid(t *testing.T) {
	m := newMember(t)
	for _, c := range []struct{ state, reason, menu, again string }{
		{client.ExportPending, "", "Sent", "not known to have arrived"},
		{client.ExportImported, "", "Sent", "already paid"},
		{client.ExportRefunded, "cancelled", "Came back unpaid", "^END Your payment of that code came back"},
		{client.ExportRefunded, "already_paid", "Came back: .* already paid", "already paid"},
	} {
		m.offer("0.01").types("1") // So that the next repeats none.
		wool := sale.Sale{To: charter.Address{Region: 2, Account: 7}, Amount: 5_00, Reference: sale.NewReference()}
		m.dial("2580", "2", wool.Code(m.Charter), "5", "1").sees("^END Sent")
		undo := m.through(func(l ussd.Ledger) ussd.Ledger { return settled{l, c.state, c.reason} })
		m.dial("2580").sees("^CON Last: " + c.menu)
		m.dial("2580", "2", wool.Code(m.Charter), "5").sees(c.again)
		if c.reason == "cancelled" {
			m.dial("2580", "2", m.Charter.FormatAddress(wool.To), "5").sees("^CON Pay 5.00")
		}
		undo()
	}
}

func TestAnOrderOnItsWayAsTheLimitEndsIsNotPaid(t *testing.T) {
	m := newMember(t)
	m.submit = func(signed *order.Signed) (client.Receipt, error) {
		m.register(order.GrantLimit{Account: m.own.Account})
		return m.wallet.Submit(t.Context(), signed)
	}
	m.offer("90").types("1").sees("^END Not paid.*needs a daily limit")
	m.has(100_00)
}

func TestARefundedSaleIsNotCalledPaidAndEachLineSaysWhatItIs(t *testing.T) {
	m := newMember(t)
	oars := sale.Sale{To: m.shop, Amount: 5_00, Reference: sale.NewReference()}
	m.dial("2580", "2", oars.Code(m.Charter), "5", "1").sees("^END Paid")
	for _, want := range []string{"already paid", "^END The shop has refunded"} {
		must(m.wallet.Send(t.Context(), m.shop.Account, order.NewID(), nodetest.Dated(t, m.wallet, m.shop.Account, order.Refund{Posting: 1, Amount: 2_50})))(t)
		m.dial("2580", "2", oars.Code(m.Charter), "5").sees(want)
	}
	m.order(order.NewID(), order.LoadPurse{Region: 2, Amount: 7_00})
	m.dial("2580", "3").sees(`-7.00 your travel purse
[^
]* \+2.50 refund: `)
}

func TestANewCodeRepeatsNoPaymentThatWasRefundedInFull(t *testing.T) {
	m := newMember(t)
	newCode := func() string {
		return sale.Sale{To: m.shop, Amount: 5_00, Reference: sale.NewReference()}.Code(m.Charter)
	}
	m.dial("2580", "2", newCode(), "5", "1").sees("^END Paid")
	for _, want := range []string{"JUST PAID", "^CON Pay 5.00"} {
		must(m.wallet.Send(t.Context(), m.shop.Account, order.NewID(), nodetest.Dated(t, m.wallet, m.shop.Account, order.Refund{Posting: 1, Amount: 2_50})))(t)
		m.dial("2580", "2", newCode(), "5").sees(want)
	}
}

// stalled answers nothing that a yes needs.
type stalled struct{ ussd.Ledger }

func (stalled) Order(context.Context, charter.AccountID, order.ID) (client.Receipt, error) {
	return client.Receipt{}, context.DeadlineExceeded
}

func (stalled) Time(context.Context) (client.Readiness, error) {
	return client.Readiness{}, context.DeadlineExceeded
}

func TestTheMenuDoesNotTakeAnEarlierPaymentForASaleThatWasNotPaid(t *testing.T) {
	m := newMember(t)
	offer := func() *session {
		return m.dial("2580", "2", sale.Sale{To: m.shop, Amount: 3_00, Reference: sale.NewReference()}.Code(m.Charter), "3")
	}
	offer().types("1").sees("^END Paid 3.00")

	offer().sees("JUST PAID") // Her yes is lost on its way.
	m.dial("2580").sees("^CON Last: The repeat was NOT paid. Before it: Paid 3.00")

	second := offer()
	undo := m.through(func(l ussd.Ledger) ussd.Ledger { return stalled{l} })
	second.types("9").sees("^END Not paid: 3.00")
	undo()
	second.repeat().sees("^END Not paid: 3.00")
	m.dial("2580").sees("^CON Last: Not paid: 3.00")
	m.has(97_00)
}
