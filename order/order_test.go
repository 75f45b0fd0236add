package order_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

var (
	alice   = charter.SecretFromSeed([32]byte{1})
	bob     = charter.SecretFromSeed([32]byte{2})
	payment = order.Pay{To: charter.Address{Region: 2, Account: 9}, Amount: 1240, DeliverBy: 5, Memo: "herring"}
	bodies  = []order.Body{
		payment,
		order.Cancel{Destination: 2, Index: 3},
		order.PayMany{Shares: []order.Share{{To: 1, Amount: 2, Memo: "May"}, {To: 3, Amount: 4}}},
		order.Refund{Posting: 1, Amount: 2, Memo: "stale"},
		order.AddKey{Key: bob.Key(), ReadOnly: true},
		order.RevokeKey{Key: bob.Key()},
		order.LoadPurse{Region: 2, Amount: 3},
		order.SendHome{Region: 2},
		order.Standing{Region: 2, Cap: 9, Low: 3, High: 5},
		order.EndStanding{Region: 2},
		order.Open{Members: []order.Member{{Key: bob.Key(), Name: "The bakery"}}},
		order.Invite{Invitation: bob.Key(), Name: "The bakery", Days: 30},
		order.Withdraw{Invitation: bob.Key()},
		order.Enrol{Key: bob.Key()},
		order.Recover{Account: 4, Key: bob.Key()},
		order.Freeze{Account: 4, Frozen: true},
		order.Close{Account: 4},
		order.SetBudget{Account: 4, Times: 10},
		order.Issue{Number: 1, Amount: 2},
		order.SetCap{Source: 2, Cap: 3},
		order.Reconcile{Fence: 5, Loss: -7, Corrections: []order.Correction{{Account: 2, Amount: -3}}, Reason: "flood"},
		order.Reconcile{Stops: []order.Stop{{Peer: 2, Account: 7, Keys: []charter.Key{{1}}, Hashes: []charter.KeyHash{2}, Frozen: true}}},
		order.Reconcile{Exports: []order.ExportCorrection{{Remedy: order.ChargePayer, Peer: 2, Amount: 5, Purpose: 4, Ref: 6, RefMark: 7, Spent: 5}}},
		order.Reconcile{Exports: []order.ExportCorrection{{Remedy: order.VoidRefund, Peer: 2, Amount: 5, Purpose: 4, Ref: 6, RefMark: 7}}},
		order.SetLimit{Daily: 500},
		order.Propose{Title: "May", Orders: []byte{1, 2, 3}},
		order.GrantLimit{Account: 4, Daily: 900},
		order.FileCards{Cards: []order.Card{{Account: 4, Number: "M-17", Phone: "+44 7700 900123"}}},
		order.Note{Errand: order.Inheritance, Account: 4, Text: "Ona", Draft: []byte{1, 2}},
		order.PayRun{Run: "may", Follows: 2, Rows: []order.RunRow{{To: payment.To, Before: 3, Amount: 4, Memo: "wages"}}},
		order.ConfineKey{Key: alice.Key()},
		order.GiveMandate{Payee: 4, Name: "rent", Cap: 900, Every: order.Month},
		order.EndMandate{Payee: 4, Name: "rent"},
		order.Collect{Name: "rent", Period: order.Period{Every: order.Month, Number: 684}, Rows: []order.Charge{{From: 5, Amount: 800}}},
		order.Letters{Letters: []order.Letter{{Account: 4, Number: 2, Key: bob.Key()}}},
		order.NewClaim(charter.NetworkID{7}, charter.Address{Region: 1, Account: 4}, alice.Key(), bob),
		order.Suspend{Officer: bob.Key(), After: 1},
		order.Reinstate{Officer: bob.Key(), Number: 2},
	}
)

func ordering(body order.Body) order.Order {
	return order.Order{Network: charter.NetworkID{7}, Region: 1, Account: 42, ID: order.ID{3}, NotAfter: 99, Body: body}
}

