package api_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/order"
)

// payAlone makes a region's one payment to another, and returns the statement that follows it.
func payAlone(t *testing.T, r *region) (statement []byte) {
	r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: bob}, Amount: 137})
	return must(r.operator.Statement(r.ctx))(t)
}

func showsTheLoneAmount(r *region, notices ...[]byte) bool {
	for _, notice := range notices {
		note, _ := certificate.OpenNotice(r.Network.Charter, notice)
		if statement, ok := note.(*certificate.Statement); ok && statement.Pair(2).Exported.Sum == 137 {
			return true
		}
	}
	return false
}

func TestAStrangerCannotLearnTheAmountOfALonePaymentToAnotherRegion(t *testing.T) {
	r := start(t)
	payAlone(t, r)
	for who, caller := range map[string]*client.Client{
		"a caller with no key": r.client, "a new key": r.client.As(charter.NewSecret()), "a member": r.client.As(r.Member(bob)),
	} {
		if held := must(caller.HeldNotices(r.ctx))(t); showsTheLoneAmount(r, held.Notices...) || !held.Withheld {
			t.Errorf("%s reads that 137 was paid to region 2, or is not told what is withheld", who)
		}
	}
	for who, key := range map[string]*charter.Secret{"a trustee": r.Network.Trustees[0], "another region's treasurer": r.Network.Regions[2].Treasurer} {
		if !showsTheLoneAmount(r, must(r.client.As(key).Notices(r.ctx))(t)...) {
			t.Errorf("%s gets no statement", who)
		}
	}
}

func TestWhoeverCarriesAStatementCannotReadALoneAmountInIt(t *testing.T) {
	if knownbug.StillFails(t, "a-drive-gives-away-a-lone-amount", `its bearer reads that 137 was paid`) {
		return
	}
	r := start(t)
	if showsTheLoneAmount(r, payAlone(t, r)) {
		t.Error("its bearer reads that 137 was paid to region 2")
	}
}
