package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// Officers sign letters, claims, recoveries and openings at several desks. Each order is sent at once, late, again or never,
// while officers are replaced, the clock jumps and the region is restored. A model that was written from journal/claims.md
// gives every answer, and says who holds each account after every move.
func TestSearchClaims(t *testing.T) {
	t.Parallel()
	randomSearch{fixedSeeds: 60, moves: 120, begin: newClaimSearch}.mustMeet(t,
		"letters accepted", "letters superseded", "letters already_claimed", "letters no_such_account", "letters not_for_treasury", "letters rejected",
		"claim accepted", "claim already_claimed", "claim account_closed", "claim wrong_letter", "claim own_letter", "claim key_known",
		"claim rejected", "claim replayed", "recover accepted", "recover superseded", "open accepted", "open already_member",
		"a letter lapsed with its officer", "a letter lapsed at a restore",
	)
}

// A rollAccount is the model's.
type rollAccount struct {
	member         order.MemberHash
	holder         charter.Key // the placeholder, while it is unclaimed
	frozen, closed bool
	lastRecovery   order.ID

	letterNumber uint32
	letterKey    charter.Key
	letterBy     []charter.Key
	lapsed       string // why, if it has
}

func (a rollAccount) unclaimed() bool { return a.holder == a.member.Placeholder() }

// A claimModel is all that a backup holds.
type claimModel struct {
	accounts map[charter.AccountID]rollAccount
	answers  map[order.ID]ledger.Refusal
}

func (m claimModel) clone() claimModel {
	return claimModel{maps.Clone(m.accounts), maps.Clone(m.answers)}
}

// A claimWish is a signed order, and for a claim, the letter that truly made its proof.
type claimWish struct {
	*order.Signed
	provedBy charter.Key
}

type claimSearch struct {
	*story
	*walk
	claimModel

	officers   []*charter.Secret // all who ever served, and a stranger
	letters    map[charter.AccountID][]*charter.Secret
	wishes     []claimWish
	generation uint32
	secrets    int

	backup      *ledgertest.Books
	backupModel claimModel
}

func newClaimSearch(w *walk) walker {
	s := &claimSearch{
		story: tell(w.t), walk: w,
		claimModel: claimModel{map[charter.AccountID]rollAccount{}, map[order.ID]ledger.Refusal{}},
		letters:    map[charter.AccountID][]*charter.Secret{},
	}
	keys := s.Regions[s.skerry.ID]
	s.officers = append(slices.Clone(keys.Registrars), keys.Treasurer, s.newSecret())
	for member := range byte(3) {
		s.send(s.wish(order.Open{Members: []order.Member{{Key: order.MemberHash{member}.Placeholder(), Name: "member"}}}, keys.Registrars...))
	}
	s.takeBackup()
	return s
}

func (s *claimSearch) newSecret() *charter.Secret {
	s.secrets++
	return s.Secret("claims", s.secrets)
}

func (s *claimSearch) oneIn(n int) bool { return s.IntN(n) == 0 }

func (s *claimSearch) move() {
	switch roll := s.IntN(40); {
	case roll < 10:
		s.sendSometime(s.wishLetters())
	case roll < 22:
		s.sendSometime(s.wishClaim())
	case roll < 30:
		s.sendSometime(s.wishOfRegistrars())
	case roll < 35 && len(s.wishes) > 0:
		s.send(oneOfThese(s.Rand, s.wishes...))
	case roll == 35:
		s.replaceOfficer()
	case roll == 36:
		s.takeBackup()
	case roll == 37:
		s.restoreBackup()
	case roll == 38:
		s.skerry.Restart(s.skerry.Books.Clone())
	default:
		s.Now += charter.Time(s.Int64N(400*24*3600_000) - 100*24*3600_000)
	}
}

func (s *claimSearch) wish(body order.Body, signers ...*charter.Secret) claimWish {
	return claimWish{Signed: s.skerry.Sign(charter.Treasury, body, signers...)}
}

func (s *claimSearch) sendSometime(wish claimWish) {
	if s.wishes = append(s.wishes, wish); !s.oneIn(4) {
		s.send(wish)
	}
}

