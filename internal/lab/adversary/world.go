package adversary

import (
	"math/rand/v2"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const (
	regionCount = 4
	membersEach = 3
	// robbed is the region whose checkpoint keys are stolen.
	robbed charter.RegionID = regionCount
)

var kinds = [...]certificate.Kind{certificate.Controls, certificate.Exports}

// A world is the honest side of a story.
type world struct {
	*ledgertest.Network
	*dice
	coverage *Coverage
	log      func(format string, args ...any)

	regions    []*region
	members    []charter.Address
	keys       map[charter.Address]*charter.Secret // of members, and of accounts taken back from a registrar
	secrets    int                                 // how many have been made
	atSea      []boat
	onTheQuay  map[[2]charter.RegionID][][]byte // slices that wait for a statement, by source and destination
	amendments [][]byte                         // all that the trustees have signed
	// forging is set from a theft of checkpoint keys until the cure is complete. Meanwhile
	// the robbed region's streams may be in any state.
	forging bool
	// restarts says whether the trustees ever begin a generation except as a cure. Once they
	// have, the corrections cannot always tell what was forged from what was forgotten.
	restarts bool
	// rotatesMeanwhile lets the robbed region change keys during the theft, which cuts it short.
	rotatesMeanwhile bool
	// burnt is the victim that has been restored in mid-attack, if any.
	burnt charter.RegionID
	// backup is what it was restored to, and so cannot have forgotten.
	backup ledger.View
	// tills makes many payments those of a few sales.
	tills bool
	// claims: see firstWithClaims.
	claims bool
	// suspensions: see firstWithSuspensions.
	suspensions bool
	// mandates: see firstWithMandates.
	mandates bool
	// payrolls has an insider pay runs too.
	payrolls bool
	// gateways is set if a thief may confine the keys that he has.
	gateways bool
	crossings
}

func newWorld(seed uint64, coverage *Coverage, log func(string, ...any)) *world {
	w := &world{
		Network: ledgertest.NewDrawing(regionCount, membersEach), dice: &dice{Rand: rand.New(rand.NewPCG(seed, 0))},
		coverage: coverage, log: log, keys: map[charter.Address]*charter.Secret{}, crossings: newCrossings(),
		onTheQuay: map[[2]charter.RegionID][][]byte{},
	}
	w.claims = seed >= firstWithClaims && seed < 2*firstWithClaims && seed%7 == 0
	w.mandates = seed >= firstWithMandates && seed < 2*firstWithMandates && seed%7 == 0
	w.suspensions = seed >= firstWithSuspensions && seed < 2*firstWithSuspensions && seed%7 == 0
	w.tills = seed >= firstWithTills && seed%2 == 0
	w.payrolls = seed >= firstWithTills && !w.tills
	w.gateways = w.payrolls && seed%10 == 5
	w.wild = pick(w.dice, 0.03, 0.1, 0.3)
	w.restarts = w.chance(0.5)
	w.rotatesMeanwhile = w.chance(0.4)
	w.zero = pick(w.dice, 0.05, 0.2, 0.4)
	w.long = pick(w.dice, 0, 0, 0.02, 0.1, 0.3)
	for _, opened := range w.Ledgers {
		r := &region{Region: opened}
		r.open(w.Founding, opened.Books)
		w.regions = append(w.regions, r)
		w.asTrustees(r, order.Issue{Number: 1, Amount: 50_000})
		for range membersEach {
			w.enlist(r)
		}
	}
	return w
}

func (w *world) region(id charter.RegionID) *region { return w.regions[id-1] }

func (w *world) newSecret() *charter.Secret {
	w.secrets++
	return w.Secret("made", w.secrets)
}

// burst returns how many like messages to send. Bursts end once the books are large,
// since books in memory slow down as they grow.
func (w *world) burst() int {
	const large = 8 << 20
	if w.written() > large {
		return 1
	}
	return max(1, w.length())
}

func (w *world) written() (bytes int) {
	for _, r := range w.regions {
		bytes += r.written
	}
	return bytes
}

// enlist opens and funds a member's account.
func (w *world) enlist(r *region) {
	secret := w.newSecret()
	opened := w.asRegistrars(r, order.Open{Members: []order.Member{{Key: secret.Key(), Name: "A member"}}})
	member := charter.Address{Region: r.ID, Account: charter.AccountID(opened.Number)}
	w.members = append(w.members, member)
	w.keys[member] = secret
	w.as(charter.Address{Region: r.ID}, order.Pay{To: member, Amount: 5000})
}

func (w *world) recover(member charter.Address) {
	w.keys[member] = w.newSecret()
	w.Now += 1000
	w.asRegistrars(w.region(member.Region), order.Recover{Account: member.Account, Key: w.keys[member].Key()})
}

// setCaps gives each region one of some caps on what it takes from the robbed one. Zero is none.
func (w *world) setCaps(limits ...charter.Amount) {
	w.Now += 1000
	for _, r := range w.regions[:robbed-1] {
		r.limit = pick(w.dice, limits...)
		r.inflow = 0
		before, _ := r.View.Peer(robbed)
		r.pendingAtCap = before.PendingValue
		w.asTrustees(r, order.SetCap{Source: robbed, Cap: r.limit})
	}
}

func (w *world) keyOf(owner charter.Address) *charter.Secret {
	if owner.Account == charter.Treasury {
		return w.Regions[owner.Region].Treasurer
	}
	return w.keys[owner]
}

// insist gives an honest order that has every reason to be accepted.
func (w *world) insist(r *region, account charter.AccountID, body order.Body, secrets ...*charter.Secret) ledger.Receipt {
	receipt, _, err := w.submit(r, r.Sign(account, body, secrets...))
	if err == nil && receipt.Refusal != ledger.Accepted {
		err = receipt.Refusal
	}
	if err != nil {
		fail("r%d turns down an honest %s from account %d: %v", r.ID, brief(body), account, err)
	}
	return receipt
}

func (w *world) as(owner charter.Address, body order.Body) ledger.Receipt {
	return w.insist(w.region(owner.Region), owner.Account, body, w.keyOf(owner))
}

func (w *world) asRegistrars(r *region, body order.Body) ledger.Receipt {
	return w.insist(r, charter.Treasury, r.View.Replacing(body), w.Regions[r.ID].Registrars...)
}

func (w *world) asTrustees(r *region, body order.Body) ledger.Receipt {
	return w.insist(r, charter.Treasury, r.View.Replacing(body), w.Trustees...)
}

// restore starts a region again from a backup, behind a fence.
func (w *world) restore(r *region, backup *ledgertest.Books) {
	w.log("r%d is restored from a backup", r.ID)
	r.open(w.Founding, backup)
	r.PutUpFence()
	r.NumberFence(w.Uint64())
	r.Flush()
	w.forgetCrossings(r.ID)
	w.atSea = slices.DeleteFunc(w.atSea, func(b boat) bool { return b.to == r })
}
