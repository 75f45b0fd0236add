package audit_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

var deedStories = flag.Int("deeds", 60, "how many random stories of forged deeds to play")

// A siege is a random story in which Ada changes her keys and travels, regions are restored, and a thief forges all he can.
type siege struct {
	trip
	dice      *rand.Rand
	devices   map[charter.Key]*charter.Secret
	oldPhone  *charter.Secret
	dismissed []*charter.Secret
	backups   map[charter.RegionID]*ledgertest.Books
	anchors   map[charter.Anchor]bool // that her home has ever named
	told      []string
}

func TestNoForgeryGivesAThiefATruePurseOrCostsItsOwnerAnything(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*deedStories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			besiege(t, seed)
		})
	}
}

func besiege(t *testing.T, seed uint64) {
	d := beforeDisasterIn(t, ledgertest.New(3))
	s := &siege{
		trip: trip{d, d.Ledgers[2], d.Ledgers[2].Member("dee", 0)}, dice: rand.New(rand.NewPCG(seed, 5)),
		devices:  map[charter.Key]*charter.Secret{d.ada.Secret.Key(): d.ada.Secret},
		oldPhone: d.Secret("old phone"), dismissed: []*charter.Secret{d.Secret("thief")},
		backups: map[charter.RegionID]*ledgertest.Books{}, anchors: map[charter.Anchor]bool{},
	}
	t.Cleanup(func() { t.Log(s.told) })
	d.skerry.Member("aunt", 900).Pay(d.ada, 900)
	mules := []ledgertest.Member{d.holm.Member("mule", 0), s.fara.Member("mule abroad", 0)}
	d.ada.Order(order.AddKey{Key: s.oldPhone.Key()})
	if seed%4 < 2 {
		d.loadAdasPurse(40)
	}
	d.ada.Order(order.RevokeKey{Key: s.oldPhone.Key()})
	d.Settle()
	s.do("backup")

	moves := strings.Fields("load load spend spend add swap swap swaps recover dismiss ask control:1 exports:1 control:2 exports:2 " +
		"settle settle backup reopen:2 cure word word word recall loop")
	// A restored home cannot tell a forged load from one that it forgot, so no story has both.
	moves = append(moves, slices.Repeat([]string{[]string{"mint", "reopen:1"}[seed%2]}, 2)...)
	for range 12 + s.dice.IntN(25) {
		s.do(oneOfThese(s.dice, moves...))
		s.anchors[d.ada.Anchor(d.holm)] = true
		for _, his := range d.thiefsPurses() {
			if row, _ := d.holm.Account(his.Account); s.anchors[row.Anchor] {
				t.Fatal("the thief has a key of a true purse")
			}
			if his.Balance() > 0 {
				_ = tries(his, oneOfThese(s.dice, mules...))
			}
		}
	}
	s.end()
}

func (s *siege) liveKeys() (keys []charter.Key) {
	home, _ := s.skerry.Account(s.ada.Account)
	for _, held := range home.Keys {
		if !held.Revoked {
			keys = append(keys, held.Key)
		}
	}
	return keys
}

func (s *siege) newDevice() charter.Key {
	secret := s.Secret("device", len(s.devices))
	s.devices[secret.Key()] = secret
	return secret.Key()
}

func (s *siege) do(move string) {
	s.told = append(s.told, move)
	s.Now += 1000
	if len(s.liveKeys()) == 0 { // A stop has taken her last, since home forgot the next.
		if home, _ := s.skerry.Account(s.ada.Account); !home.Frozen || !home.MustRecover {
			s.Fatal("the account has no key, and does not wait for a recovery")
		}
		s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: s.newDevice()})
	}
	s.ada.Secret = s.devices[oneOfThese(s.dice, s.liveKeys()...)]
	if verb, at, found := strings.Cut(move, ":"); found {
		s.doAt(verb, s.Ledgers[at[0]-'1'])
		return
	}
	switch move {
	case "load":
		carriedOut(s.ada, order.LoadPurse{Region: s.holm.ID, Amount: 7})
	case "ask":
		carriedOut(s.ada, order.SendHome{Region: s.holm.ID})
	case "spend":
		if _, found := s.holm.View.Anchored(s.ada.Address(), s.ada.Anchor(s.holm)); found {
			carriedOut(s.ada.In(s.holm), order.Pay{To: oneOfThese(s.dice, s.cai, s.dee).Address(), Amount: 3})
		}
	case "add":
		carriedOut(s.ada, order.AddKey{Key: s.newDevice()})
	case "swap":
		s.swapDevices(1)
	case "swaps":
		s.swapDevices(4)
	case "recover":
		s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: s.newDevice()})
	case "dismiss":
		s.dismissed = s.dismissRegistrars()
	case "settle":
		s.Settle()
	case "backup":
		for _, region := range s.Ledgers {
			s.backups[region.ID] = region.Books.Clone()
		}
	case "cure":
		s.announce(s.Cure(s.skerry.ID))
		s.oldPhone = s.Secret("thief") // Its revocation is void too, until home repeats it.
	case "loop":
		s.loop(noUnprovedStops)
	default:
		s.forgeOne(move)
	}
}

