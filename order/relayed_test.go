package order_test

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"reflect"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

var update = flag.Bool("update", false, "rewrite testdata/vectors.json; a change there is a change of format")

var sale = order.Pay{To: charter.Address{Region: 1, Account: 9}, Amount: 1240, Memo: "herring #0badcafe"}

// relayed signs the sale for a till, after any changes.
func relayed(t testing.TB, changes ...func(*order.Order)) *order.Signed {
	t.Helper()
	unsigned := ordering(sale)
	unsigned.Relayed = true
	for _, change := range changes {
		change(&unsigned)
	}
	signed, err := unsigned.Sign(alice)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestAPaymentIsOneOrderWhoeverSendsIt(t *testing.T) {
	dearer := sale
	dearer.Amount++
	if !relayed(t).Same(sign(t, sale, alice)) || !sign(t, sale, alice).Same(relayed(t)) || relayed(t).Same(sign(t, dearer, alice)) {
		t.Error("Same does not look past the mark, and only that")
	}
	if sign(t, order.SendHome{Region: 2}, alice).Same(sign(t, order.EndStanding{Region: 2}, alice)) {
		t.Error("orders of two kinds are the same")
	}
}

func TestATillCannotTakeTheMarkOffAnOrder(t *testing.T) {
	unmarked, err := ordering(sale).With(relayed(t).Signers...)
	if err != nil || unmarked.Verify() == nil {
		t.Errorf("the signature fits an order that is not relayed (%v)", err)
	}
}

func TestOnlyAPaymentThatExpiresCanBeRelayed(t *testing.T) {
	for _, unsigned := range []order.Order{
		{Relayed: true, Body: sale},
		{Relayed: true, NotAfter: 1, Body: order.SendHome{Region: 2}},
	} {
		if _, err := unsigned.Sign(alice); !errors.Is(err, order.ErrMalformed) {
			t.Errorf("%+v: %v", unsigned, err)
		}
	}
}

var correctionOfLevel4 = order.Reconcile{Exports: []order.ExportCorrection{{Remedy: order.ChargePayer, Peer: 2, Amount: 5, IDHash: order.ID{3}.Hash(), Made: 1_800_000_000_000}}}

func TestACorrectionWithAnIDsHashNeedsLevel4(t *testing.T) {
	parsed, err := order.Parse(sign(t, correctionOfLevel4, alice).Bytes())
	if err != nil || parsed.Level() != charter.Level4 || !reflect.DeepEqual(parsed.Body, correctionOfLevel4) {
		t.Errorf("it is read as %+v (%v)", parsed, err)
	}
}

// A vector is a signed order, and whether any implementation must take it.
type vector struct {
	Name  string `json:"name"`
	Valid bool   `json:"valid"`
	Bytes string `json:"bytes"`
}

func vectors(t *testing.T) (all []vector) {
	for _, body := range bodies {
		all = append(all, vector{Name: body.Kind().String(), Valid: true, Bytes: hex.EncodeToString(sign(t, body, alice).Bytes())})
	}
	genuine := relayed(t)
	restored := relayed(t, func(o *order.Order) { o.Generation = 2 })
	unmarked, _ := ordering(sale).With(genuine.Signers...)
	undated := genuine.Order
	undated.NotAfter = 0
	content := undated.Content()
	key := alice.Key()
	signature := alice.Sign(content)
	endless := append(append(append(append([]byte{byte(len(content))}, content...), 1), key[:]...), signature[:]...)
	return append(all,
		vector{Name: "a relayed payment", Valid: true, Bytes: hex.EncodeToString(genuine.Bytes())},
		vector{Name: "a relayed payment in generation 2", Valid: true, Bytes: hex.EncodeToString(restored.Bytes())},
		vector{Name: "a relayed payment with its mark taken off", Bytes: hex.EncodeToString(unmarked.Bytes())},
		vector{Name: "a relayed payment with no deadline", Bytes: hex.EncodeToString(endless)},
		vector{Name: "a dated refund", Valid: true, Bytes: hex.EncodeToString(sign(t, order.Refund{Posting: 1, Amount: 2, Memo: "stale", Received: 3}, alice).Bytes())},
		vector{Name: "a correction of level 4", Valid: true, Bytes: hex.EncodeToString(sign(t, correctionOfLevel4, alice).Bytes())},
	)
}

func TestTheFormatOfOrdersHasNotChanged(t *testing.T) {
	made, _ := json.MarshalIndent(vectors(t), "", "  ")
	if *update {
		if err := os.WriteFile("testdata/vectors.json", made, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if kept, err := os.ReadFile("testdata/vectors.json"); err != nil || string(kept) != string(made) {
		t.Errorf("this version writes other bytes than testdata/vectors.json holds (%v)", err)
	}
	taken := func(signed *order.Signed, err error) bool { return err == nil && signed.Verify() == nil }
	for _, v := range vectors(t) {
		raw, _ := hex.DecodeString(v.Bytes)
		if taken(order.Parse(raw)) != v.Valid {
			t.Errorf("%s is misjudged", v.Name)
		}
	}
}
