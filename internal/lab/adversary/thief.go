package adversary

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// A thief has the checkpoint keys of three of the robbed region's nodes, of every
// epoch until the theft. The region itself goes on honestly, and he can read its books.
type thief struct {
	*world
	loot     map[charter.Key]*charter.Secret
	epoch    uint32 // at the theft
	stolenAt *charter.Charter
	backup   *ledgertest.Books // of the robbed region, at the theft
	sloppy   float64           // the chance that he does not make a message agree with itself
	stealthy bool              // He avoids halts, since a halted stream takes no more lies.
	moves    []func(victim *region)
	types    []any // the records that he favours
	streams  map[certificate.Stream]*forgedStream
	said     []any      // his latest records, to build on
	sent     []delivery // all his cargo, to send again
	// dearest is the record that has made a victim write most, and dearestCost is how much.
	dearest     any
	dearestCost int
	// traveller has the keys that he gives to purses.
	traveller *insider
	// curedBy is the number of the amendment that makes his keys void, once there is one.
	curedBy uint64
}

func newThief(w *world) *thief {
	t := &thief{
		world: w, loot: map[charter.Key]*charter.Secret{}, epoch: w.Charter.Region(robbed).Epoch,
		stolenAt: w.Charter, backup: w.region(robbed).Books.Clone(),
		sloppy: pick(w.dice, 0, 0.02, 0.1), stealthy: w.chance(0.5), types: someOf(w.dice, records...),
		streams: map[certificate.Stream]*forgedStream{}, traveller: newInsider(w, Nodes),
	}
	for node := range charter.NodeID(charter.Majority) {
		for _, secret := range w.Regions[robbed].Nodes[node+1].Checkpoint {
			t.loot[secret.Key()] = secret
		}
	}
	t.moves = someOf(w.dice, t.forgeStatement, t.forgeStatement, t.forgeConfirmation, t.forgeConfirmation, t.forgeParcel, t.forgeSeal, t.sendAgain, t.spendPurse)
	t.moves = append(t.moves, t.forgeRecords, t.forgeRecords, t.forgeRecords, t.forgeRecords)
	if w.chance(0.4) {
		t.moves = append(t.moves, t.pressOn, t.pressOn, t.pressOn)
	}
	for _, r := range w.regions {
		w.catchUp(r)
	}
	w.setCaps(0, 50, 3000, 3000)
	w.forging = true
	return t
}

func (t *thief) attack() {
	victim := t.region(pick[charter.RegionID](t.dice, 1, 1, 1, 2))
	peer, _ := victim.View.Peer(robbed)
	if peer.Halted() && t.restarts && t.curedBy == 0 && t.chance(0.3) {
		t.log("the trustees take it for a fork, and only restart the streams")
		t.announce(t.NewGeneration(robbed))
	}
	t.study(victim)
	pick(t.dice, t.moves...)(victim)
	t.judgeTruePurses(victim)
}

// study shows the dice what a victim holds, and what the robbed region has lately told it.
func (t *thief) study(victim *region) {
	t.traveller.study(victim)
	t.observe(t.truths(victim)...)
	t.observe(t.said...)
	t.observe(t.streamTo(victim, certificate.Exports).size(), t.streamTo(victim, certificate.Controls).size())
}

// truths returns the robbed region's latest records for a victim, delivered or not.
func (t *thief) truths(victim *region) (latest []any) {
	source := t.region(robbed)
	for _, kind := range kinds {
		stream := source.Stream(victim.ID, kind)
		size := source.Size(stream)
		first := size - min(4, size-floorOf(size))
		latest = append(latest, trueRecords(source.Region, stream, certificate.Interval{First: first, End: size})...)
	}
	return latest
}

// epochToClaim is mostly the latest in which his keys serve.
func (t *thief) epochToClaim() uint32 {
	latest := t.epoch
	for t.secretOf(1, latest+1) != nil {
		latest++
	}
	return pick(t.dice, latest, latest, latest, latest, latest, t.Uint32N(latest+2))
}

func (t *thief) secretOf(node charter.NodeID, epoch uint32) *charter.Secret {
	for _, entry := range t.Charter.Region(robbed).NodesAt(epoch) {
		if entry.ID == node {
			return t.loot[entry.CheckpointKey]
		}
	}
	return nil
}

// sign uses his newest keys for an epoch of which he has none.
func (t *thief) sign(note certificate.Note, epoch uint32) (quorum certificate.Quorum) {
	for i := range quorum {
		node := charter.NodeID(i + 1)
		secret := t.secretOf(node, epoch)
		if secret == nil {
			secret = t.secretOf(node, t.epoch)
		}
		quorum[i] = certificate.Signature{Node: node, Bytes: secret.Sign(note.Text())}
	}
	return quorum
}

// sendAgain matters most after the cure, for cargo that was signed with it in mind.
func (t *thief) sendAgain(*region) {
	if len(t.sent) > 0 {
		again := pick(t.dice, t.sent...)
		t.log("old cargo again")
		t.send(again.to, again.raw)
	}
}

func (t *thief) spendPurse(victim *region) {
	t.traveller.powerless = !t.forging
	for range ordersAtOnce {
		accepted := t.traveller.order(victim)
		if accepted != nil && t.voidAt(victim) {
			fail("r%d has applied the cure, and a key that the thief gave a purse still does %s", victim.ID, brief(accepted))
		}
	}
}