func (s *siege) swapDevices(times int) {
	for range times {
		old, next := s.ada.Secret.Key(), s.newDevice()
		if len(s.devices) < certificate.MaxRevoked-3 && carriedOut(s.ada, order.AddKey{Key: next}) {
			s.ada.Secret = s.devices[next]
			carriedOut(s.ada, order.RevokeKey{Key: old})
		}
	}
}

func (s *siege) doAt(verb string, region *ledgertest.Region) {
	if verb == "reopen" {
		s.announce(s.restore(region, s.backups[region.ID])[0])
		s.order(region, order.Reconcile{Fence: region.Fence().Number}, ledger.Accepted)
		return
	}
	kind := map[string]certificate.Kind{"control": certificate.Controls, "exports": certificate.Exports}[verb]
	for _, to := range s.Ledgers {
		if to != region {
			to.Unload(region.Load(to, kind))
		}
	}
}

// noUnprovedStops are trustees who have asked Ada about her keys.
func noUnprovedStops(q recovery.Question) recovery.Answer {
	if q.Kind == recovery.UnprovedStop {
		return recovery.Waive
	}
	return recovery.ApproveAll(q)
}

func (s *siege) forgeOne(what string) {
	hers, his := s.liveKeys(), s.Secret("thief").Key()
	deed := s.ada.Deed(s.holm)
	if len(deed.Founders) == 0 {
		deed.Founders = slices.Clone(hers)
	}
	anchor := deed.Anchor(s.ada.Address())
	if how := s.dice.IntN(11); how < 3 {
		deed.Founders = append(deed.Founders, his)
		if how > 0 {
			anchor = deed.Anchor(s.ada.Address())
		}
	} else {
		links := s.falseLinks(s.oldPhone, s.dismissed)
		link := links[oneOfThese(s.dice, slices.Sorted(maps.Keys(links))...)]
		deed.Links = append(deed.Links[:min(len(deed.Links), certificate.MaxLinks-1)], link.Bytes())
	}
	listed := append(slices.Clone(hers[:s.dice.IntN(2)]), his)
	if len(s.holm.View.Halts()) > 0 {
		return // A statement has shown him up.
	}
	switch what {
	case "mint":
		s.forgeNext(&certificate.Export{
			Payer: s.ada.Account, Amount: 500, Purpose: certificate.Purse, Keys: listed, KeysAsOf: math.MaxUint64,
			Purse: &certificate.PurseDetails{Anchor: anchor, Trip: math.MaxUint64, Deed: deed},
		})
	case "recall":
		s.forgeNext(certificate.Recall{Home: s.ada.Account, Anchor: anchor, Stamp: math.MaxUint64})
	default:
		change := certificate.VisitorChange{Home: s.ada.Account, Keys: listed, Anchor: anchor, Deed: deed, Frozen: s.dice.IntN(8) == 0}
		if s.dice.IntN(4) == 0 {
			change.Revoked = []charter.KeyHash{hers[0].Hash()}
		}
		s.forgeNext(change)
	}
}

// end demands that each of her devices can spend abroad, and that what she has not spent can all come home.
func (s *siege) end() {
	s.announce(s.Cure(s.skerry.ID))
	if !s.loop(noUnprovedStops) {
		s.Fatal("the recovery has not ended")
	}
	if home, _ := s.skerry.Account(s.ada.Account); home.Frozen { // By a stop.
		s.do("recover")
		s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account})
	}
	s.ada.Secret = s.devices[s.liveKeys()[0]]
	s.loadAdasPurse(20) // If no key can spend it, it comes back, and the next founds a new purse.
	s.loadAdasPurse(20)
	for _, key := range s.liveKeys() {
		if s.ada.Secret = s.devices[key]; !s.spends(s.ada.In(s.holm), 1) {
			s.Error("a device of hers cannot spend")
		}
	}
	s.recallAdasPurse()
	s.finish()
	s.ends(1100-s.cai.Balance()-s.dee.Balance(), 100, s.cai.Balance())
}
