package adversary

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// live takes one step of honest life.
func (w *world) live() {
	w.Now += 1000
	here := pick(w.dice, w.regions[0], w.region(robbed), pick(w.dice, w.regions...))
	there := pick(w.dice, w.regions[0], w.region(robbed), pick(w.dice, w.regions...))
	switch roll := w.IntN(100); {
	case roll < 60:
		w.trade(here, there)
	case roll < 80 && here != there:
		w.log("a boat from r%d to r%d", here.ID, there.ID)
		w.unload(w.load(here, there))
	case roll < 87 && here != there:
		w.log("a slow boat leaves r%d for r%d", here.ID, there.ID)
		w.atSea = append(w.atSea, w.load(here, there))
	case roll < 93 && len(w.atSea) > 0:
		w.log("a slow boat comes in")
		w.unload(pick(w.dice, w.atSea...)) // It may come in again.
	case roll < 96:
		here.open(w.Founding, here.Books)
	case here.Fence().Up, w.forging && here.ID == robbed && !w.rotatesMeanwhile:
	case roll < 97 && w.restarts:
		w.amend(w.NewGeneration(here.ID))
	default:
		w.amend(pick(w.dice, w.Rotate, w.replaceNode, w.replaceNode)(here.ID))
	}
}

// trade gives one order of a member's or a treasurer's, at home or at a purse. It may well be refused.
func (w *world) trade(here, there *region) {
	owner := charter.Address{Region: here.ID, Account: charter.AccountID(w.IntN(membersEach + 1))}
	account := owner.Account
	if purse, found := there.View.Visitor(owner); found && purse != charter.Treasury && w.chance(0.25) {
		account = purse
		here = there
	}
	body := w.errand(here, there, account)
	o := here.Sign(account, order.Close{}).Order
	o.Body = here.Dated(account, body)
	w.takeToATill(&o)
	if signed, err := o.Sign(w.keyOf(owner)); err == nil {
		receipt, _, err := w.submit(here, signed)
		w.log("honest, at r%d from account %d: %s: %v %v", here.ID, account, brief(body), receipt.Refusal.Code(), err)
	}
}

// firstWithTills is above the seeds that catch the planted bugs, which must tell the stories that they always did.
const firstWithTills = 1000

// takeToATill makes most payments those of one sale, which differs only by its payer and the till's region.
func (w *world) takeToATill(o *order.Order) {
	pay, pays := o.Body.(order.Pay)
	if !w.tills || !pays || w.chance(0.2) {
		return
	}
	pay.To.Account = 1
	pay.Amount = 1
	o.Body = pay
	o.ID = order.ID{'s', 'a', 'l', 'e', 11: 1}
	binary.BigEndian.PutUint32(o.ID[12:], w.Uint32())
}

// errand returns an order that an account might well give.
func (w *world) errand(here, there *region, account charter.AccountID) order.Body {
	amount := 1 + charter.Amount(w.IntN(20))
	pay := order.Pay{To: charter.Address{Region: there.ID, Account: pick[charter.AccountID](w.dice, 0, 1, 2, 3, 999_999)}, Amount: amount}
	device := w.Secret("device", w.IntN(4)).Key()
	return pick[order.Body](w.dice, pay, pay,
		order.PayMany{Shares: []order.Share{{To: 1, Amount: amount}, {To: 2, Amount: 1}}},
		order.Refund{Posting: uint64(len(here.Books.Postings(account))), Amount: 1},
		order.Cancel{Destination: there.ID, Index: here.Size(here.Stream(there.ID, certificate.Exports)) - 1},
		order.LoadPurse{Region: there.ID, Amount: amount}, order.LoadPurse{Region: there.ID, Amount: amount},
		order.Standing{Region: there.ID, Cap: 60, Low: amount, High: 20}, order.Standing{Region: there.ID, Cap: 60, Low: amount, High: 20},
		order.SendHome{Region: there.ID}, order.EndStanding{Region: there.ID},
		order.AddKey{Key: device}, order.RevokeKey{Key: device})
}

