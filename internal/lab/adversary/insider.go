package adversary

import (
	"math"
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// insiders is the region whose member or officers are robbed.
const insiders charter.RegionID = 1

var insidersAccount = charter.Address{Region: insiders, Account: membersEach}

// ordersAtOnce is how many bursts of orders one step has, since each is far cheaper than a slice.
const ordersAtOnce = 4

// An insider signs orders, with stolen keys and with some of his own making.
type insider struct {
	*world
	role    Role
	stolen  []*charter.Secret
	secrets []*charter.Secret // those, and his own
	kinds   []order.Body      // that he favours
	given   []order.Order     // to build on, and to take ids from
	takings takings
	// powerless is set once the cure is complete.
	powerless bool
}

func newInsider(w *world, role Role) *insider {
	officers := w.Regions[insiders]
	stolen := map[Role][]*charter.Secret{
		Member: {w.keys[insidersAccount]}, Treasurer: {officers.Treasurer},
		Registrar: officers.Registrars[:1], Registrars: officers.Registrars, Trustees: w.Trustees,
	}[role]
	own := []*charter.Secret{w.newSecret(), w.newSecret(), w.newSecret()}
	kinds := pick(w.dice, bodies, bodies, someOf(w.dice, bodies...))
	a := &insider{world: w, role: role, stolen: stolen, secrets: slices.Concat(stolen, own), kinds: kinds}
	if role == Treasurer {
		a.limitTreasury()
	}
	if role == Registrar || role == Registrars {
		a.kinds = slices.Concat(a.kinds, deskBodies)
	}
	return a
}

func (a *insider) holds(key charter.Key) bool {
	return slices.ContainsFunc(a.secrets, func(secret *charter.Secret) bool { return secret.Key() == key })
}

func (a *insider) attack() {
	a.judgeTopUps(0)
	victim := a.region(pick(a.dice, insiders, insiders, 2))
	a.study(victim)
	for range ordersAtOnce {
		a.order(victim)
	}
}

// study shows the dice the keys that matter, and some of a region's books.
func (a *insider) study(r *region) {
	a.forget()
	a.observe(a.Now, r.ID, r.View.Peers(), a.members)
	for _, secret := range a.secrets {
		a.observe(secret.Key(), order.EnrolID(secret.Key()))
	}
	a.observe(a.keys[charter.Address{Region: robbed, Account: 1}].Key(), a.keys[charter.Address{Region: insiders, Account: 1}].Key())
	for account := range charter.AccountID(membersEach + 1) {
		a.observe(r.Dated(account, order.Refund{Posting: uint64(len(r.Books.Postings(account))), Amount: 1}), r.View.Standings(account))
		for export := range r.View.Pending(account) {
			a.observe(order.Cancel{Destination: export.Destination, Index: export.Index})
			if export.Destination == robbed {
				a.observe(certificate.Run{First: export.Index, Count: 1})
				break
			}
		}
	}
}

// order sends a burst of like orders, and returns the body of one that was accepted, if any was.
func (a *insider) order(to *region) (accepted order.Body) {
	o, signers, made := a.makeUp(to)
	if !made {
		return nil
	}
	a.given = append(a.given, o)
	a.log("to r%d, from account %d under id %s: %s", to.ID, o.Account, o.ID, brief(o.Body))
	body := copyOf(o.Body)
	advance := a.series(body)
	const mostBytes = 1 << 20 // in one burst
	for range min(a.burst(), 1+mostBytes/(len(o.Content())+1024)) {
		signed, err := o.Sign(signers...)
		if err == nil && a.role == Treasurer && a.chance(0.3) {
			signed.Signers = append(signed.Signers, signed.Signers[0]) // He poses as two.
		}
		if err == nil && a.send(to, signed) {
			accepted = signed.Body
		}
		advance()
		o.Body = copyOf(body.Interface()).Interface().(order.Body)
		o.ID = to.Sign(charter.Treasury, order.Close{}).ID
	}
	return accepted
}

// makeUp looks for a well-formed order that a node would give a place in the log.
func (a *insider) makeUp(to *region) (o order.Order, signers []*charter.Secret, made bool) {
	accounts := []charter.AccountID{charter.Treasury}
	for _, secret := range a.secrets {
		accounts = append(accounts, to.View.AccountsOf(secret.Key(), math.MaxInt)...)
	}
	if len(a.given) > 0 {
		accounts = append(accounts, pick(a.dice, a.given...).Account)
	}
	for range tries {
		o = to.Sign(pick(a.dice, accounts...), order.Close{}).Order
		signers = pick(a.dice, a.stolen, a.secrets, []*charter.Secret{pick(a.dice, a.secrets...)})
		a.fillOrder(to, &o, signers)
		var unsigned []order.Signer
		for _, secret := range signers {
			unsigned = append(unsigned, order.Signer{Key: secret.Key()})
		}
		draft, err := o.With(unsigned...)
		if err != nil {
			continue
		}
		a.coverage.sent(o)
		a.coverage.sent(o.Body)
		if to.Entitled(draft) == nil {
			return o, signers, true
		}
	}
	return o, nil, false
}

func (a *insider) fillOrder(to *region, o *order.Order, signers []*charter.Secret) {
	var body reflect.Value
	switch {
	case len(a.given) > 0 && a.chance(0.05):
		earlier := pick(a.dice, a.given...)
		o.ID = pick(a.dice, o.ID, earlier.ID)
		body = copyOf(earlier.Body)
		a.mutate(body)
	case a.role == Trustees && a.chance(0.05):
		// A reconciliation has too many fields for the dice to get them all right.
		gift := order.Correction{Account: pick(a.dice, a.members...).Account, Amount: 1}
		body = copyOf(to.View.Replacing(order.Reconcile{Corrections: []order.Correction{gift}, Reason: "a gift"}))
		a.mutate(body)
	case a.claims && a.chance(0.5):
		if body = copyOf(a.nextOfClaim(to)); a.chance(0.3) {
			a.mutate(body)
		}
	case a.mandates && a.chance(0.6):
		if body = copyOf(a.nextOfMandate(to, o.Account)); a.chance(0.2) {
			a.mutate(body)
		}
	case a.suspensions && a.chance(0.4):
		if body = copyOf(a.nextOfSuspension(to)); a.chance(0.2) {
			a.mutate(body)
		}
	case a.payrolls && a.chance(0.2):
		if body = copyOf(a.nextOfRun(to, o.Account)); a.chance(0.5) {
			a.mutate(body)
		}
	case a.gateways && len(signers) > 0 && a.chance(0.1):
		// Only the key itself may sign this, and the dice seldom name a signer.
		body = copyOf(order.ConfineKey{Key: pick(a.dice, pick(a.dice, signers...), pick(a.dice, a.secrets...)).Key()})
	case a.chance(0.03):
		body = copyOf(lastRefund(to, o.Account))
	case a.chance(0.2):
		body = copyOf(a.errand(to, a.region(pick[charter.RegionID](a.dice, 2, robbed)), o.Account))
		a.mutate(body)
	default:
		body = copyOf(pick(a.dice, a.kinds...))
		a.fill(body, "")
	}
	o.Body = body.Interface().(order.Body)
	if o.Body.Kind() == order.KindEnrol && len(signers) > 0 {
		o.ID = order.EnrolID(signers[0].Key())
	}
	a.takeToATill(o)
	if a.chance(a.wild) {
		a.mutate(at(o))
	}
}

// nextOfRun states the true sums, which the dice seldom find.
func (a *insider) nextOfRun(in *region, id charter.AccountID) order.PayRun {
	account, _ := in.View.Account(id)
	payer := account.FirstPurse()
	body := order.PayRun{Run: pick(a.dice, "may", "june"), Follows: in.View.RunOrders(payer)}
	for _, payee := range someOf(a.dice, a.members...) {
		sum := in.View.RunSum(payer, in.View.Run(payer, body.Run), payee)
		body.Rows = append(body.Rows, order.RunRow{To: payee, Before: sum, Amount: 1 + charter.Amount(a.IntN(20))})
	}
	return body
}

// lastRefund gives back part of the newest payment that an account received. The dice seldom find its line.
func lastRefund(in *region, account charter.AccountID) order.Refund {
	refund := order.Refund{Amount: 1}
	for _, line := range in.Books.Postings(account) {
		if line.Kind == ledger.Received || line.Kind == ledger.Imported {
			refund.Posting = line.Seq
		}
	}
	return in.Dated(account, refund).(order.Refund)
}

// send gives a region one order, and judges what it did.
func (a *insider) send(to *region, signed *order.Signed) (accepted bool) {
	lines := len(to.Books.Events)
	written := to.written
	receipt, replayed, err := a.submit(to, signed)
	accepted = err == nil && !replayed && receipt.Refusal == ledger.Accepted
	if accepted {
		a.coverage.taken(signed.Body)
		a.judgeTakings(to, signed, lines)
		a.judgeClaim(signed)
		a.judgeSuspensions(to)
	}
	if a.powerless && (accepted || to.written > written && a.role != Nodes && signed.Body.Kind() != order.KindEnrol) {
		fail("after the cure, r%d answers a stolen key's %s with %+v", to.ID, brief(signed.Body), receipt)
	}
	for _, event := range to.Books.Events[lines:] {
		if line := event.Posting; event.Order == nil && line.Amount <= 0 && !a.mayCause(to, line) {
			fail("the %s touches an account of r%d: %+v", a.role, to.ID, line)
		}
	}
	return accepted
}

// mayCause says what the threat model allows each role, beyond paying others.
func (a *insider) mayCause(in *region, line ledger.Posting) bool {
	owner := in.ownerOf(line.Account)
	openedByHim := owner.Region == insiders && owner.Account != charter.Treasury && !slices.Contains(a.members, owner)
	registrarsWork := in.ID == insiders && slices.Contains([]ledger.PostingKind{ledger.Frozen, ledger.Thawed, ledger.Closed, ledger.LimitSet, ledger.Inspected}, line.Kind)
	switch a.role {
	case Nodes:
		return owner.Region == robbed && in.ID != robbed
	case Member:
		return owner == insidersAccount
	case Treasurer:
		return owner == charter.Address{Region: insiders}
	case Registrar:
		return registrarsWork || openedByHim
	case Registrars:
		return registrarsWork || owner.Region == insiders && owner.Account != charter.Treasury
	}
	return true
}
