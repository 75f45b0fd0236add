package scenario

import (
	"fmt"
	"os"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

const rent charter.Amount = 500

// A tenancy is one round's mandate. It says whether its rent must be paid in the end.
type tenancy func(t *trial, v *crowd.Visit, tenant crowd.Member, terms order.GiveMandate) (due bool)

// tenancies are what tenants do while their landlord collects. Each order is sent until it is decided, for the judge.
var tenancies = []tenancy{
	func(t *trial, v *crowd.Visit, tenant crowd.Member, terms order.GiveMandate) bool {
		v.Must(v.Sign(tenant, terms))
		return true
	},
	func(t *trial, v *crowd.Visit, tenant crowd.Member, terms order.GiveMandate) bool { // She ends it, and gives it again.
		v.Must(v.Sign(tenant, terms))
		t.wait(0, 1)
		v.Must(v.Sign(tenant, order.EndMandate{Payee: terms.Payee, Name: terms.Name}))
		v.Must(v.Sign(tenant, terms))
		return true
	},
	func(t *trial, v *crowd.Visit, tenant crowd.Member, terms order.GiveMandate) bool {
		v.Must(v.Sign(tenant, terms))
		v.Must(v.Sign(tenant, order.EndMandate{Payee: terms.Payee, Name: terms.Name}))
		return false
	},
	func(t *trial, v *crowd.Visit, tenant crowd.Member, terms order.GiveMandate) bool { // A thief gives it.
		thief := crowd.Member{Address: tenant.Address, Secret: charter.NewSecret()}
		v.Must(v.Sign(tenant, order.AddKey{Key: thief.Secret.Key()}))
		v.Must(v.Sign(thief, terms))
		v.Must(v.Sign(tenant, order.RevokeKey{Key: thief.Secret.Key()}))
		return false
	},
	func(t *trial, v *crowd.Visit, tenant crowd.Member, terms order.GiveMandate) bool {
		v.Must(v.Sign(tenant, terms))
		terms.Cap = rent - 1
		v.Must(v.Sign(tenant, terms))
		return false
	},
	func(*trial, *crowd.Visit, crowd.Member, order.GiveMandate) bool { return false },
}

// mandates has a landlord collect from two desks and by the API at once, while tenants change their minds and nodes fail.
func mandates(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	landlord, streets := v.Open(1, 0)[0], slices.Collect(slices.Chunk(v.Open(96, 100*rent), 4*len(tenancies)))
	limited, short := v.Open(1, 100*rent)[0], v.Open(1, 2*rent+1)[0]
	v.Must(v.Sign(limited, order.SetLimit{Daily: 2*rent + 1}))
	desks := []*rig.Desk{t.deskFor(landlord), t.deskFor(landlord)}
	t.trade(100)
	var round int
	t.repeatUnderFaults(r, 30*time.Second, 1, func(t *trial) {
		if round++; round > 30 { // An account keeps 32.
			return
		}
		terms := order.GiveMandate{Payee: landlord.Address.Account, Name: fmt.Sprint("rent ", round), Cap: rent, Every: order.Year}
		others := []crowd.Member{limited, short, v.Town.Suspects[round%len(v.Town.Suspects)]}
		t.collectRent(landlord, desks, terms, streets[round%len(streets)], others)
	})
	t.finish()
}

// collectRent plays one round. The others keep their mandates, but may be unable to pay.
func (t *trial) collectRent(landlord crowd.Member, desks []*rig.Desk, terms order.GiveMandate, tenants, others []crowd.Member) {
	r := t.regionOf(landlord)
	collect := order.Collect{Name: terms.Name, Period: terms.Every.At(charter.TimeOf(time.Now()))}
	file, rows := t.NewFile("rent"), "address,amount\n"
	due := make([]bool, len(tenants)+len(others))
	var errands []*record.Errand
	var lines []func(*trial)
	for i, tenant := range slices.Concat(tenants, others) {
		collect.Rows = append(collect.Rows, order.Charge{From: tenant.Address.Account, Amount: rent})
		rows += fmt.Sprintf("%s,%s\n", t.written(tenant), decimal(rent))
		errands = append(errands, t.newErrand(promise.Mandates, tenant, landlord, rent, collect.Memo()))
		lines = append(lines, func(t *trial) {
			if v := t.crowd.Visit(r); i < len(tenants) {
				due[i] = tenancies[i%len(tenancies)](t, v, tenant, terms)
			} else {
				v.Insist(v.Sign(tenant, terms))
			}
		})
	}
	rig.Must(os.WriteFile(file, []byte(rows), 0o600))
	args := []string{"collect", file, "--for", terms.Name, "--period", collect.Period.String(), "--yes", "--account", t.written(landlord)}
	byHand := func(t *trial) {
		for v := t.crowd.Visit(r); t.IntN(6) > 0; t.wait(0, 0.3) {
			v.Send(v.Sign(landlord, t.greedily(collect)))
		}
	}
	t.together(append(lines, byHand, byHand, func(t *trial) { t.cutShort(desks[0], args...) }, func(t *trial) { t.cutShort(desks[1], args...) })...)
	t.together(byHand, func(t *trial) { t.cutShort(desks[0], args...) }, func(*trial) { runToAnAnswer(desks[1], args...) })
	v := t.crowd.Visit(r)
	last := v.Insist(v.Sign(landlord, collect))
	for i, errand := range errands {
		if due[i] && last.Decided() {
			errand.Paid = []string{"her mandate stood, and she could pay, at the last collection"}
		}
	}
}

// greedily returns a collection in another order, and often for too much or for another period.
func (t *trial) greedily(collect order.Collect) order.Collect {
	collect.Rows = slices.Clone(collect.Rows)
	t.Shuffle(len(collect.Rows), func(a, b int) { collect.Rows[a], collect.Rows[b] = collect.Rows[b], collect.Rows[a] })
	switch t.IntN(6) {
	case 0:
		for i := range collect.Rows {
			collect.Rows[i].Amount++
		}
	case 1:
		collect.Period.Number += uint32(2*t.IntN(2)) - 1
	case 2:
		collect.Period = order.Day.At(charter.TimeOf(time.Now()))
	}
	return collect
}