// replaceNode replaces the last of five, so a thief's three keys serve in the new epoch too.
func (w *world) replaceNode(id charter.RegionID) []byte {
	entry := *w.Charter.Region(id)
	last := len(entry.Nodes) - 1
	successor := entry.Nodes[last].ID + 1
	w.Regions[id].Nodes[successor] = w.NodeKeys("successor", id, successor)
	entry.Nodes = append(slices.Clone(entry.Nodes[:last]), w.Regions[id].Nodes[successor].Public(successor))
	return w.Amend(entry)
}

// amend gives a new amendment to one region, with any earlier ones that it lacks.
func (w *world) amend(amendment []byte) {
	w.amendments = append(w.amendments, amendment)
	first := pick(w.dice, w.regions...)
	entry := w.Charter.Region(must(charter.ReadAmendment(amendment)).Region.ID)
	w.log("r%d hears that r%d is in epoch %d and generation %d", first.ID, entry.ID, entry.Epoch, entry.Generation)
	w.catchUp(first)
}

// announce gives it to all.
func (w *world) announce(amendment []byte) {
	w.amendments = append(w.amendments, amendment)
	for _, r := range w.regions {
		w.catchUp(r)
	}
}

func (w *world) catchUp(r *region) {
	for _, amendment := range w.amendments[r.Charter().Number:] {
		must(0, w.take(r, amendment))
	}
}

// A boat has all that one region had for another when it left.
type boat struct {
	from, to *region
	notices  []ledger.Notice
	slices   [][]byte
}

func (w *world) load(from, to *region) boat {
	from.Notices()
	return boat{from, to, slices.Collect(from.View.Notices()), from.Load(to.Region, kinds[:]...)}
}

// unload demands that true cargo be taken, however many keys have changed since it was
// signed. Only a statement by keys that are now void may be turned away. A slice under retired
// keys may wait, but only until the region holds a statement by those in force.
func (w *world) unload(b boat) {
	for _, notice := range b.notices {
		if b.to.View.Holds(notice) {
			continue
		}
		err := w.take(b.to, notice.Raw)
		suspect := w.forging && (notice.Region == robbed || b.to.ID == robbed)
		if err != nil && !suspect && !errors.Is(err, certificate.ErrVoidKeys) {
			fail("r%d turns away a true notice of r%d: %v", b.to.ID, notice.Region, err)
		}
	}
	way := [2]charter.RegionID{b.from.ID, b.to.ID}
	waiting := w.onTheQuay[way]
	delete(w.onTheQuay, way)
	for _, raw := range slices.Concat(waiting, b.slices) {
		err := w.take(b.to, raw)
		if errors.Is(err, ledger.ErrAwaitsStatement) && !b.to.hasHeardNewKeysOf(b.from) {
			w.onTheQuay[way] = append(w.onTheQuay[way], raw)
			continue
		}
		if errors.Is(err, ledger.ErrNotVouched) && b.to.holdsAFullStatementOf(b.from) {
			continue // Its source sends it again under the new keys.
		}
		if errors.Is(err, ledger.ErrFenced) && b.to.Fence().Up {
			continue // Its source sends it until it is acknowledged.
		}
		suspect := w.forging && (b.from.ID == robbed || b.to.ID == robbed)
		if err != nil && !suspect {
			fail("r%d turns away a true slice from r%d: %v", b.to.ID, b.from.ID, err)
		}
	}
}

func (r *region) hasHeardNewKeysOf(source *region) bool {
	for statement := range r.View.NoticesOf(ledger.Statement, source.ID) {
		return statement.Epoch == r.Charter().Region(source.ID).Epoch
	}
	return false
}

// settle sails between all regions until nothing more is written.
func (w *world) settle() {
	const mostRounds = 50
	for range mostRounds {
		before := w.written()
		for _, from := range w.regions {
			for _, to := range w.regions {
				if from != to {
					w.unload(w.load(from, to))
				}
			}
		}
		if w.written() == before {
			return
		}
	}
	fail("the regions never fall quiet")
}

// holdsAFullStatementOf reports whether a source had no room to vouch for one more record of each stream.
func (r *region) holdsAFullStatementOf(source *region) bool {
	var room int
	for held := range r.View.NoticesOf(ledger.Statement, source.ID) {
		for _, pair := range must(certificate.ReopenNotice(held.Raw)).(*certificate.Statement).Pairs {
			for _, vouched := range pair.Vouched {
				room += len(vouched.Roots) + 1
			}
		}
	}
	return room > certificate.MostVouched
}
