package api_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// purseFounder returns a function by which the neighbour founds one member's purse anew.
func (r *region) purseFounder(t *testing.T) func(keys ...charter.Key) {
	found, _ := r.purseHome(t)
	return found
}

// purseHome can also decline the purse's first report, which lets a successor have the key that was revoked.
func (r *region) purseHome(t *testing.T) (found func(keys ...charter.Key), decline func(charter.Key)) {
	home := certificatetest.NewSource(r.Network, 2, 1, certificate.Controls)
	found = func(keys ...charter.Key) {
		home.Control(certificatetest.FoundingChange(2, certificate.VisitorChange{Home: 77, Keys: keys}))
		must(r.client.HandIn(r.ctx, home.Slice(0, home.Size())))(t)
	}
	return found, func(key charter.Key) { home.Control(certificate.RevocationDecline{Home: 77, Key: key}) }
}

func TestARetiredPurseIsReadByItsSuccessorsKeys(t *testing.T) {
	r := start(t)
	const old = dave + 1
	kept, lost, newer := r.Network.Secret("kept"), r.Network.Secret("lost"), r.Network.Secret("newer")
	found := r.purseFounder(t)
	found(kept.Key(), lost.Key())
	r.give(alice, order.Pay{To: r.at(old), Amount: 7})
	id := order.NewID()
	must(r.client.As(kept).Send(r.ctx, old, id, order.Pay{To: r.at(bob), Amount: 5}))(t)
	before := must(r.client.As(kept).History(r.ctx, old, client.HistoryQuery{}))(t)

	found(kept.Key(), newer.Key())
	if after := must(r.client.As(kept).History(r.ctx, old, client.HistoryQuery{}))(t); len(after.Lines) <= len(before.Lines) {
		t.Errorf("the retired purse shows %d lines, and had %d", len(after.Lines), len(before.Lines))
	}
	must(r.client.As(kept).Order(r.ctx, old, id))(t)
	refused(r.client.As(lost).Account(r.ctx, old))(t, client.CodeForbidden)
	must(r.client.As(newer).History(r.ctx, old, client.HistoryQuery{}))(t)

	r.cureNeighbour()
	refused(r.client.As(kept).Account(r.ctx, old))(t, client.CodeInDoubt)
	refused(r.client.As(newer).Account(r.ctx, old))(t, client.CodeInDoubt) // It may be a thief's.
}

func TestAKeyThatWasRevokedAtAPurseCannotReadItByFoundingAnother(t *testing.T) {
	r := start(t)
	const old = dave + 1
	hers, stolen := r.Network.Secret("hers"), r.Network.Secret("stolen")
	found, decline := r.purseHome(t)
	found(hers.Key(), stolen.Key())
	must(r.client.As(hers).Send(r.ctx, old, order.NewID(), order.RevokeKey{Key: stolen.Key()}))(t)

	decline(stolen.Key())
	found(stolen.Key())
	must(r.client.As(stolen).Account(r.ctx, old+1))(t)
	refused(r.client.As(stolen).History(r.ctx, old, client.HistoryQuery{}))(t, client.CodeForbidden)
}

// A client that was let in would be cut off at once, and so would come back for ever.
func TestARetiredPurseHasNoFeed(t *testing.T) {
	r := start(t)
	const old = dave + 1
	hers := r.Network.Secret("hers")
	found := r.purseFounder(t)
	found(hers.Key())
	found(hers.Key(), r.Network.Secret("new").Key())
	for line, err := range r.client.As(hers).Feed(r.ctx, old, 0) {
		refused(line, err)(t, client.CodeForbidden)
		break
	}
}