func (s *claimSearch) anyAccount() charter.AccountID {
	if s.oneIn(12) {
		return oneOfThese(s.Rand, charter.Treasury, s.ada.Account, 9999)
	}
	return oneOfThese(s.Rand, slices.Sorted(maps.Keys(s.accounts))...)
}

// anySigners are mostly in office.
func (s *claimSearch) anySigners() []*charter.Secret {
	keys := s.Regions[s.skerry.ID]
	pool := append(slices.Clone(keys.Registrars), keys.Treasurer)
	if s.oneIn(6) {
		pool = slices.Clone(s.officers)
	}
	s.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	return pool[:1+s.IntN(5)/4]
}

func (s *claimSearch) wishLetters() claimWish {
	var body order.Letters
	for range 1 + s.IntN(4)/3 {
		account, secret := s.anyAccount(), s.newSecret()
		if s.oneIn(10) {
			secret = oneOfThese(s.Rand, s.Regions[s.skerry.ID].Registrars...)
		}
		number := s.accounts[account].letterNumber + 1
		if s.oneIn(10) {
			number = uint32(s.IntN(4))
		}
		s.letters[account] = append(s.letters[account], secret)
		body.Letters = append(body.Letters, order.Letter{Account: account, Number: number, Key: secret.Key()})
	}
	return s.wish(body, s.anySigners()...)
}

func (s *claimSearch) wishClaim() claimWish {
	account, key, letter := s.anyAccount(), s.newSecret().Key(), s.newSecret()
	if printed := s.letters[account]; len(printed) > 0 {
		letter = printed[max(len(printed)-1-s.IntN(5)/3, 0)]
	}
	if s.oneIn(10) {
		key = s.accounts[account].member.Placeholder()
	}
	network, address, provedKey := s.Charter.Network, charter.Address{Region: s.skerry.ID, Account: account}, key
	provedBy := charter.Key{0xff} // nobody, if the proof is for something else
	switch s.IntN(16) {
	case 0:
		network[0]++
	case 1:
		address.Region = s.holm.ID
	case 2:
		address.Account++
	case 3:
		provedKey = s.newSecret().Key()
	default:
		provedBy = letter.Key()
	}
	claim := order.ClaimAccount{Account: account, Key: key, Proof: order.NewClaim(network, address, provedKey, letter).Proof}
	return claimWish{s.wish(claim, s.anySigners()...).Signed, provedBy}
}

func (s *claimSearch) wishOfRegistrars() claimWish {
	account := oneOfThese(s.Rand, slices.Sorted(maps.Keys(s.accounts))...)
	var body order.Body
	switch s.IntN(8) {
	case 0, 1:
		body = order.Recover{Account: account, Key: s.newSecret().Key(), Replaces: s.accounts[account].lastRecovery}
	case 2:
		body = order.Freeze{Account: account, Frozen: true}
	case 3:
		body = order.Close{Account: account}
	default:
		var open order.Open
		for range 1 + s.IntN(2) {
			open.Members = append(open.Members, order.Member{Key: order.MemberHash{byte(s.IntN(9))}.Placeholder(), Name: fmt.Sprint("name ", s.IntN(1e6))})
		}
		body = open
	}
	return s.wish(body, s.Regions[s.skerry.ID].Registrars...)
}

func (s *claimSearch) replaceOfficer() {
	keys, entry, successor := s.Regions[s.skerry.ID], *s.Charter.Region(s.skerry.ID), s.newSecret()
	seat := oneOfThese(s.Rand, &keys.Registrars[0], &keys.Registrars[1], &keys.Treasurer)
	leaver := (*seat).Key()
	*seat = successor
	entry.Registrars, entry.Treasurers = slices.Clone(entry.Registrars), slices.Clone(entry.Treasurers)
	for _, office := range [][]charter.Key{entry.Registrars, entry.Treasurers} {
		if at := slices.Index(office, leaver); at >= 0 {
			office[at] = successor.Key()
		}
	}
	s.officers = append(s.officers, successor)
	s.skerry.Unload([][]byte{s.Amend(entry)})
	s.tell("officer %.8s leaves", leaver)
	s.lapse("a letter lapsed with its officer", func(a rollAccount) bool { return slices.Contains(a.letterBy, leaver) })
}

