package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// draftHandover returns a recovery of Ben's account, with the first registrar's signature.
func (n *limited) draftHandover(phone string) *order.Signed {
	return n.skerry.Sign(charter.Treasury, order.Recover{Account: n.ben.Account, Key: n.Secret(phone).Key()}, n.Regions[1].Registrars[0])
}

func (n *limited) noteHandover(draft *order.Signed, registrar int) {
	note := order.Note{Errand: order.Recovery, Account: n.ben.Account, Draft: draft.Bytes()}
	n.gets(n.skerry.Order(charter.Treasury, note, n.Regions[1].Registrars[registrar]), ledger.Accepted)
}

func (n *limited) countersign(draft *order.Signed) ledger.Receipt {
	signed, _ := draft.Order.Sign(n.Regions[1].Registrars...)
	receipt, _, err := n.skerry.Submit(signed)
	if err != nil {
		n.Fatal(err)
	}
	return receipt
}

func TestAFirstSignatureCountsUntilItsNoteIsReplaced(t *testing.T) {
	type note struct {
		phone     string
		registrar int
	}
	for name, c := range map[string]struct {
		notes []note
		want  ledger.Refusal
	}{
		"the last":                   {[]note{{"other", 0}, {"this", 0}}, ledger.Accepted},
		"replaced by her":            {[]note{{"this", 0}, {"other", 0}}, ledger.SignatureReplaced},
		"replaced by a colleague":    {[]note{{"this", 0}, {"other", 1}}, ledger.SignatureReplaced},
		"noted again by her":         {[]note{{"this", 0}, {"other", 0}, {"this", 0}}, ledger.Accepted},
		"noted again by a colleague": {[]note{{"this", 0}, {"other", 0}, {"this", 1}}, ledger.SignatureReplaced},
		"in a file":                  {[]note{{"other", 0}}, ledger.Accepted},
	} {
		t.Run(name, func(t *testing.T) {
			n := limitTreasury(t)
			drafts := map[string]*order.Signed{"this": n.draftHandover("this"), "other": n.draftHandover("other")}
			for _, note := range c.notes {
				n.noteHandover(drafts[note.phone], note.registrar)
			}
			n.skerry.Restart(n.skerry.Books)
			n.gets(n.countersign(drafts["this"]), c.want)
			n.isSound()
		})
	}
}

func TestOfAWithdrawalAndASecondSignatureOnlyTheFirstIsAccepted(t *testing.T) {
	n := limitTreasury(t)
	withdraw := func() ledger.Receipt {
		return n.skerry.Order(charter.Treasury, order.Withdrawal(n.ben.Account), n.Regions[1].Registrars[0])
	}
	withdrawn, signed := n.draftHandover("a thief's"), n.draftHandover("his own")
	n.noteHandover(withdrawn, 0)
	n.gets(withdraw(), ledger.Accepted)
	n.gets(n.countersign(withdrawn), ledger.SignatureReplaced)
	n.noteHandover(signed, 0)
	n.gets(n.countersign(signed), ledger.Accepted)
	n.gets(withdraw(), ledger.Superseded)
	n.isSound()
}

func TestTheDeepAuditFindsARecoveryByAReplacedSignature(t *testing.T) {
	n := limitTreasury(t)
	mistaken := n.draftHandover("a thief's")
	n.noteHandover(mistaken, 0)
	n.noteHandover(n.draftHandover("his own"), 0)
	digest := mistaken.Digest()
	n.forget(slices.Concat(digest[:], mistaken.Signers[0].Key[:]))
	n.gets(n.countersign(mistaken), ledger.Accepted)
	if !slices.Contains(codes(n.findings()), audit.ForbiddenOrder) {
		t.Errorf("the findings are %v", n.findings())
	}
}
