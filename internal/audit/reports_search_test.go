package audit_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

var reportStories = flag.Int("reports", 90, "how many random stories of keys revoked at purses to play")

// A handset is one of Ada's keys as the model knows it. Its times count moves, and zero is never.
type handset struct {
	*charter.Secret
	added, confined, left int // at home
	giver, revoker        *handset
}

// A strike is a revocation that a purse accepted.
type strike struct {
	by, of    *handset
	purse     ledgertest.Member
	at        int
	forgotten bool       // by the purse's region
	seen      []*handset // that the purse had then
}

// A feud is a random story in which any of Ada's keys may revoke any other, at home and at two purses, while cargo is slow.
type feud struct {
	trip
	dice     *rand.Rand
	move     int
	handsets []*handset
	strikes  []*strike
	backups  map[charter.RegionID]*ledgertest.Books
	backedUp int
	forgot   bool // Home has been restored, so its books no longer show why a key left.
	told     []string
}

func TestAKeyRevokedAtAPurseSpendsNowhereAndNoFalseReportCostsAKey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*reportStories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playFeud(t, seed)
		})
	}
}

func TestAFeudInWhichSheRevokesAKeyAtHomeAndAtAPurse(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := beginFeud(t, seed)
		for _, move := range strings.Fields("add add add add both settle strike:3 add add add add settle") {
			f.do(move)
		}
		f.end()
	}
}

func beginFeud(t *testing.T, seed uint64) *feud {
	f := &feud{trip: setOut(t), dice: rand.New(rand.NewPCG(seed, 6)), move: 1, backups: map[charter.RegionID]*ledgertest.Books{}}
	t.Cleanup(func() { t.Log(strings.Join(f.told, ", ")) })
	f.handsets = []*handset{{Secret: f.ada.Secret, added: 1}}
	f.skerry.Member("aunt", 900).Pay(f.ada, 900)
	for _, move := range strings.Fields("add add load:2 load:3 settle backup") {
		f.do(move)
	}
	return f
}

func playFeud(t *testing.T, seed uint64) {
	f := beginFeud(t, seed)
	moves := strings.Fields("add add add revoke revoke confine recover dismiss swaps load:2 load:3 strike:2 strike:2 strike:2 strike:3 " +
		"control:1 control:1 control:2 control:3 exports:1 exports:2 restart:1 restart:2 settle settle")
	moves = append(moves, strings.Fields([]string{"", "forge forge forge cure", "backup reopen:1 reopen:2 loop"}[seed%3])...)
	for range 10 + f.dice.IntN(25) {
		f.do(oneOfThese(f.dice, moves...))
	}
	f.end()
}

func (f *feud) do(move string) {
	f.told = append(f.told, move)
	f.move++
	f.Now += 1000
	if verb, at, found := strings.Cut(move, ":"); found {
		f.doAt(verb, f.Ledgers[at[0]-'1'])
	} else {
		f.doAtHome(move)
	}
	f.watchHome()
	f.checkStrikes()
	f.awaitRegistrars()
}

// awaitRegistrars is all that she can do once a report has taken her last key.
func (f *feud) awaitRegistrars() {
	if len(f.managers()) > 0 {
		return
	}
	if home, _ := f.skerry.Account(f.ada.Account); !home.Frozen || !home.MustRecover {
		f.Fatal("the account has no key that can manage it, and does not wait for a recovery")
	}
	f.do("recover")
	f.Settle()
}

func (f *feud) doAtHome(move string) {
	switch move {
	case "add":
		f.add()
	case "revoke":
		f.revoke(oneOfThese(f.dice, f.live()...))
	case "both":
		f.strike(f.holm)
		if s := f.strikes[len(f.strikes)-1]; carriedOut(with(f.ada, s.by), order.RevokeKey{Key: s.of.Key()}) {
			s.of.left, s.of.revoker = f.move, s.by
		}
	case "swaps": // enough links to need a new purse
		for range 4 {
			if added := f.add(); added != nil {
				f.revoke(added)
			}
		}
	case "confine":
		if own := oneOfThese(f.dice, f.live()...); own.confined == 0 && len(f.managers()) > 1 && carriedOut(with(f.ada, own), order.ConfineKey{Key: own.Key()}) {
			own.confined = f.move
		}
	case "recover":
		f.recover()
	case "dismiss":
		f.dismissRegistrars()
	case "settle":
		f.Settle()
		f.watchHome()
		f.awaitRegistrars()
		f.checkHeard()
		f.checkUnseenKeysGone()
	case "backup":
		for _, region := range f.Ledgers {
			f.backups[region.ID], f.backedUp = region.Books.Clone(), f.move
		}
	case "cure":
		f.announce(f.Cure(f.skerry.ID))
	case "loop":
		f.loop(noUnprovedStops)
	case "forge":
		f.forgeReport()
	}
}

