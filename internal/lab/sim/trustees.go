package sim

import (
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// An edition is the charter after some number of amendments, and its trustees.
type edition struct {
	charter  *charter.Charter
	trustees []*charter.Secret
}

// amendCharter has the trustees sign the next amendment.
func (w *world) amendCharter(amendment charter.Amendment, successors []*charter.Secret) {
	signed := w.network.Sign(w.charter.Next(amendment).Draft())
	var err error
	w.charter, err = w.charter.Amend(signed)
	w.must(err, "amending")
	w.network.Trustees = successors
	w.amendments, w.editions = append(w.amendments, signed), append(w.editions, edition{w.charter, successors})
}

func (w *world) amendRegion(entry charter.Region) {
	w.amendCharter(charter.Amendment{Region: &entry}, w.network.Trustees)
}

// press hands every amendment so far to the region, until it has them. Only
// boats tell the others.
func (r *region) press() {
	r.amended = r.charter.Number
	r.handAmendments(r.amended)
}

// handAmendments presses the next amendment on the region. There is one such loop
// for each amendment, so a hundred may press the same one on a slow log.
func (r *region) handAmendments(upTo uint64) {
	if held := r.witness.Charter().Number; held < upTo {
		r.anyMember().offer(r.amendments[held], func() {})
		r.after(second/4, func() { r.handAmendments(upTo) })
	}
}

// edition is the newest that the region has heard of.
func (r *region) edition() edition { return r.editions[r.witness.Charter().Number] }

// decree gives an order of the trustees whom the region knows. It is turned away
// if news of their successors overtakes it.
func (r *region) decree(body order.Body) *errand {
	return r.give(charter.Treasury, body, r.edition().trustees[:2]...)
}

// changeTrustees retires one of the two who have been signing, or both. Those two
// then go on trying to issue money, and to take the charter back.
func (r *region) changeTrustees() {
	ousted, kept := r.network.Trustees[:2], r.network.Trustees[r.between(1, 2):]
	successors, named := slices.Clone(kept), charter.Trustees{Quorum: 2}
	for len(successors) < 3 {
		successors = append(successors, r.network.Secret("trustee", r.charter.Number, len(successors)))
	}
	for _, successor := range successors {
		named.Keys = append(named.Keys, successor.Key())
	}
	r.amendCharter(charter.Amendment{Trustees: &named}, successors)
	// The coup names fresh keys, so that only its signers are wrong with it.
	usurpers := charter.Trustees{Keys: []charter.Key{r.network.Secret("usurper", r.charter.Number).Key()}, Quorum: 1}
	signedCoup, err := charter.Sign(r.charter.Next(charter.Amendment{Trustees: &usurpers}).Draft(), ousted...)
	r.must(err, "signing a coup")
	r.press()
	for range 2 {
		r.after(r.between(0, 2*second), func() {
			if target := pick(r.world, r, r.anyRegion()); !r.calm {
				target.usurp(ousted, signedCoup)
			}
		})
	}
}

// usurp goes through a node that screens nothing. The witness judges what follows.
func (r *region) usurp(ousted []*charter.Secret, coup []byte) {
	r.issues++
	issue := r.sign(r.newID(), charter.Treasury, order.Issue{Number: r.issues, Amount: 1}, ousted...)
	r.anyMember().propose(replica.ProposeOrders(issue), consensus.Urgent, func(result any) {
		if result.([]replica.Answer)[0].Err != nil {
			r.note("former trustees turned away")
		}
	})
	r.anyMember().propose(replica.ProposeNotice(coup), consensus.Urgent, func(any) {})
}

// checkTrustees is given each order that the region decides.
func (r *region) checkTrustees(signed *order.Signed) {
	switch signed.Body.(type) {
	case order.Issue, order.SetCap, order.Reconcile:
		serving := r.edition().charter.Trustees
		signers := slices.DeleteFunc(signed.Keys(), func(key charter.Key) bool { return !slices.Contains(serving.Keys, key) })
		if len(signers) < serving.Quorum {
			r.fail("r%d decides %+v, which only %d of its trustees signed", r.id, signed.Order, len(signers))
		}
	}
}

func (r *region) checkCharter() {
	held := r.witness.Charter()
	if held.Number > r.charter.Number || !reflect.DeepEqual(held.Trustees, r.edition().charter.Trustees) {
		r.fail("r%d holds an amendment %d that the trustees never made", r.id, held.Number)
	}
}
