package ussd_test

import (
	"context"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/ussd"
	"kestrelsound.coop/islandline/order"
)

// replay delivers each of a session's callbacks again. A gateway keeps nothing in memory, so each finds it as after a restart.
func (s *session) replay() *session {
	return (&session{member: s.member, id: s.id}).repeat().types(s.inputs...)
}

// unheard has a yes meet a failure on its way to the region, which it never reaches.
func (m *member) unheard(amount string, failure error) *session {
	m.submit = func(*order.Signed) (client.Receipt, error) { return client.Receipt{}, failure }
	defer func() { m.submit = nil }()
	return m.offer(amount).types("1")
}

func TestASessionThatEndedUnpaidIsNotPaidByItsReplay(t *testing.T) {
	m := newMember(t)
	first := m.unheard("5", client.NewProblem(client.CodeFenced, "")).sees("Not paid")
	first.replay()
	m.offer("1").types("1").sees("^END Paid")
	first.replay()
	m.has(99_00)
}

func TestAnOfferThatComesAfterItsSessionsEndIsNotMade(t *testing.T) {
	m := newMember(t)
	s := m.dial("2580", "2", m.Charter.FormatAddress(m.shop))
	s.inputs = append(s.inputs, "5", "1")
	s.repeat().sees("no new payment").replay()
	m.has(100_00)
}

func TestAnyNewSessionStopsALateYes(t *testing.T) {
	m := newMember(t)
	for _, inputs := range [][]string{nil, {"1111"}, {"2580*3"}, {"2580*1"}, {"2580*2"}} {
		dropped := m.offer("5")
		m.dial(inputs...)
		dropped.types("1").sees("no new payment").replay()
	}
	m.has(100_00)
}

func TestAnyNewSessionStopsARepeatedYesThatWasInDoubt(t *testing.T) {
	m := newMember(t)
	for _, inputs := range [][]string{nil, {"1111"}, {"2580*3"}, {"2580*1"}} {
		doubted := m.unheard("5", errSilence).sees("Not confirmed yet")
		m.dial(inputs...)
		doubted.repeat().sees("Not paid").replay()
	}
	m.has(100_00)
}

func TestAShortCutDoesNotHideADoubt(t *testing.T) {
	m := newMember(t)
	m.submit = func(*order.Signed) (client.Receipt, error) { return client.Receipt{}, errSilence }
	m.offer("5").types("1")
	m.dial("2580*1").sees("Not confirmed yet: 5.00")
	m.dial("2580*3").sees("Not confirmed yet: 5.00")
}

func TestRepeatsDoNotDisturbTheNewestSession(t *testing.T) {
	m := newMember(t)
	old := m.offer("1").types("2")
	shown := m.offer("5")
	old.replay()
	shown.replay().sees("^CON Pay 5.00").types("1").sees("^END Paid")
	m.unheard("6", errSilence).repeat().sees("^END Paid")
	m.has(89_00)
}

func TestNoYesPaysOnceTheLimitIsEnded(t *testing.T) {
	m := newMember(t)
	shown := m.offer("90")
	m.register(order.GrantLimit{Account: m.own.Account})
	shown.types("1").sees("Not paid.*needs a daily limit")
	m.register(order.GrantLimit{Account: m.own.Account, Daily: 95_00})
	shown.replay()
	doubted := m.unheard("99", errSilence)
	m.register(order.GrantLimit{Account: m.own.Account})
	doubted.repeat().sees("Not paid")
	m.has(100_00)
}

func TestLateRepeatsAreNoTriesAtThePIN(t *testing.T) {
	m := newMember(t)
	earlier := []*session{m.dial("1111"), m.dial("2580", "1"), m.dial("2580", "4", "7391", "7391").sees("PIN is set")}
	for range 5 {
		for _, s := range earlier {
			s.replay()
		}
	}
	m.dial("1112").sees("Tries left: 4")
}

type forgetful struct{ ussd.Ledger }

func (forgetful) Order(context.Context, charter.AccountID, order.ID) (client.Receipt, error) {
	return client.Receipt{}, client.NewProblem(client.CodeNotFound, "")
}

func TestAfterARestoreOnlyWhatTheLedgerHasIsCalledPaid(t *testing.T) {
	m := newMember(t)
	paid := m.offer("5").types("1").sees("^END Paid")
	entry := *m.Charter.Region(m.own.Region)
	entry.Generation++
	m.Charter = must(m.Charter.Preview(m.Charter.Next(charter.Amendment{Region: &entry, Fence: 7})))(t)
	m.dial("2580").sees("Last: Paid 5.00")

	connect := m.Connect
	m.Connect = func(region charter.RegionID, secret *charter.Secret) ussd.Ledger {
		return forgetful{connect(region, secret)}
	}
	paid.repeat().sees("^END Ask the office")
	m.dial("2580").sees("Last: Ask the office")
	m.dial("2580", "3").sees("Ask the office")
	m.offer("5").sees("^CON You MAY HAVE PAID 5.00")
}

func TestAGatewayThatHasNotHeardOfARestoreDoesNotCallAForgottenPaymentPaid(t *testing.T) {
	m := newMember(t)
	m.offer("5").types("1").sees("^END Paid")
	defer m.through(func(l ussd.Ledger) ussd.Ledger { return forgetful{l} })()
	m.dial("2580").sees("Last: Ask the office")
	m.offer("5").sees("^CON You MAY HAVE PAID 5.00")
}

func TestASaleWhoseIDACorrectionHasUsedIsNotCalledUnpaid(t *testing.T) {
	m := newMember(t)
	m.submit = func(*order.Signed) (client.Receipt, error) {
		problem := client.NewProblem(client.CodeBeforeRestore, "")
		problem.Corrected = true
		return client.Receipt{}, problem
	}
	m.offer("5").types("1").sees("^END Ask the office")
}

func TestAPaymentThatWaitsForReconciliationBarsNoOther(t *testing.T) {
	m := newMember(t)
	m.submit = func(*order.Signed) (client.Receipt, error) { return client.Receipt{}, errSilence }
	m.offer("5").types("1").sees("^END Not confirmed yet")
	m.submit = func(*order.Signed) (client.Receipt, error) {
		return client.Receipt{}, client.NewProblem(client.CodeUnreconciled, "")
	}
	m.dial("2580").sees("Last: Ask the office")
	m.submit = nil
	m.offer("6").types("1").sees("^END Paid 6.00")
}