func (f *feud) doAt(verb string, region *ledgertest.Region) {
	switch verb {
	case "load":
		carriedOut(f.manager(), order.LoadPurse{Region: region.ID, Amount: 20})
	case "strike":
		f.strike(region)
	case "restart":
		region.Restart(region.Books.Clone())
	case "reopen":
		f.announce(f.restore(region, f.backups[region.ID])[0])
		f.order(region, order.Reconcile{Fence: region.Fence().Number}, ledger.Accepted)
		f.forgot = f.forgot || region == f.skerry
		for _, s := range f.strikes {
			s.forgotten = s.forgotten || s.at > f.backedUp && (s.purse.Region == region || region == f.skerry && s.by.added > f.backedUp)
		}
	default:
		kind := map[string]certificate.Kind{"control": certificate.Controls, "exports": certificate.Exports}[verb]
		for _, to := range f.Ledgers {
			if to != region {
				to.Unload(region.Load(to, kind))
			}
		}
	}
}

func with(m ledgertest.Member, h *handset) ledgertest.Member {
	m.Secret = h.Secret
	return m
}

// holding returns the handsets whose keys an account has not revoked, and which pass a test.
func (f *feud) holding(m ledgertest.Member, passes func(ledger.AccountKey) bool) (found []*handset) {
	row, _ := m.Region.Account(m.Account)
	for _, h := range f.handsets {
		if slices.ContainsFunc(row.Keys, func(k ledger.AccountKey) bool { return k.Key == h.Key() && !k.Revoked && passes(k) }) {
			found = append(found, h)
		}
	}
	return found
}

func anyKey(ledger.AccountKey) bool { return true }

func (f *feud) live() []*handset { return f.holding(f.ada, anyKey) }

func (f *feud) managers() []*handset {
	return f.holding(f.ada, func(k ledger.AccountKey) bool { return !k.Confined })
}

func (f *feud) manager() ledgertest.Member {
	if len(f.managers()) == 0 {
		f.Fatal("the account has no key that can manage it")
	}
	return with(f.ada, oneOfThese(f.dice, f.managers()...))
}

func (f *feud) newHandset() *handset {
	return &handset{Secret: f.Secret("handset", len(f.handsets)), added: f.move}
}

func (f *feud) add() *handset {
	next := f.newHandset()
	if len(f.handsets) >= certificate.MaxRevoked-3 {
		return nil
	}
	if next.giver = oneOfThese(f.dice, f.managers()...); !carriedOut(with(f.ada, next.giver), order.AddKey{Key: next.Key()}) {
		return nil
	}
	f.handsets = append(f.handsets, next)
	return next
}

func (f *feud) revoke(h *handset) {
	if by := oneOfThese(f.dice, f.managers()...); carriedOut(with(f.ada, by), order.RevokeKey{Key: h.Key()}) {
		h.left, h.revoker = f.move, by
	}
}

func (f *feud) recover() {
	next, before := f.newHandset(), f.live()
	if f.skerry.AsRegistrars(order.Recover{Account: f.ada.Account, Key: next.Key()}).Refusal != ledger.Accepted {
		f.Fatal("the registrars cannot recover the account")
	}
	f.handsets = append(f.handsets, next)
	for _, h := range before {
		h.left = f.move
	}
	if home, _ := f.skerry.Account(f.ada.Account); home.Frozen {
		f.skerry.AsRegistrars(order.Freeze{Account: f.ada.Account})
	}
}

// purses returns all that Ada has had in a region.
func (f *feud) purses(in *ledgertest.Region) (all []ledgertest.Member) {
	for purse := range in.View.VisitorsOf(f.skerry.ID, certificate.Interval{First: uint64(f.ada.Account), End: uint64(f.ada.Account) + 1}) {
		all = append(all, ledgertest.Member{Region: in, Account: purse.ID})
	}
	return all
}

