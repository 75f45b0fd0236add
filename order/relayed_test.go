package order_test

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"reflect"
	"strings"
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

func TestACodeSurvivesAScannerThatTypesIt(t *testing.T) {
	signed := relayed(t)
	scanned, err := order.ParseCode(strings.ToLower(signed.Code()) + "\r\n")
	if err != nil || scanned.Verify() != nil || !reflect.DeepEqual(scanned.Order, signed.Order) {
		t.Errorf("%+v, %v", scanned, err)
	}
	if !order.IsCode(signed.Code()) || order.IsCode("islandline amendment v1\n") {
		t.Error("IsCode does not tell a code from another document")
	}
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

func TestAnOrderPaysASaleOnlyIfItMatchesExactly(t *testing.T) {
	if err := relayed(t).CheckPays(sale); err != nil {
		t.Error(err)
	}
	paying := func(to charter.Address, amount charter.Amount, memo string) func(*order.Order) {
		return func(o *order.Order) { o.Body = order.Pay{To: to, Amount: amount, Memo: memo} }
	}
	for name, change := range map[string]func(*order.Order){
		"another payee":        paying(charter.Address{Region: 1, Account: 8}, sale.Amount, sale.Memo),
		"its number elsewhere": paying(charter.Address{Region: 2, Account: 9}, sale.Amount, sale.Memo),
		"less":                 paying(sale.To, sale.Amount-1, sale.Memo),
		"another sale":         paying(sale.To, sale.Amount, "herring #0badcaff"),
		"from afar":            func(o *order.Order) { o.Region = 2 },
		"by the stall itself":  func(o *order.Order) { o.Account = sale.To.Account },
	} {
		if err := relayed(t, change).CheckPays(sale); !errors.Is(err, order.ErrOtherSale) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASaleIsKnownByItsReference(t *testing.T) {
	typed := relayed(t, func(o *order.Order) { o.Body = order.Pay{To: sale.To, Amount: sale.Amount, Memo: "#0badcafe"} })
	if err := typed.CheckPays(sale); err != nil {
		t.Errorf("a payment by the short code: %v", err)
	}
	next := sale
	for memo, want := range map[string]error{order.NewSaleMemo("herring"): order.ErrOtherSale, "herring": order.ErrNoReference} {
		next.Memo = memo
		if err := relayed(t).CheckPays(next); !errors.Is(err, want) {
			t.Errorf("%q: %v", memo, err)
		}
	}
}

// A vector is a signed order or a code, and whether any implementation must take it.
type vector struct {
	Name  string `json:"name"`
	Valid bool   `json:"valid"`
	Bytes string `json:"bytes,omitempty"`
	Code  string `json:"code,omitempty"`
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
		vector{Name: "a relayed payment", Valid: true, Bytes: hex.EncodeToString(genuine.Bytes()), Code: genuine.Code()},
		vector{Name: "a relayed payment in generation 2", Valid: true, Bytes: hex.EncodeToString(restored.Bytes()), Code: restored.Code()},
		vector{Name: "a relayed payment with its mark taken off", Bytes: hex.EncodeToString(unmarked.Bytes())},
		vector{Name: "a relayed payment with no deadline", Bytes: hex.EncodeToString(endless)},
		vector{Name: "a code of a payment that is not relayed", Code: sign(t, sale, alice).Code()},
		vector{Name: "a code that was cut short", Code: genuine.Code()[:200]},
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
		if v.Bytes != "" && taken(order.Parse(raw)) != v.Valid || v.Code != "" && taken(order.ParseCode(v.Code)) != v.Valid {
			t.Errorf("%s is misjudged", v.Name)
		}
	}
}