func (s *claimSearch) lapse(why string, does func(rollAccount) bool) {
	for id, account := range s.accounts {
		if does(account) {
			account.lapsed = why
			s.accounts[id] = account
		}
	}
}

func (s *claimSearch) takeBackup() {
	s.backup, s.backupModel = s.skerry.Books.Clone(), s.claimModel.clone()
	s.tell("backup")
}

// restoreBackup also holds that neither order passes the fence.
func (s *claimSearch) restoreBackup() {
	amendments := s.skerry.Notices()
	s.restore(s.skerry, s.backup)
	s.skerry.Unload(amendments)
	s.claimModel = s.backupModel.clone()
	s.tell("restore")
	s.skerry.Unload([][]byte{s.NewGeneration(s.skerry.ID)})
	for _, wish := range []claimWish{s.wishLetters(), s.wishClaim()} {
		if _, _, err := s.skerry.Submit(wish.Signed); err == nil {
			s.fail("%s passed the fence", wish.Body.Kind())
		}
	}
	lifted, _, err := s.skerry.Submit(s.reconciliation(s.skerry, order.Reconcile{}))
	if err != nil || lifted.Refusal != ledger.Accepted {
		s.fail("the fence stays up: %v, %s", err, lifted.Refusal.Code())
	}
	s.generation++
	s.lapse("a letter lapsed at a restore", func(rollAccount) bool { return true })
}

// send holds the ledger's answer to the model's.
func (s *claimSearch) send(wish claimWish) {
	receipt, replayed, err := s.skerry.Submit(wish.Signed)
	got := receipt.Refusal.Code()
	if err != nil {
		got = "rejected"
	}
	s.tell("%s %s %.120s by %.8s: %s %v", wish.ID, wish.Body.Kind(), fmt.Sprintf("%+v", wish.Body), wish.Keys(), got, err)
	want := "rejected"
	first, answered := s.answers[wish.ID]
	if signers := s.entitledTo(wish); answered {
		want = first.Code()
	} else if len(signers) > 0 && wish.Generation == s.generation {
		s.answers[wish.ID] = s.decide(wish, signers, receipt.Number)
		want = s.answers[wish.ID].Code()
	}
	if got != want || replayed != answered {
		s.fail("the answer is %s (replayed: %t), want %s (%t)", got, replayed, want, answered)
	}
	if replayed {
		got = "replayed"
	}
	s.met[wish.Body.Kind().String()+" "+got] = true
}

// entitledTo returns the signers who count, if they are enough.
func (s *claimSearch) entitledTo(wish claimWish) []charter.Key {
	entry := s.Charter.Region(s.skerry.ID)
	serving := entry.Registrars
	if wish.Body.Kind() == order.KindLetters {
		serving = slices.Concat(serving, entry.Treasurers)
	}
	signers := slices.DeleteFunc(wish.Keys(), func(key charter.Key) bool { return !slices.Contains(serving, key) })
	if wish.Body.Kind() == order.KindRecover && len(signers) < 2 {
		return nil
	}
	return signers
}

// decide takes from the ledger only the number of the first account that was opened.
func (s *claimSearch) decide(wish claimWish, signers []charter.Key, opened uint64) ledger.Refusal {
	switch body := wish.Body.(type) {
	case order.Letters:
		return s.decideLetters(body, signers)
	case order.Open:
		return s.decideOpen(body, charter.AccountID(opened))
	case order.ClaimAccount:
		return s.change(body.Account, func(a *rollAccount) ledger.Refusal { return s.decideClaim(a, wish, signers) })
	case order.Recover:
		return s.change(body.Account, func(a *rollAccount) ledger.Refusal {
			if body.Replaces != a.lastRecovery {
				return ledger.Superseded
			}
			a.holder, a.lastRecovery = body.Key, wish.Digest()
			return ledger.Accepted
		})
	case order.Freeze:
		return s.change(body.Account, func(a *rollAccount) ledger.Refusal { a.frozen = true; return ledger.Accepted })
	}
	return s.change(wish.Body.(order.Close).Account, func(a *rollAccount) ledger.Refusal {
		if a.closed {
			return ledger.AccountClosed
		}
		a.closed = true
		return ledger.Accepted
	})
}

