package ledger_test

import (
	"math"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// adaHasAnAllowance keeps her purse on Holm at 20, and returns the number of its terms.
func (f thief) adaHasAnAllowance() (number uint64) {
	number = f.skerry.Size(f.skerry.Stream(2, control))
	f.accepted(f.ada.Order(order.Standing{Region: 2, Cap: 100, Low: 20, High: 20}))
	f.Settle()
	f.has(f.ada.In(f.holm), 20)
	return number
}

func TestAnAllowanceThatAThiefEndedResumesAfterTheCure(t *testing.T) {
	f := rob(t)
	f.tellHolm(certificate.Standing{Account: f.ada.Account, Ended: true, Number: f.adaHasAnAllowance()})
	f.cure()
	f.Settle()
	f.accepted(f.ada.In(f.holm).Pay(f.cai, 5))
	f.Settle()
	f.has(f.ada.In(f.holm), 20)
}

func TestAnAllowanceThatItsHolderEndedStaysEndedThroughTheCure(t *testing.T) {
	for name, forge := range map[string]func(thief){
		"alone":               func(thief) {},
		"under thief's terms": func(f thief) { f.tellHolm(certificate.Standing{Account: f.ada.Account, Number: 77}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := rob(t)
			f.adaHasAnAllowance()
			forge(f)
			f.accepted(f.ada.In(f.holm).Order(order.SendHome{Region: 2}))
			f.Settle()
			f.cure()
			f.Settle()
			f.has(f.ada.In(f.holm), 0)
			f.adaHasAnAllowance()
		})
	}
}

func TestAnAllowanceThatAThiefMadeUpEndsWithTheCure(t *testing.T) {
	f := rob(t)
	f.tellHolm(certificate.Standing{Account: charter.Treasury, Low: 1000, High: 1000})
	f.tellHolm(certificate.TopUpDecline{Account: charter.Treasury})
	f.cure()
	f.Settle()
	asked := f.holm.Size(f.holm.Stream(1, control))
	f.refused(f.holm.Treasury().Pay(f.cai, 1), ledger.InsufficientFunds)
	if f.holm.Size(f.holm.Stream(1, control)) != asked {
		t.Error("the treasury asks for a top-up on the thief's terms")
	}
	if held := f.holm.View.Allowances(charter.Treasury); !held[0].Ended {
		t.Errorf("the treasury is shown %+v", held)
	}
}

func TestAThiefCannotUseUpTheNumberOfARecall(t *testing.T) {
	f := rob(t)
	f.accepted(f.ada.Order(order.LoadPurse{Region: 2, Amount: 20}))
	f.Settle()
	f.tellHolm(certificate.Recall{Home: f.ada.Account, Anchor: f.ada.Anchor(f.holm), Stamp: math.MaxUint64})
	f.accepted(f.holm.Member("dee", 7).Pay(f.ada.In(f.holm), 7))
	f.accepted(f.ada.Order(order.SendHome{Region: 2}))
	f.cure()
	f.holm.MarkReconciled()
	f.Settle()
	f.has(f.ada, 107)
}

func TestAThiefsKeyGivesNoOrderAtAPurseInDoubt(t *testing.T) {
	f := rob(t)
	f.accepted(f.ada.Order(order.LoadPurse{Region: 2, Amount: 20}))
	f.Settle()
	f.tellHolm(certificatetest.FoundingChange(1, certificate.VisitorChange{Home: f.ada.Account, Keys: []charter.Key{f.ada.Secret.Key(), f.secret.Key()}}))
	f.cure()
	purse := f.hisPurse()
	revoke := order.RevokeKey{Key: f.ada.Secret.Key()}
	if f.holm.View.Protects(f.Now, &order.Order{Account: purse.Account, Body: revoke}) {
		t.Error("a revocation that will be refused is let past the budget")
	}
	f.inDoubt(purse, revoke)
	f.inDoubt(purse, order.SendHome{Region: 2})
	f.Settle()
	f.accepted(f.ada.In(f.holm).Pay(f.cai, 20))
}

func TestAnAllowanceTakesOverAPurseThatAThiefOpened(t *testing.T) {
	f := rob(t)
	load := certificatetest.FoundingLoad(1, certificate.Export{Payer: f.ada.Account, Amount: 30, Purpose: certificate.Purse, Keys: []charter.Key{f.secret.Key()}})
	f.takes(f.holm, f.forge(exports, load.AppendLeaf(nil)), nil)
	f.cure()
	f.accepted(f.ada.Order(order.Standing{Region: 2, Cap: 100, Low: 20, High: 20}))
	f.Settle()
	f.accepted(f.ada.In(f.holm).Pay(f.cai, 1))
}

// A fenced region makes no new statement, so it would try for ever, and load no drive meanwhile.
func TestNodesAreNotAskedToSignAStatementOfRetiredKeys(t *testing.T) {
	f := rob(t)
	f.Settle()
	f.skerry.PutUpFence()
	f.skerry.NumberFence(1)
	f.cure()
	if statement, unsigned := f.skerry.View.Unsigned(); unsigned {
		t.Errorf("a statement of epoch %d waits for signatures", statement.Epoch)
	}
}

func TestADismissedRegistrarsInvitationsEnd(t *testing.T) {
	s := tell(t)
	leaving, staying := s.Regions[1].Registrars[0], s.Regions[1].Registrars[1]
	invite := func(name string, by ...*charter.Secret) ledger.Receipt {
		return s.skerry.Order(charter.Treasury, order.Invite{Invitation: s.Secret(name).Key()}, by...)
	}
	enrol := func(name string) ledger.Receipt {
		invitation := s.Secret(name)
		o := s.skerry.Sign(charter.Treasury, order.Enrol{Key: invitation.Key()}).Order
		o.ID = order.EnrolID(invitation.Key())
		signed, _ := o.Sign(invitation)
		receipt, _, _ := s.skerry.Submit(signed)
		return receipt
	}
	s.accepted(invite("planted", leaving))
	s.accepted(invite("shared", leaving, staying))

	entry := *s.Charter.Region(1)
	entry.Registrars = []charter.Key{s.Secret("successor").Key(), staying.Key()}
	s.takes(s.skerry, s.Amend(entry), nil)
	s.skerry.Restart(s.skerry.Books)
	s.refused(enrol("planted"), ledger.InvitationEnded)
	s.accepted(enrol("shared"))
}

// Each purse has a budget of its own, and a thief may have made up 100,000.
func TestAPurseThatAThiefMadeUpWritesNothingAfterTheCure(t *testing.T) {
	f := rob(t)
	f.tellHolm(certificatetest.FoundingChange(1, certificate.VisitorChange{Home: 77, Keys: []charter.Key{f.secret.Key()}}))
	madeUp := ledgertest.Member{Region: f.skerry, Account: 77}.In(f.holm)
	f.cure()
	f.Settle()
	before := f.holm.Books.Digest()
	f.holm.Submit(f.holm.Sign(madeUp.Account, order.Pay{To: f.cai.Address(), Amount: 1}, f.secret))
	if f.holm.Books.Digest() != before {
		t.Error("the thief's order was written to the books")
	}
}