func sign(t testing.TB, body order.Body, secrets ...*charter.Secret) *order.Signed {
	t.Helper()
	signed, err := ordering(body).Sign(secrets...)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestEveryKindOfOrderSurvivesTheWire(t *testing.T) {
	for _, body := range bodies {
		parsed, err := order.Parse(sign(t, body, alice, bob).Bytes())
		if err != nil || parsed.Verify() != nil || !reflect.DeepEqual(parsed.Order, ordering(body)) || len(parsed.Signers) != 2 {
			t.Errorf("%s: %+v, %v", body.Kind(), parsed, err)
		}
	}
}

func TestEveryFlippedBitIsCaughtAloneAndInABatch(t *testing.T) {
	genuine := sign(t, payment, alice)
	for bit := range 8 * len(genuine.Bytes()) {
		damaged := genuine.Bytes()
		damaged[bit/8] ^= 1 << (bit % 8)
		forged, err := order.Parse(damaged)
		if err != nil {
			continue
		}
		if forged.Verify() == nil {
			t.Fatalf("bit %d: verified", bit)
		}
		if got := order.VerifyAll([]*order.Signed{genuine, forged, genuine}); !slices.Equal(got, []error{nil, order.ErrSignature, nil}) {
			t.Fatalf("bit %d: a batch gives %v", bit, got)
		}
	}
}

// With the identity as key and commitment, and zero as scalar, the verification
// equation holds for every message.
func TestNeitherAWeakKeyNorNoKeyCanSign(t *testing.T) {
	weak, _ := ordering(payment).With(order.Signer{Key: charter.Key{1}, Signature: charter.Signature{1}})
	for _, signed := range []*order.Signed{weak, sign(t, payment)} {
		if signed.Verify() == nil || order.VerifyAll([]*order.Signed{sign(t, payment, alice), signed})[1] == nil {
			t.Errorf("verified with signers %v", signed.Signers)
		}
	}
}

func TestAnOrderIsItsContentWhoeverSigned(t *testing.T) {
	other := payment
	other.Amount++
	if !sign(t, payment, alice).Same(sign(t, payment, bob)) || sign(t, payment, alice).Same(sign(t, other, alice)) {
		t.Error("Same does not follow the content")
	}
}

func TestSenselessOrdersCannotBeSigned(t *testing.T) {
	for _, body := range []order.Body{
		nil,
		order.Pay{Amount: 0},
		order.Pay{Amount: -1},
		order.Pay{Amount: charter.MaxAmount + 1},
		order.Pay{Amount: 1, Memo: strings.Repeat("x", order.MaxMemoBytes+1)},
		order.Pay{Amount: 1, Memo: "two\nlines"},
		order.Pay{Amount: 1, Memo: "\xff"},
		order.Pay{Amount: 1, DeliverBy: -1},
		order.PayMany{},
		order.Open{Members: make([]order.Member, order.MaxList+1)},
		order.Standing{Cap: 9, Low: 5, High: 3},
	} {
		if _, err := ordering(body).Sign(alice); !errors.Is(err, order.ErrMalformed) {
			t.Errorf("%.80v: %v", body, err)
		}
	}
}

func TestOneBadOrderDoesNotSpoilItsBatch(t *testing.T) {
	batch := sign(t, payment, bob).Append(sign(t, payment, alice).Bytes())
	batch[1] = '?'
	_, rest, err := order.Next(batch)
	if second, _ := order.Parse(rest); err == nil || second == nil || second.Signers[0].Key != bob.Key() {
		t.Errorf("first: %v; second: %v", err, second)
	}
}

func FuzzAnOrderHasOneEncoding(f *testing.F) {
	for _, body := range bodies {
		f.Add(sign(f, body, alice).Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := order.Parse(data)
		if err != nil {
			return
		}
		if again, err := parsed.With(parsed.Signers...); err != nil || !bytes.Equal(again.Bytes(), data) {
			t.Errorf("%x is written differently: %v", data, err)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	orders := make([]*order.Signed, 256)
	for i := range orders {
		orders[i] = sign(b, payment, charter.NewSecret())
	}
	for _, size := range []int{1, 2, 4, 8, 16, 64, 128, 256} {
		b.Run(fmt.Sprint("batch=", size), func(b *testing.B) {
			for i := 0; i < b.N; i += size {
				order.VerifyAll(orders[:size])
			}
		})
	}
}
