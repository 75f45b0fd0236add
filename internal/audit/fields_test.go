package audit_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// everything is a story with each kind of order, and each kind of line.
func everything(t *testing.T) (d *disaster, secrets map[charter.Key]*charter.Secret) {
	d = beforeDisaster(t)
	do := func(receipt ledger.Receipt) ledger.Receipt {
		t.Helper()
		if receipt.Refusal != ledger.Accepted {
			t.Fatal(receipt.Refusal)
		}
		d.Now += 1000
		d.Settle()
		return receipt
	}
	last := func(m ledgertest.Member) uint64 { return uint64(len(m.Region.Books.Postings(m.Account))) }
	phone, invitation := d.Secret("phone"), d.Secret("invitation")

	robbed := d.skerry.Member("robbed", 0)
	backup := d.skerry.Books.Clone()
	do(d.ada.Pay(d.cai, 3))
	d.holm.Unload(d.restore(d.skerry, backup))
	do(d.skerry.AsTrustees(order.Reconcile{
		Fence: d.skerry.Fence().Number, Loss: -2, Reason: "fire",
		Corrections: []order.Correction{{Account: d.ben.Account, Amount: 2}}, Exports: d.plan(d.skerry).Corrections,
		Stops:      []order.Stop{{Peer: 2, Account: robbed.Account, Keys: []charter.Key{robbed.Secret.Key()}, Hashes: []charter.KeyHash{7}}},
		Reconciled: []order.Pair{{Peer: 2, Generation: 1}},
	}))
	do(d.skerry.AsTrustees(order.Reconcile{Booked: 1, Adjustments: []order.Adjustment{{
		Kind: order.Settle, Account: d.ada.Account, Other: d.cai.Address(), Case: charter.Case{Payment: charter.PaymentName{Source: 1}}, Amount: 1,
	}}}))

	do(d.ada.Order(order.Pay{To: d.ben.Address(), Amount: 9, Memo: "fish"}))
	do(d.ben.Order(order.Refund{Posting: last(d.ben), Amount: 2, Memo: "bones"}))
	do(d.ada.Order(order.PayMany{Shares: []order.Share{{To: d.ben.Account, Amount: 1, Memo: "wages"}}}))
	do(d.ada.Order(order.Pay{To: d.cai.Address(), Amount: 9, Memo: "wool", DeliverBy: d.Now + 5000}))
	do(d.cai.Order(order.Refund{Posting: last(d.cai), Amount: 2, Memo: "moths"}))
	do(d.ada.Order(order.PayRun{Run: "may", Rows: []order.RunRow{{To: d.ben.Address(), Amount: 1, Memo: "wages"}, {To: d.cai.Address(), Amount: 1}}}))
	do(d.ada.Order(order.Cancel{Destination: 2, Index: d.ada.Pay(d.cai, 4).Number}))
	d.ada.Pay(d.ben, 1000)
	do(d.ada.Order(rentTo(d.ben)))
	do(d.ben.Order(rentOf(d.Now, 1, d.ada)))
	do(d.ada.Order(order.EndMandate{Payee: d.ben.Account, Name: "rent"}))

	do(d.ada.Order(order.LoadPurse{Region: 2, Amount: 10}))
	do(d.ada.Order(order.SetLimit{Daily: 60}))
	do(d.skerry.AsRegistrars(order.GrantLimit{Account: d.ada.Account, Daily: 70}))
	do(d.skerry.AsRegistrars(order.FileCards{Cards: []order.Card{{Account: d.ada.Account, Number: "17", Phone: "555123"}}}))
	do(d.skerry.AsRegistrars(order.Note{Errand: order.Statement, Account: d.ada.Account, Text: "asked", Draft: []byte{1}}))
	do(d.skerry.Treasury().Order(order.Propose{Title: "wages", Orders: []byte{1}}))
	do(d.ada.Order(order.AddKey{Key: phone.Key(), Confined: true}))
	do(d.ben.Order(order.ConfineKey{Key: d.ben.Secret.Key()}))
	do(d.skerry.Order(d.ada.Account, order.Pay{To: d.ben.Address(), Amount: 1}, phone))
	do(d.ada.Order(order.RevokeKey{Key: phone.Key()}))
	do(d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true}))
	do(d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account}))
	do(d.ada.In(d.holm).Order(order.SendHome{Region: 2}))
	do(d.ada.Order(order.Standing{Region: 2, Cap: 8, Low: 4, High: 8}))
	do(d.ada.Order(order.EndStanding{Region: 2}))
	do(d.ada.Order(order.SendHome{Region: 2}))

	do(d.holm.AsRegistrars(order.Invite{Invitation: invitation.Key(), Name: "dee", Days: 1}))
	do(enrol(d.holm, invitation, d.Secret("dee").Key()))
	do(d.holm.AsRegistrars(order.Invite{Invitation: phone.Key(), Name: "nobody"}))
	do(d.holm.AsRegistrars(order.Withdraw{Invitation: phone.Key()}))
	do(d.holm.AsRegistrars(order.Recover{Account: d.cai.Account, Key: phone.Key()}))
	do(d.holm.AsRegistrars(order.SetBudget{Account: d.cai.Account, Times: 2}))
	do(d.holm.AsRegistrars(order.Close{Account: d.cai.Account}))
	do(d.holm.AsTrustees(order.SetCap{Source: 1, Cap: 500}))
	fay := d.newcomer(d.holm)
	do(fay.write(1))
	do(fay.claim(phone))
	suspend := order.Suspend{Officer: d.Regions[2].Treasurer.Key()}
	do(d.holm.Order(charter.Treasury, suspend, d.Regions[2].Registrars[0]))
	do(d.holm.Order(charter.Treasury, suspend, d.Regions[2].Registrars[1]))
	do(d.holm.AsTrustees(order.Reinstate{Officer: suspend.Officer, Number: 1}))

	secrets = map[charter.Key]*charter.Secret{}
	all := append([]*charter.Secret{d.ada.Secret, d.ben.Secret, d.cai.Secret, phone, invitation}, d.Trustees...)
	for _, region := range d.Regions {
		all = append(append(all, region.Registrars...), region.Treasurer)
	}
	for _, secret := range all {
		secrets[secret.Key()] = secret
	}
	return d, secrets
}