func (f *feud) strike(in *ledgertest.Region) {
	for _, purse := range f.purses(in) {
		if held := f.holding(purse, anyKey); len(held) > 0 {
			by, of := oneOfThese(f.dice, held...), oneOfThese(f.dice, held...)
			if carriedOut(with(purse, by), order.RevokeKey{Key: of.Key()}) {
				f.told = append(f.told, fmt.Sprintf("(%d revokes %d)", slices.Index(f.handsets, by), slices.Index(f.handsets, of)))
				f.strikes = append(f.strikes, &strike{by: by, of: of, purse: purse, at: f.move, seen: held})
			}
		}
	}
}

// outlived reports whether a key could still manage the account when another had been added.
func (h *handset) outlived(other *handset) bool {
	lost := cmp.Or(h.confined, h.left)
	return lost == 0 || other.added < lost
}

// binds reports whether home must obey, whenever the report comes.
func (f *feud) binds(s *strike) bool {
	return !s.forgotten && s.mayBeObeyed() && (!f.forgot || s.by.left == 0 && s.by.confined == 0)
}

// mayBeObeyed reports whether home can have had a reason to.
func (s *strike) mayBeObeyed() bool { return s.by.outlived(s.of) }

// reaches reports whether a key is the one that was struck, or was added by it and through keys that the purse did not have.
// It reaches none that it added if the same signer has revoked it at home.
func (s *strike) reaches(h *handset) bool {
	return h == s.of || s.of.revoker != s.by && h.giver != nil && !slices.Contains(s.seen, h) && s.reaches(h.giver)
}

// watchHome demands a reason for each key that leaves, and for a freeze.
func (f *feud) watchHome() {
	live := f.live()
	for _, h := range f.handsets {
		if h.left != 0 || slices.Contains(live, h) {
			continue
		}
		if !f.forgot && !slices.ContainsFunc(f.strikes, func(s *strike) bool { return s.reaches(h) && s.mayBeObeyed() }) {
			f.Fatalf("home revoked handset %d, and nobody who could had asked", slices.Index(f.handsets, h))
		}
		h.left = f.move
	}
	if home, _ := f.skerry.Account(f.ada.Account); home.Frozen && !f.forgot && len(f.managers()) > 0 {
		f.Fatal("home froze the account, and it has a key that can manage it")
	}
}

// pays gives a small payment to a local payee, who keeps it.
func (f *feud) pays(from ledgertest.Member, h *handset) bool {
	payee := []ledgertest.Member{f.ben, f.cai, f.dee}[from.Region.ID-1]
	return carriedOut(with(from, h), order.Pay{To: payee.Address(), Amount: 1})
}

// checkStrikes holds whatever has been heard.
func (f *feud) checkStrikes() {
	for _, s := range f.strikes {
		for _, purse := range f.purses(s.purse.Region) {
			if (f.binds(s) || !s.forgotten && purse.Account == s.purse.Account) && f.pays(purse, s.of) {
				f.Fatalf("handset %d spends in region %d, where it was revoked", slices.Index(f.handsets, s.of), purse.Region.ID)
			}
		}
	}
}

// checkHeard holds once all cargo has arrived. Ada has no daily limit, so a confined key can do nothing.
func (f *feud) checkHeard() {
	everywhere := slices.Concat([]ledgertest.Member{f.ada}, f.purses(f.holm), f.purses(f.fara))
	for _, account := range everywhere {
		for _, s := range f.strikes {
			if f.binds(s) && f.pays(account, s.of) {
				f.Fatalf("handset %d was revoked at a purse, and spends in region %d", slices.Index(f.handsets, s.of), account.Region.ID)
			}
		}
		for _, h := range f.holding(f.ada, func(k ledger.AccountKey) bool { return k.Confined }) {
			if f.pays(account, h) || carriedOut(with(account, h), order.RevokeKey{Key: f.manager().Secret.Key()}) ||
				carriedOut(with(account, h), order.SendHome{Region: account.Region.ID}) {
				f.Fatalf("confined handset %d gives orders in region %d", slices.Index(f.handsets, h), account.Region.ID)
			}
		}
	}
}

