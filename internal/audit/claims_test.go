package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A newcomer has an account under a placeholder. Her Secret is her letter's.
type newcomer struct {
	ledgertest.Member
	d *disaster
}

func (d *disaster) newcomer(in *ledgertest.Region) newcomer {
	opened := in.AsRegistrars(order.Open{Members: []order.Member{{Key: order.MemberHash{1}.Placeholder(), Name: "fay"}}})
	return newcomer{ledgertest.Member{Region: in, Account: charter.AccountID(opened.Number), Secret: d.Secret("letter")}, d}
}

func (n newcomer) write(number uint32) ledger.Receipt {
	return n.Region.Treasury().Order(order.Letters{Letters: []order.Letter{{Account: n.Account, Number: number, Key: n.Secret.Key()}}})
}

func (n newcomer) claim(phone *charter.Secret) ledger.Receipt {
	claim := order.NewClaim(n.d.Charter.Network, n.Address(), phone.Key(), n.Secret)
	return n.Region.Order(charter.Treasury, claim, n.d.Regions[n.Region.ID].Registrars[0])
}

func (d *disaster) answers(receipt ledger.Receipt, want ledger.Refusal) {
	d.Helper()
	if receipt.Refusal != want {
		d.Fatalf("the answer is %s, want %s", receipt.Refusal.Code(), want.Code())
	}
}

func TestAClaimThatARestoreForgotTakesANewLetter(t *testing.T) {
	d := beforeDisaster(t)
	fay, phone := d.newcomer(d.skerry), d.Secret("phone")
	fay.write(1)
	backup := d.skerry.Books.Clone()
	d.answers(fay.claim(phone), ledger.Accepted)
	d.recover(d.skerry, backup)
	d.answers(fay.claim(d.Secret("whoever found the letter")), ledger.WrongLetter)
	fay.Secret = d.Secret("second letter")
	d.answers(fay.write(2), ledger.Accepted)
	d.answers(fay.claim(phone), ledger.Accepted)
	if found := d.deep(d.skerry); len(found) > 0 {
		t.Errorf("the deep audit finds %v", found)
	}
}

func TestAnAccountWhoseForgottenClaimantLoadedAPurseTakesTwoRegistrars(t *testing.T) {
	d := beforeDisaster(t)
	fay, phone := d.newcomer(d.skerry), d.Secret("phone")
	d.ada.Pay(fay.Member, 20)
	fay.write(1)
	backup := d.skerry.Books.Clone()
	fay.claim(phone)
	d.answers(d.skerry.Order(fay.Account, order.LoadPurse{Region: 2, Amount: 5}, phone), ledger.Accepted)
	d.Settle()
	d.recover(d.skerry, backup)
	d.answers(fay.write(2), ledger.Accepted)
	d.answers(fay.claim(d.Secret("new phone")), ledger.RecoverFirst)
	d.answers(d.skerry.AsRegistrars(order.Recover{Account: fay.Account, Key: d.Secret("new phone").Key()}), ledger.Accepted)
	d.Settle()
	if d.ends(80, 100, 100); fay.Balance() != 20 {
		t.Errorf("with her purse come home, she has %d", fay.Balance())
	}
}

func TestAnInvitationCannotTakeAMembersPlaceholder(t *testing.T) {
	d := beforeDisaster(t)
	d.newcomer(d.skerry)
	invitation := d.Secret("invitation")
	d.skerry.AsRegistrars(order.Invite{Invitation: invitation.Key(), Name: "fay"})
	d.answers(enrol(d.skerry, invitation, order.MemberHash{1}.Placeholder()), ledger.AlreadyMember)
}

func TestTheDeepAuditFindsAClaimByTheOfficerWhoPrintedItsLetter(t *testing.T) {
	d := beforeDisaster(t)
	fay, registrars := d.newcomer(d.skerry), d.Regions[1].Registrars
	d.skerry.Order(charter.Treasury, order.Letters{Letters: []order.Letter{{Account: fay.Account, Number: 1, Key: fay.Secret.Key()}}}, registrars[1])
	d.answers(fay.claim(d.Secret("phone")), ledger.Accepted)
	last := &d.skerry.Books.Events[len(d.skerry.Books.Events)-1]
	last.Order, _ = last.Order.Order.Sign(registrars[1])
	if found := codes(d.deep(d.skerry)); !slices.Contains(found, audit.ForbiddenOrder) {
		t.Errorf("it finds only %v", found)
	}
}