func enrol(region *ledgertest.Region, invitation *charter.Secret, key charter.Key) ledger.Receipt {
	o := region.Sign(charter.Treasury, order.Enrol{Key: key}).Order
	o.ID = order.EnrolID(invitation.Key())
	signed, _ := o.Sign(invitation)
	receipt, _, _ := region.Submit(signed)
	return receipt
}

// changeEach changes each field below a value in turn, visits, and puts it back.
func changeEach(v reflect.Value, path string, visit func(field string)) {
	was := reflect.New(v.Type()).Elem()
	was.Set(v)
	defer v.Set(was)
	switch {
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			changeEach(v.Field(i), path+"."+v.Type().Field(i).Name, visit)
		}
		return
	case v.Kind() == reflect.Interface:
		inner := reflect.New(v.Elem().Type()).Elem()
		inner.Set(v.Elem())
		changeEach(inner, path, func(field string) {
			v.Set(inner)
			visit(field)
		})
		return
	case v.Kind() == reflect.Slice:
		v.Set(reflect.AppendSlice(reflect.Zero(v.Type()), was))
		if v.Len() > 0 { // The story has each list in some order.
			changeEach(v.Index(0), path, visit)
		}
		return
	case v.Kind() == reflect.Array:
		v.Index(0).SetUint(v.Index(0).Uint() ^ 1)
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(v.String() + "!")
	case v.Type() == reflect.TypeFor[ledger.Refusal]():
		v.SetUint(1 - min(1, v.Uint()))
	case v.CanUint():
		v.SetUint(v.Uint() + 1)
	default:
		v.SetInt(v.Int() + 1)
	}
	visit(path)
}

// unjudged lists the changes that the audit may pass, under the reason why. An
// order that is changed here is signed again, so that a false signature is no help.
var unjudged = map[string][]string{
	"A proposal moves nothing, and no rule reads it. Its orders are judged when they are given.": {
		"propose.ID", "propose.Body.Title", "propose.Body.Orders", "propose receipt.Refusal",
	},
	"No rule reads a card, or the draft in a note, which is judged when it is given.": {
		"file_cards.ID", "file_cards.Body.Cards.Account", "file_cards.Body.Cards.Number", "file_cards.Body.Cards.Phone",
		"file_cards receipt.Refusal", "file_cards receipt.Time", "note.Body.Draft",
	},
	"Nothing signed says when a record from abroad arrived. Its time matters only against a deadline.": {
		"imported line.Time", "moved_in line.Time", "refund_received line.Time",
		"key_added line.Time", "key_revoked line.Time", "frozen line.Time", "thawed line.Time", "limit_set line.Time",
	},
	"An order with no line is dated by its receipt alone. That too matters only against a deadline.": {
		"refused receipt.Time", "cancel receipt.Time", "send_home receipt.Time", "standing receipt.Time", "end_standing receipt.Time",
		"open receipt.Time", "invite receipt.Time", "withdraw receipt.Time", "enrol receipt.Time", "set_cap receipt.Time",
		"set_budget receipt.Time", "propose receipt.Time", "letters receipt.Time", "confine_key receipt.Time",
	},
	"Nor does anything repeat its id, so any that is unused will do.": {
		"cancel.ID", "send_home.ID", "standing.ID", "end_standing.ID", "open.ID", "invite.ID", "withdraw.ID", "set_cap.ID", "set_budget.ID", "confine_key.ID",
		"letters.ID",
	},
	"The same goes for a mandate's giving and ending, which have no line.": {
		"give_mandate.ID", "end_mandate.ID", "end_mandate receipt.Time",
	},
	"And for a suspension and its end. A signer may know of more suspensions than a restored region does.": {
		"suspend.ID", "suspend receipt.Time", "suspend.Body.After", "reinstate.ID", "reinstate receipt.Time",
	},
	"These only take a right away. Had they been refused, all that followed would still be allowed.": {
		"end_standing receipt.Refusal", "send_home receipt.Refusal",
	},
	"The change allows more, or is as good a value, so all that followed is still allowed.": {
		"standing.Body.Cap", "standing.Body.High", "invite.Body.Days", "issue.Body.Number", "reconcile.Body.Exports.OpenedBefore",
		"reconcile.Body.Stops.OpenedBefore",
	},
	"The field has no effect here: on a local payment, on an invitation never used, or since only the peer reads it.": {
		"pay.Body.DeliverBy", "invite.Body.Name", "standing.Body.Low",
	},
	"A stop of an account's only key freezes it either way.": {
		"reconcile.Body.Stops.Frozen", "reconcile.Body.Stops.MustRecover", "reconcile.Body.Stops.Hashes",
	},
	"Only adjustments are held to the count of bookings, and an advance that is not needed is not made.": {
		"reconcile.Body.Booked", "adjust.Body.Adjustments.Advance",
	},
	"No line of an adjustment gives the reason, it replaces no order, and the region has no cap to state.": {
		"adjust.Body.Reason", "adjust.Body.Replaces", "reconcile.Body.StatesCaps",
	},
}

