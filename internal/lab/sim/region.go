package sim

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/order"
)

// opening is every member's first balance.
const opening = 1000

type region struct {
	*world
	id      charter.RegionID
	members []*member
	cuts    map[[2]*member]bool // from, to
	witness *witness
	// keptOffsets and restoredOffsets are agreedOffsets, as of its last backup and of the one that it was restored from.
	keptOffsets, restoredOffsets []int64
	// rehearsed is set once spares have been run for it.
	rehearsed bool
	// hold has cargo for other regions that a boat left here: all of it, while this is their only way.
	spool     *spool.Spool
	onlyWay   bool
	issues    uint64
	amended   uint64 // the number of the last amendment to its entry
	replacing int    // how many of its nodes are being replaced
	// loss is what the trustees have booked here.
	loss charter.Amount
	// purseHomes has the home of each purse that has had a line, in any of the region's histories.
	purseHomes map[charter.AccountID]charter.Address
	// kept is a backup of the whole region, made during the storm.
	kept []byte
	// foundedAt is how far the true time had leapt when the region was founded.
	foundedAt int64
}

// found starts the regions, and waits until their members have money.
func (w *world) found() {
	w.network = chartertest.New("simulation", w.settings.Regions)
	w.network.Charter.NumberedInOrder = uint32(w.settings.Accounts) // Purses and newcomers draw their numbers.
	if w.upgrades {
		w.network.Charter.Level = charter.Floor
	}
	w.charter, w.secrets, w.calm = w.network.Charter, map[charter.Key]*charter.Secret{}, true
	w.editions = []edition{{w.charter, w.network.Trustees}}
	for _, entry := range w.charter.Regions {
		w.foundRegion(entry)
	}
	if !w.until(60*second, w.allAnswered) {
		w.fail("a new network takes no orders: %s", w.describe())
	}
}

func (w *world) foundRegion(entry charter.Region) *region {
	r := &region{world: w, id: entry.ID, foundedAt: w.leapt, cuts: map[[2]*member]bool{}}
	w.regions = append(w.regions, r)
	books := vfs.NewMem()
	if len(r.amendments) > 0 {
		r.beginAmended(books)
	}
	r.witness = newWitness(r, books)
	for _, founder := range entry.Nodes {
		m := r.hire(founder.ID, w.network.Regions[r.id].Nodes[founder.ID])
		m.found()
		m.start()
	}
	r.populate()
	return r
}

func (m *member) found() {
	if len(m.amendments) > 0 {
		founding, bookmark := m.beginAmended(m.disk.store)
		m.storedShare = founding.Share
		m.must(consensus.FoundAgain(m.diskConfig(), founding, bookmark), "founding")
		return
	}
	founding, err := m.ownPapers().Founding(m.share())
	m.must(err, "founding")
	m.must(consensus.Found(m.diskConfig(), founding), "founding")
}

// beginAmended makes an empty store that of a founder whose charter has been amended.
func (r *region) beginAmended(onto vfs.FS) (consensus.Founding, []byte) {
	books := r.openReplica(onto, 0, nil).Store
	founding, err := r.papers().BeginAmended(books, r.share())
	bookmark := books.Applied().Consensus
	r.must(errors.Join(err, books.Close()), "founding")
	return founding, bookmark
}

// share draws a founder's part in a lineage.
func (w *world) share() consensus.ClusterID { return consensus.ClusterID(w.Uint64() | 1) }

// addRegion has the trustees admit one more. Only boats tell the others of it.
func (w *world) addRegion() {
	entry := w.network.NewRegion(charter.RegionID(len(w.regions) + 1))
	w.amendRegion(entry)
	w.foundRegion(entry).bustle()
	w.note("region added", entry.ID)
}

func (r *region) hire(id charter.NodeID, keys *charter.NodeKeys) *member {
	m := &member{region: r, id: id, keys: keys, disk: &disk{log: vfs.NewCrashableMem(), store: vfs.NewCrashableMem()}}
	m.kept.amendments, m.kept.swaps = r.charter.Number, r.charter.SignedSwaps()
	r.members = append(r.members, m)
	return m
}

func (r *region) populate() {
	var members order.Open
	var funding order.PayMany
	for account := charter.AccountID(1); int(account) <= r.settings.Accounts; account++ {
		members.Members = append(members.Members, order.Member{Key: r.device(account, 0).Key()})
		funding.Shares = append(funding.Shares, order.Share{To: account, Amount: opening})
	}
	officers := r.network.Regions[r.id]
	r.issue(10 * opening).then = func() {
		r.give(charter.Treasury, members, officers.Registrars[0]).then = func() {
			r.give(charter.Treasury, funding, officers.Treasurer)
		}
	}
}

func (r *region) issue(amount charter.Amount) *errand {
	r.issues++
	return r.decree(order.Issue{Number: r.issues, Amount: amount})
}

// device returns one of the few keys that a member of this region ever has.
func (r *region) device(account charter.AccountID, which int) *charter.Secret {
	secret := r.network.Secret("member", r.id, account, which)
	r.secrets[secret.Key()] = secret
	return secret
}

func (r *region) member(id charter.NodeID) *member {
	if i := slices.IndexFunc(r.members, func(m *member) bool { return m.id == id }); i >= 0 {
		return r.members[i]
	}
	return nil
}

// serving returns the nodes that have not been switched off for good.
func (r *region) serving() []*member {
	return slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return m.retired })
}

func (r *region) anyMember() *member { return pick(r.world, r.serving()...) }

// leader returns a node that believes it leads, or failing that any.
func (r *region) leader() *member {
	for _, m := range r.members {
		if m.leads() {
			return m
		}
	}
	return r.anyMember()
}

func (r *region) anyOther() *region {
	return pick(r.world, slices.DeleteFunc(slices.Clone(r.regions), func(other *region) bool { return other == r })...)
}

func (w *world) anyRegion() *region { return pick(w, w.regions...) }

// dismantle frees the stores, whose memory is not Go's to collect.
func (w *world) dismantle() {
	for _, r := range w.regions {
		for _, m := range r.members {
			if spare := m.understudy; spare != nil && spare.boot != nil {
				spare.boot.Store.Close()
			}
			if m.boot != nil {
				m.boot.Store.Close()
			}
		}
		if r.witness != nil {
			r.witness.Store.Close()
		}
	}
}