// checkUnseenKeysGone is for the keys that a key added after a region first struck it. A new generation may void the report.
func (f *feud) checkUnseenKeysGone() {
	if slices.ContainsFunc(f.Charter.Regions, func(r charter.Region) bool { return r.Generation != 0 }) {
		return
	}
	for i, s := range f.strikes {
		repeats := slices.ContainsFunc(f.strikes[:i], func(earlier *strike) bool { return earlier.of == s.of && earlier.purse.Region == s.purse.Region })
		for _, h := range f.live() {
			if !repeats && f.binds(s) && s.by != s.of && h.giver == s.of && h.added > s.at && s.reaches(h) {
				f.Fatalf("handset %d was added by a key that a purse had revoked, and stays", slices.Index(f.handsets, h))
			}
		}
	}
}

// forgeReport has a thief of Holm's keys report an order that no key with the right to has signed for Holm. He is then cured.
func (f *feud) forgeReport() {
	target := oneOfThese(f.dice, f.live()...)
	signers := []*charter.Secret{f.Secret("thief"), f.ben.Secret}
	for _, h := range f.handsets {
		if !h.outlived(target) {
			signers = append(signers, h.Secret, h.Secret)
		}
	}
	revoke, purse := order.RevokeKey{Key: target.Key()}, f.purses(f.holm)[0].Account
	altered := f.holm.Sign(purse, revoke, f.manager().Secret).Bytes()
	altered[len(altered)-1] ^= 1
	report := certificate.RevocationReport{Home: f.ada.Account, Order: oneOfThese(f.dice,
		f.holm.Sign(purse, revoke, oneOfThese(f.dice, signers...)).Bytes(),
		f.holm.Sign(purse, revoke, oneOfThese(f.dice, signers...)).Bytes(),
		f.fara.Sign(purse, revoke, f.manager().Secret).Bytes(),
		f.holm.Sign(purse, order.AddKey{Key: target.Key()}, f.manager().Secret).Bytes(),
		altered,
	)}
	before, _ := f.skerry.Account(f.ada.Account)
	stream := f.holm.Stream(f.skerry.ID, certificate.Controls)
	if _, err := f.skerry.Take(f.Forge(stream, f.Charter.Region(f.holm.ID).Epoch, f.skerry.BeyondAGap(stream), report.AppendLeaf(nil))); err != nil {
		f.Fatal(err)
	}
	if after, _ := f.skerry.Account(f.ada.Account); !slices.Contains(f.live(), target) || after.Frozen != before.Frozen {
		f.Fatal("a forged report revoked a key, or froze the account")
	}
	f.announce(f.Cure(f.holm.ID))
}

// end demands that each key which she still has works at both purses, and that all her money can come home.
func (f *feud) end() {
	if !f.loop(noUnprovedStops) {
		f.Fatal("the recovery has not ended")
	}
	f.do("settle")
	if home, _ := f.skerry.Account(f.ada.Account); home.Frozen {
		f.do("recover")
	}
	for _, move := range strings.Fields("load:2 load:3 settle load:2 load:3 settle") { // The first loads may come back, and found new purses.
		f.do(move)
	}
	for _, region := range []*ledgertest.Region{f.holm, f.fara} {
		f.checkUsable(region)
		f.manager().Order(order.SendHome{Region: region.ID})
	}
	f.Settle()
	f.finish()
	f.ends(1200-f.ben.Balance()-f.cai.Balance()-f.dee.Balance(), f.ben.Balance(), f.cai.Balance())
}

func (f *feud) checkUsable(in *ledgertest.Region) {
	for _, h := range f.managers() {
		if slices.ContainsFunc(f.strikes, func(s *strike) bool { return s.of == h }) {
			continue // The purse that took that order never takes the key back.
		}
		if !f.pays(f.ada.In(in), h) {
			f.Errorf("handset %d cannot spend in region %d", slices.Index(f.handsets, h), in.ID)
		}
		for _, purse := range f.purses(in) {
			if row, _ := in.Account(purse.Account); row.Retired && !in.View.MayReadRetired(row, h.Key()) {
				f.Errorf("handset %d cannot read a former purse in region %d", slices.Index(f.handsets, h), in.ID)
			}
		}
	}
}
