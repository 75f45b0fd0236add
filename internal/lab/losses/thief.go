package losses

import (
	"math"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A thief has the checkpoint keys of Ada's home, and is after her purse. He also has a key of his own,
// one serving registrar's, those of any who were dismissed, and her first phone, which she has revoked.
type thief struct {
	anchors   []charter.Anchor // of the purses that he has founded on keys that he holds
	dismissed []*charter.Secret
	forgeries int
	minted    charter.Amount
	// waived is set once the trustees have spared Ada the charge for a forged load.
	waived bool
}

// forgedLoad is an amount that Ada can tell the trustees she never sent.
const forgedLoad charter.Amount = 503

func (t *thief) founded(purse ledger.Account) bool { return slices.Contains(t.anchors, purse.Anchor) }

func (w *world) thiefsKeys() []*charter.Secret {
	return []*charter.Secret{w.Secret("thief"), w.devices[0]}
}

// oldPhone is of no use to him while the purse knows that it was revoked. But a cure voids that word until the new
// keys repeat it. One who steals those meanwhile, and has a key of hers too, takes the purse: a stated limit.
func (w *world) oldPhone() *charter.Secret {
	if cures := w.all("cure"); len(cures) > 0 && !cures[len(cures)-1].heard {
		return w.Secret("a stranger's phone")
	}
	return w.devices[0]
}

// A trick alters the true deed of her purse, so that it may admit the thief's own key.
type trick func(w *world, deed *certificate.Deed, his *charter.Secret)

func linking(sign func(w *world, his *charter.Secret) *order.Signed) trick {
	return func(w *world, deed *certificate.Deed, his *charter.Secret) {
		deed.Links = append(deed.Links[:min(certificate.MaxLinks-1, len(deed.Links))], sign(w, his).Bytes())
	}
}

func (w *world) signAddKey(add order.AddKey, by *charter.Secret) *order.Signed {
	return w.region(home).Sign(w.ada.Account, add, by)
}

func (w *world) signRecovery(of person, his *charter.Secret, by ...*charter.Secret) *order.Signed {
	return w.region(of.Region).Sign(charter.Treasury, order.Recover{Account: of.Account, Key: his.Key()}, by...)
}

var tricks = map[string]trick{
	"listed":    func(*world, *certificate.Deed, *charter.Secret) {},
	"founder":   func(_ *world, d *certificate.Deed, his *charter.Secret) { d.Founders = append(d.Founders, his.Key()) },
	"own-purse": func(_ *world, d *certificate.Deed, his *charter.Secret) { d.Founders = append(d.Founders, his.Key()) },
	"self-signed": linking(func(w *world, his *charter.Secret) *order.Signed {
		return w.signAddKey(order.AddKey{Key: his.Key()}, his)
	}),
	"old-phone": linking(func(w *world, his *charter.Secret) *order.Signed {
		return w.signAddKey(order.AddKey{Key: his.Key()}, w.oldPhone())
	}),
	"reader": linking(func(w *world, his *charter.Secret) *order.Signed {
		return w.signAddKey(order.AddKey{Key: his.Key(), ReadOnly: true}, w.atHome().secret)
	}),
	"unsigned": linking(func(w *world, his *charter.Secret) *order.Signed {
		link := w.signAddKey(order.AddKey{Key: his.Key()}, his)
		link.Signers[0].Key = w.atHome().secret.Key()
		return link
	}),
	"registrar": linking(func(w *world, his *charter.Secret) *order.Signed {
		return w.signRecovery(w.ada, his, w.Regions[home].Registrars[0], his)
	}),
	"dismissed": linking(func(w *world, his *charter.Secret) *order.Signed {
		if w.thief.dismissed == nil {
			return w.signRecovery(w.ada, his, his)
		}
		return w.signRecovery(w.ada, his, w.thief.dismissed...)
	}),
	"neighbour": linking(func(w *world, his *charter.Secret) *order.Signed {
		return w.signRecovery(w.mules[home-1], his, w.Regions[home].Registrars...)
	}),
}

// forgedWord lists the thief's keys beside hers. It names her true purse, unless the trick is to found his own.
func (w *world) forgedWord(name string) certificate.VisitorChange {
	word := certificate.VisitorChange{Home: w.ada.Account, Deed: w.region(home).View.Deed(w.ada.Account, holder)}
	for _, device := range w.liveDevices() {
		word.Keys = append(word.Keys, device.Key())
	}
	if len(word.Deed.Founders) == 0 {
		word.Deed.Founders = slices.Clone(word.Keys)
	}
	his := w.thiefsKeys()
	word.Keys = []charter.Key{w.atHome().secret.Key(), his[0].Key(), w.oldPhone().Key()}
	word.Anchor = word.Deed.Anchor(w.ada.Address)
	tricks[name](w, &word.Deed, his[0])
	if name == "own-purse" {
		word.Anchor = word.Deed.Anchor(w.ada.Address)
		w.thief.anchors = append(w.thief.anchors, word.Anchor)
	}
	return word
}

func (w *world) forgeControl(record certificate.Control) bool {
	return w.forge(w.region(home), w.region(holder), certificate.Controls, record.AppendLeaf(nil))
}

func (w *world) loadBy(word certificate.VisitorChange, amount charter.Amount, trip uint64) []byte {
	load := certificate.Export{
		Payer: word.Home, Amount: amount, Made: w.Now, Purpose: certificate.Purse, Keys: word.Keys, KeysAsOf: 1 << 60,
		Purse: &certificate.PurseDetails{Anchor: word.Anchor, Trip: trip, Deed: word.Deed},
	}
	return load.AppendLeaf(nil)
}

func (w *world) mint(word certificate.VisitorChange) bool {
	w.thief.minted += forgedLoad
	return w.forge(w.region(home), w.region(holder), certificate.Exports, w.loadBy(word, forgedLoad, math.MaxInt64))
}

func (w *world) forgeRecall() bool {
	return w.forgeControl(certificate.Recall{Home: w.ada.Account, Anchor: w.forgedWord("listed").Anchor, Stamp: math.MaxInt64})
}

func (w *world) forgeFreeze() bool {
	word := w.forgedWord("listed")
	word.Frozen = true
	return w.forgeControl(word)
}

func (w *world) forgeRevocation() bool {
	word := w.forgedWord("listed")
	word.Keys, word.Revoked = word.Keys[1:], []charter.KeyHash{word.Keys[0].Hash()}
	return w.forgeControl(word)
}

// rob empties the purses that the thief has founded, to his mule in some region.
func (w *world) rob(to *ledgertest.Region) (robbed bool) {
	_, his := w.purses()
	for _, purse := range his {
		if purse.secret = w.thiefsKeys()[0]; w.balance(purse) > 0 {
			loot := order.Pay{To: w.mules[to.ID-1].Address, Amount: w.balance(purse)}
			robbed = w.tell("rob", loot.Amount, w.sign(purse, loot)) || robbed
		}
	}
	return robbed
}
