package audit_test

import (
	"bytes"
	"iter"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// misled lets a region act for a while on a row for Ada that has one key in the place of another.
func (d *disaster) misled(real, planted charter.Key, story func()) {
	rowHas := func(old, new charter.Key) {
		const accounts = ledger.Table(3)
		for key, value := range d.skerry.Books.Clone().Scan(accounts, nil, nil) {
			d.skerry.Books.Put(accounts, key, bytes.ReplaceAll(value, old[:], new[:]))
		}
		d.skerry.Restart(d.skerry.Books)
	}
	rowHas(real, planted)
	story()
	rowHas(planted, real)
}

// unlisted are books in which no account is found to have a purse.
type unlisted struct{ *ledgertest.Books }

func (u unlisted) Scan(t ledger.Table, from, to []byte) iter.Seq2[[]byte, []byte] {
	const purses = ledger.Table(19)
	if t == purses {
		return func(func([]byte, []byte) bool) {}
	}
	return u.Books.Scan(t, from, to)
}

func TestAPurseThatWasToldOfAKeyWithoutTheRightIsFound(t *testing.T) {
	for name, loseRight := range map[string]func(d *disaster, key charter.Key){
		"one that may only read": func(d *disaster, key charter.Key) {
			d.ada.Order(order.AddKey{Key: key, ReadOnly: true})
		},
		"one that was revoked": func(d *disaster, key charter.Key) {
			d.ada.Order(order.AddKey{Key: key})
			d.ada.Order(order.RevokeKey{Key: key})
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			till := d.Secret("till")
			loseRight(d, till.Key())
			d.ada.Order(order.LoadPurse{Region: 2, Amount: 50})
			d.Settle()
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
			d.misled(d.ada.Secret.Key(), d.Secret("other").Key(), func() {
				d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
			})
			other := d.Secret("other").Key()
			key := till.Key()
			rewrite(d.skerry.Books, other[:], key[:])
			d.finds(d.skerry, audit.ForgedAccount)
		})
	}
}

func TestARevocationThatAPurseWasNeverToldOfIsFound(t *testing.T) {
	d := beforeDisaster(t)
	phone := d.Secret("phone")
	d.ada.Order(order.AddKey{Key: phone.Key()})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 50})
	d.through(d.skerry, unlisted{d.skerry.Books}, func() {
		d.ada.Order(order.RevokeKey{Key: phone.Key()})
		d.skerry.Flush()
	})
	d.Settle()
	d.holm.Order(d.ada.In(d.holm).Account, order.Pay{To: d.cai.Address(), Amount: 50}, phone)
	d.finds(d.skerry, audit.ForgedAccount)
}

func TestACreditOfAnExportThatWentBackAsStrandedIsFound(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.SetCap{Source: 1, Cap: 1})
	d.ada.Pay(d.cai, 50)
	d.Settle()
	d.holm.Unload([][]byte{d.NewGeneration(1)})
	d.Settle()

	// The correction keeps the region's sums right, and then gives way to a credit.
	d.holm.AsTrustees(order.Reconcile{Corrections: []order.Correction{{Account: d.cai.Account, Amount: 50}}})
	d.holm.Books.Events = d.holm.Books.Events[:len(d.holm.Books.Events)-1]
	line := lastOf(d.holm.Books, ledger.Corrected)
	line.Kind = ledger.Imported
	line.Counterparty = d.ada.Address()
	line.Order = order.ID{}
	d.finds(d.holm, audit.DecidedTwice)
}

func TestAnInvitationThatOutlivedItsRegistrarIsFound(t *testing.T) {
	d := beforeDisaster(t)
	invitation := d.Secret("invitation")
	d.skerry.AsRegistrars(order.Invite{Invitation: invitation.Key(), Name: "eve"})
	swapOrder(d.skerry, func(*order.Order) {}, d.Regions[1].Registrars[0])
	skerry := *d.Charter.Region(1)
	skerry.Registrars = slices.Clone(skerry.Registrars)
	skerry.Registrars[slices.Index(skerry.Registrars, d.Regions[1].Registrars[0].Key())] = d.Secret("successor").Key()
	d.skerry.Unload([][]byte{d.Amend(skerry)})
	enrol(d.skerry, invitation, d.Secret("eve").Key())
	d.finds(d.skerry, audit.ForbiddenOrder)
}