func (s *claimSearch) change(id charter.AccountID, edit func(*rollAccount) ledger.Refusal) ledger.Refusal {
	account, found := s.accounts[id]
	switch {
	case id == charter.Treasury:
		return ledger.NotForTreasury
	case id == s.ada.Account:
		return ledger.AlreadyClaimed
	case !found:
		return ledger.NoSuchAccount
	}
	refusal := edit(&account)
	s.accounts[id] = account
	return refusal
}

func (s *claimSearch) decideLetters(body order.Letters, signers []charter.Key) ledger.Refusal {
	before := maps.Clone(s.accounts)
	for _, letter := range body.Letters {
		refusal := s.change(letter.Account, func(a *rollAccount) ledger.Refusal {
			switch {
			case !a.unclaimed():
				return ledger.AlreadyClaimed
			case letter.Number != a.letterNumber+1 || a.letterNumber != before[letter.Account].letterNumber:
				return ledger.Superseded
			}
			a.letterNumber, a.letterKey, a.letterBy, a.lapsed = letter.Number, letter.Key, signers, ""
			return ledger.Accepted
		})
		if refusal != ledger.Accepted {
			s.accounts = before
			return refusal
		}
	}
	return ledger.Accepted
}

func (s *claimSearch) decideClaim(a *rollAccount, wish claimWish, signers []charter.Key) ledger.Refusal {
	isStranger := func(key charter.Key) bool { return key != a.letterKey && !slices.Contains(a.letterBy, key) }
	switch key := wish.Body.(order.ClaimAccount).Key; {
	case !a.unclaimed():
		return ledger.AlreadyClaimed
	case a.closed:
		return ledger.AccountClosed
	case a.letterNumber == 0 || wish.provedBy != a.letterKey:
		return ledger.WrongLetter
	case a.lapsed != "":
		s.met[a.lapsed] = true
		return ledger.WrongLetter
	case !slices.ContainsFunc(signers, isStranger):
		return ledger.OwnLetter
	case key == a.holder:
		return ledger.KeyKnown
	default:
		a.holder, a.lastRecovery = key, wish.Digest()
		return ledger.Accepted
	}
}

func (s *claimSearch) decideOpen(body order.Open, first charter.AccountID) ledger.Refusal {
	taken := map[charter.Key]bool{}
	for _, account := range s.accounts {
		taken[account.member.Placeholder()] = taken[account.member.Placeholder()] || !account.closed
	}
	for _, member := range body.Members {
		if taken[member.Key] {
			return ledger.AlreadyMember
		}
		taken[member.Key] = true
	}
	for i, member := range body.Members {
		hash, _ := order.ParsePlaceholder(member.Key)
		s.accounts[first+charter.AccountID(i)] = rollAccount{member: hash, holder: member.Key}
	}
	return ledger.Accepted
}

// compare holds that each account has one live key, which is the model's, and that no order has moved money or thawed it.
func (s *claimSearch) compare() {
	if have := s.skerry.View.Totals().Accounts; have != 3+len(s.accounts) {
		s.fail("there are %d accounts, want %d beside the treasury, Ada and Ben", have, len(s.accounts))
	}
	for id, want := range s.accounts {
		got, _ := s.skerry.View.Account(id)
		live := slices.DeleteFunc(slices.Clone(got.Keys), func(key ledger.AccountKey) bool { return key.Revoked })
		if !slices.Equal(live, []ledger.AccountKey{{Key: want.holder}}) || got.Unclaimed() != want.unclaimed() ||
			got.Frozen != want.frozen || got.Closed != want.closed || s.skerry.Balance(id) != 0 || s.skerry.View.Letter(id).Number != want.letterNumber {
			s.fail("account %d is %+v, want %+v", id, got, want)
		}
	}
	s.has(s.ada, 100)
}
