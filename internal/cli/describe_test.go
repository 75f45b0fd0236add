package cli

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/order"
)

func TestNoSignedFieldOfACharterCanChangeUnseen(t *testing.T) {
	founding := chartertest.New("shown", 2).Charter
	checkEveryFieldIsShown(t, founding, founding.Draft, func() string { return signing.DescribeCharter(founding) })
}

func TestNoSignedFieldOfAnAmendmentCanChangeUnseen(t *testing.T) {
	held := chartertest.New("shown", 2).Charter
	drafter := chartertest.New("shown", 2)
	for name, region := range map[string]charter.Region{"that changes nothing": drafter.Charter.Regions[0], "that adds a region": drafter.NewRegion(3)} {
		t.Run(name, func(t *testing.T) {
			amendment := held.Next(charter.Amendment{Region: &region, Trustees: &drafter.Charter.Trustees})
			signed := func() []byte { return amendment.Draft() }
			checkEveryFieldIsShown(t, &amendment, signed, func() string { return signing.DescribeAmendment(held, amendment) })
		})
	}
}

func TestNoSignedFieldOfADraftOrderCanChangeUnseen(t *testing.T) {
	s := newSession(&office.Office{Charter: chartertest.New("shown", 3).Charter}, nil)
	bodies := map[order.Kind]order.Body{
		order.KindRecover:   order.Recover{Account: 7},
		order.KindIssue:     order.Issue{Number: 1, Amount: 5},
		order.KindSetBudget: order.SetBudget{Account: 7, Times: 2},
		order.KindSetCap:    order.SetCap{Source: 2, Cap: 5},
		order.KindReinstate: order.Reinstate{Officer: charter.Key{1}, Number: 1},
		order.KindReconcile: order.Reconcile{
			Corrections: []order.Correction{{Account: 7, Amount: 5}},
			Exports:     []order.ExportCorrection{{Remedy: order.ChargePayer, Peer: 2, Amount: 5, Purpose: 5}},
			Adjustments: []order.Adjustment{{Kind: order.Settle, Account: 7, Other: charter.Address{Region: 1, Account: 8}, Amount: 5}},
			Reconciled:  []order.Pair{{Peer: 1}},
			Stops:       []order.Stop{{Peer: 2, Account: 7, Keys: []charter.Key{{1}}, Hashes: []charter.KeyHash{2}}},
		},
	}
	for number := range 256 {
		kind := order.Kind(number)
		if !signing.TakesSeveralSigners(kind) || strings.ContainsAny(kind.String(), "0123456789") {
			continue // A kind that does not exist goes by its number.
		} else if bodies[kind] == nil {
			t.Fatalf("this test has no order of kind %s", kind)
		}
		t.Run(kind.String(), func(t *testing.T) {
			draft := order.Order{Network: s.Charter.Network, Region: 1, NotAfter: 1_800_000_000_000, Body: bodies[kind]}
			// The digest changes with every field, and tells a signer nothing of any.
			words := func() string { return strings.ReplaceAll(s.describe.Draft(draft), draft.Digest().String(), "") }
			checkEveryFieldIsShown(t, &draft, draft.Content, words)
		})
	}
}

// checkEveryFieldIsShown changes each field of a document in turn. Whatever
// changes the bytes that are signed must change the words that are shown.
func checkEveryFieldIsShown(t *testing.T, document any, signed func() []byte, shown func() string) {
	signedBefore := string(signed())
	shownBefore := shown()
	changes := 0
	changeEach(reflect.ValueOf(document), "", func(field string) {
		if string(signed()) == signedBefore {
			return
		}
		changes++
		if shown() == shownBefore {
			t.Errorf("%s can change unseen", field)
		}
	})
	if changes == 0 {
		t.Error("no change reached the signed bytes")
	}
}

// changeEach makes the least change to each part of a value, calls try, and undoes it.
func changeEach(value reflect.Value, field string, try func(field string)) {
	with := func(changed reflect.Value) {
		before := reflect.New(value.Type()).Elem()
		before.Set(value)
		value.Set(changed.Convert(value.Type()))
		try(field)
		value.Set(before)
	}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && value.IsNil():
		with(reflect.New(value.Type().Elem()))
	case kind == reflect.Pointer:
		changeEach(value.Elem(), field, try)
	case kind == reflect.Interface:
		before := value.Elem()
		held := reflect.New(before.Type()).Elem()
		held.Set(before)
		changeEach(held, field, func(field string) { value.Set(held); try(field) })
		value.Set(before)
	case kind == reflect.Struct:
		for i := range value.NumField() {
			if part := value.Type().Field(i); part.IsExported() {
				changeEach(value.Field(i), field+"."+part.Name, try)
			}
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range value.Len() {
			changeEach(value.Index(i), fmt.Sprintf("%s[%d]", field, i), try)
		}
		if kind == reflect.Slice {
			with(reflect.Append(value, reflect.Zero(value.Type().Elem())))
			with(value.Slice(0, max(0, value.Len()-1)))
		}
	case kind == reflect.Map: // Its keys are regions' ids.
		key, entry := reflect.ValueOf(1).Convert(value.Type().Key()), reflect.New(value.Type().Elem()).Elem()
		changeEach(entry, field, func(string) {
			changed := reflect.MakeMap(value.Type())
			changed.SetMapIndex(key, entry)
			with(changed)
		})
	case kind == reflect.String:
		with(reflect.ValueOf(value.String() + "x"))
	case kind == reflect.Bool:
		with(reflect.ValueOf(!value.Bool()))
	case value.CanInt():
		with(reflect.ValueOf(value.Int() + 1))
	default:
		with(reflect.ValueOf(value.Uint() + 1))
	}
}

func TestOnlyADraftThatExpiresAndIsForSeveralSignersIsSigned(t *testing.T) {
	s := newSession(&office.Office{Charter: chartertest.New("drafts", 1).Charter}, nil)
	issue := order.Issue{Number: 1, Amount: 5}
	for want, draft := range map[string]order.Order{
		"never expires": {Body: issue},
		"never drafted": {Body: order.Pay{To: charter.Address{Region: 1}, Amount: 5}, NotAfter: 1},
	} {
		draft.Network = s.Charter.Network
		draft.Region = 1
		unsigned, err := draft.With()
		if err != nil {
			t.Fatal(err)
		}
		if _, err := s.drafts.ReadDraftOrder(office.EncodeOrder(unsigned)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestASavedOrderIsDescribedInMoneyAndNotInMinorUnits(t *testing.T) {
	s := newSession(&office.Office{Charter: chartertest.New("shown", 2).Charter}, nil)
	for _, body := range []order.Body{
		order.PayMany{Shares: []order.Share{{To: 2, Amount: 100_000}, {To: 3, Amount: 50_000}}},
		order.Refund{Posting: 4, Amount: 150_000},
		order.LoadPurse{Region: 2, Amount: 150_000},
		order.Standing{Region: 2, Cap: 150_000, Low: 1, High: 2},
	} {
		if text := s.describe.Order(order.Order{Region: 1, Account: 1, Body: body}); !strings.Contains(text, s.Money(150_000)) {
			t.Errorf("an order for %s is shown as %q", s.Money(150_000), text)
		}
	}
}