func TestChangingAnyFieldOfAnyLineReceiptOrOrderIsFound(t *testing.T) {
	t.Parallel()
	d, secrets := everything(t)
	kinds := map[string]bool{}
	missed := map[string]bool{}
	for _, region := range d.Ledgers {
		if found := d.deep(region); len(found) > 0 {
			t.Fatalf("the true books have findings: %v", found)
		}
		judge := func(field string) {
			// The statement's hash of the history would find any change, and so hide a rule that is missing.
			found := slices.DeleteFunc(codes(d.deep(region)), func(code audit.Code) bool { return code == audit.NotAsStated })
			// A forger would keep the sums right, so only a line's own sums may be left to them.
			if strings.Contains(field, " line.") && !strings.HasSuffix(field, ".Balance") && !strings.HasSuffix(field, ".Seq") {
				found = slices.DeleteFunc(found, func(code audit.Code) bool { return code == audit.Unbalanced })
			}
			if len(found) == 0 {
				missed[field] = true
			}
		}
		for i := range region.Books.Events {
			event := &region.Books.Events[i]
			if event.Order == nil {
				kinds[event.Posting.Kind.String()+" line"] = true
				changeEach(reflect.ValueOf(&event.Posting).Elem(), fmt.Sprint(event.Posting.Kind, " line"), judge)
				continue
			}
			signed := event.Order
			name := signed.Body.Kind().String()
			if event.Receipt.Refusal != ledger.Accepted {
				changeEach(reflect.ValueOf(&event.Receipt).Elem(), "refused receipt", judge)
				continue
			}
			kinds[name] = true
			if reconcile, is := signed.Body.(order.Reconcile); is && len(reconcile.Adjustments) > 0 {
				name = "adjust"
			}
			changeEach(reflect.ValueOf(&event.Receipt).Elem(), name+" receipt", judge)
			changed := signed.Order
			changeEach(reflect.ValueOf(&changed).Elem(), name, func(field string) {
				var err error
				event.Order, err = changed.With()
				if err != nil && (strings.HasSuffix(field, ".Relayed") || strings.HasSuffix(field, ".Era")) {
					return // Only an order with a deadline can have either, so no books can hold this.
				}
				if err != nil && strings.Contains(field, ".Seen") {
					return // Likewise only an order about a setting.
				}
				if string(changed.Content()) == string(signed.Content()) {
					return // Such an order does not have that field.
				}
				for _, key := range signed.Keys() {
					event.Order.Countersign(secrets[key])
				}
				judge(field)
			})
			event.Order = signed
		}
	}

	for kind := range 256 {
		if name := order.Kind(kind).String(); !strings.HasPrefix(name, "kind_") && !kinds[name] {
			t.Errorf("the story has no order of kind %s", name)
		}
		if name := ledger.PostingKind(kind).String(); name != "unknown" && !kinds[name+" line"] {
			t.Errorf("the story has no line of kind %s", name)
		}
	}
	for _, fields := range unjudged {
		for _, field := range fields {
			if !missed[field] {
				t.Errorf("%s is excused, and need not be", field)
			}
			delete(missed, field)
		}
	}
	if len(missed) > 0 {
		t.Errorf("the audit passes a change to each of %q", slices.Sorted(maps.Keys(missed)))
	}
}

func (d *disaster) deep(region *ledgertest.Region, signed ...*certificate.Statement) []audit.Finding {
	report, _ := audit.Deep(d.Context(), d.Founding, region.Books, signed...)
	return report.Findings
}
