package ledger_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A thief holds the checkpoint keys that Skerry was founded with, and signs for Holm.
type thief struct {
	*story
	secret *charter.Secret
}

func rob(t *testing.T) thief {
	s := tell(t)
	return thief{s, s.Secret("thief")}
}

// forge makes up one record, beyond a gap.
func (f thief) forge(kind certificate.Kind, leaf []byte) []byte {
	return f.forgeAt(kind, f.holm.BeyondAGap(f.skerry.Stream(2, kind)), leaf)
}

func (f thief) forgeAt(kind certificate.Kind, index uint64, leaf []byte) []byte {
	return f.Forge(f.skerry.Stream(2, kind), 0, index, leaf)
}

func (f thief) mint(amount charter.Amount) []byte {
	return f.forge(exports, (&certificate.Export{Payer: 1, Payee: f.cai.Account, Amount: amount}).AppendLeaf(nil))
}

func (f thief) tellHolm(record certificate.Control) {
	f.Helper()
	f.takes(f.holm, f.forge(control, record.AppendLeaf(nil)), nil)
}

// tellAdasPurse gives a change her true deed.
func (f thief) tellAdasPurse(change certificate.VisitorChange) {
	f.Helper()
	change.Home = f.ada.Account
	f.tellHolm(certificatetest.WithDeed(1, f.ada.Deed(f.holm), change))
}

// hisPurse returns the first on Holm that has the thief's key.
func (f thief) hisPurse() ledgertest.Member {
	return ledgertest.Member{Region: f.holm, Account: f.holm.View.AccountsOf(f.secret.Key(), 1)[0], Secret: f.secret}
}

func (f thief) statement(lie func(*certificate.Statement)) []byte {
	forged := f.skerry.Statement(f.Now)
	forged.Epoch = 0
	forged.Number += 1000
	lie(forged)
	return forged.Seal(f.Quorum(1, forged))
}

// cure is the manual's, and returns once Holm has applied it and has heard nothing else.
func (f thief) cure() {
	amendment := [][]byte{f.Cure(1)}
	f.skerry.Unload(amendment)
	f.holm.Unload(amendment)
	f.holm.Restart(f.holm.Books)
}

// inDoubt checks that an order at a purse is turned away, and leaves no trace.
func (f thief) inDoubt(purse ledgertest.Member, body order.Body) {
	f.Helper()
	f.rejected(purse.Region, purse.Region.Sign(purse.Account, body, purse.Secret), ledger.ErrInDoubt)
}

// tradesAsBefore uses exports, purses and statements in both directions.
func (f thief) tradesAsBefore() {
	f.Helper()
	f.Settle()
	before := f.cai.Balance()
	for range 3 {
		f.accepted(f.ben.Pay(f.cai, 10))
		f.accepted(f.ada.Order(order.LoadPurse{Region: 2, Amount: 5}))
		f.Settle()
		f.accepted(f.ada.In(f.holm).Pay(f.cai, 5))
		f.accepted(f.cai.Pay(f.ben, 1))
		f.Settle()
	}
	f.has(f.cai, before+42)
	for _, region := range f.Ledgers {
		if halts := region.View.Halts(); len(halts) > 0 {
			f.Fatalf("region %d is halted: %s", region.ID, halts[0].Why)
		}
	}
	if report := audit.Statements(f.Charter, f.holm.Notices()); !report.Settled {
		f.Errorf("the audit says %+v", report)
	}
}

func TestOldKeysCertifyOnlyWhatWasWrittenInTheirTime(t *testing.T) {
	f := rob(t)
	f.adaExports(10)
	slowBoat := f.skerry.Slice(f.holm, exports, 0, 1)
	copied := f.Open(1, f.skerry.Books.Clone())

	f.takes(f.skerry, f.Rotate(1), nil)
	f.takes(f.holm, f.skerry.Slice(f.holm, exports, 0, 1), certificate.ErrUnknownSigner)
	f.holm.Unload(f.skerry.Notices())
	f.adaExports(20)
	f.holm.Unload(f.skerry.Notices()) // A later statement does not loosen the limit.
	f.holm.Restart(f.holm.Books)

	copied.Order(f.ben.Account, order.Pay{To: f.cai.Address(), Amount: 99}, f.ben.Secret)
	f.takes(f.holm, copied.Slice(f.holm, exports, 1, 2), ledger.ErrRetiredKeys)
	f.takes(f.holm, slowBoat, nil)
	f.has(f.cai, 10)
	f.Settle()
	f.has(f.cai, 30)
}

// Replacing a node begins an epoch in which the thief's three keys still serve.
func TestAThiefsOwnWordDoesNotKeepHisKeysAlive(t *testing.T) {
	f := rob(t)
	entry := *f.Charter.Region(1)
	f.Regions[1].Nodes[6] = f.NodeKeys("successor")
	entry.Nodes = append(slices.Clone(entry.Nodes[:4]), f.Regions[1].Nodes[6].Public(6))
	replacement := [][]byte{f.Amend(entry)}
	f.skerry.Unload(replacement)
	f.holm.Unload(replacement)
	f.takes(f.holm, f.statement(func(s *certificate.Statement) {
		s.Epoch = 1
		s.Pairs[0].ExportsMade = certificate.Ceiling(0)
	}), nil)

	f.takes(f.skerry, f.Rotate(1), nil)
	f.holm.Unload(f.skerry.Notices())
	f.holm.Take(f.mint(1_000_000))
	f.has(f.cai, 0)
}

func TestAfterTheCureNothingIsTakenUnderTheOldKeys(t *testing.T) {
	f := rob(t)
	f.cure()
	for range 2 {
		f.takes(f.holm, f.mint(1_000_000), ledger.ErrRetiredKeys)
		f.takes(f.holm, f.forge(control, certificate.SendHome{Home: f.ada.Account}.AppendLeaf(nil)), ledger.ErrRetiredKeys)
		for _, region := range f.Ledgers {
			f.takes(region, f.statement(func(s *certificate.Statement) { s.Pairs[0].Halted = true }), certificate.ErrVoidKeys)
		}
		f.tradesAsBefore()
		f.takes(f.skerry, f.Rotate(1), nil) // The next keys' statements limit older ones, and revive none.
		f.Settle()
	}
}

func TestWhateverAThiefLeftBehindEndsWithTheCure(t *testing.T) {
	load := func(rank uint64) func(thief) {
		return func(f thief) {
			load := certificatetest.FoundingLoad(1, certificate.Export{Payer: f.ada.Account, Amount: 1, Purpose: certificate.Purse, Keys: []charter.Key{f.secret.Key()}, KeysAsOf: rank})
			f.takes(f.holm, f.forge(exports, load.AppendLeaf(nil)), nil)
		}
	}
	stating := func(to int, lie func(*certificate.Statement)) func(thief) {
		return func(f thief) { f.Ledgers[to].Take(f.statement(lie)) }
	}
	numbered := func(number uint64) func(*certificate.Statement) {
		return func(s *certificate.Statement) { s.Number = number }
	}
	for name, plant := range map[string]func(thief){
		"a load of the highest rank": load(math.MaxUint64),
		"a purse that he founded": func(f thief) {
			f.tellHolm(certificatetest.FoundingChange(1, certificate.VisitorChange{Home: f.ada.Account, Keys: []charter.Key{f.secret.Key()}}))
		},
		"a purse of level 1": func(f thief) {
			f.tellHolm(certificate.VisitorChange{Home: f.ada.Account, Keys: []charter.Key{f.secret.Key()}})
			f.tellHolm(certificate.SendHome{Home: f.ada.Account, Before: 1 << 62, Number: 1 << 62})
		},
		"a purse with his key alone": func(f thief) {
			f.tellAdasPurse(certificate.VisitorChange{Keys: []charter.Key{f.secret.Key()}})
		},
		"a frozen purse": func(f thief) {
			f.tellAdasPurse(certificate.VisitorChange{Keys: []charter.Key{f.ada.Secret.Key()}, Frozen: true})
		},
		"a recall of every load to come": func(f thief) {
			f.tellHolm(certificate.Recall{Home: f.ada.Account, Anchor: f.ada.Anchor(f.holm), Stamp: math.MaxUint64})
		},
		"a checkpoint at the next generation's floor": func(f thief) {
			f.holm.Take(f.forgeAt(exports, certificate.Ceiling(0), (&certificate.Export{Payee: 99, Amount: 1}).AppendLeaf(nil)))
		},
		"a statement about the next generation": stating(1, func(s *certificate.Statement) {
			s.Pairs[0].Generation = 1
			s.Pairs[0].ExportsMade = certificate.Ceiling(certificate.Floor(1))
		}),
		"a statement that says there is a fork":        stating(1, func(s *certificate.Statement) { s.Pairs[0].Halted = true }),
		"a statement with its generation's top number": stating(1, numbered(certificate.Ceiling(0))),
		"the same, handed to its author":               stating(0, numbered(certificate.Ceiling(0))),
		"nearly the last number, handed to its author": stating(0, numbered(math.MaxUint64-2)),
	} {
		t.Run(name, func(t *testing.T) {
			f := rob(t)
			f.accepted(f.ada.Order(order.LoadPurse{Region: 2, Amount: 20}))
			f.Settle()
			plant(f)
			f.Settle()
			f.cure()
			f.tradesAsBefore()
			f.mayNotSpend(with(f.ada.In(f.holm), f.secret))
			if his := f.holm.View.AccountsOf(f.secret.Key(), 1); len(his) > 0 {
				t.Errorf("the thief still has a key of account %d", his[0])
			}
		})
	}
}

func TestAPurseIsNotSpentBetweenTheCureAndItsHomesWord(t *testing.T) {
	f := rob(t)
	f.accepted(f.ada.Order(order.LoadPurse{Region: 2, Amount: 20}))
	f.Settle()
	for _, account := range []charter.AccountID{f.ada.Account, 77} {
		load := certificatetest.FoundingLoad(1, certificate.Export{Payer: account, Amount: 9, Purpose: certificate.Purse, Keys: []charter.Key{f.secret.Key()}, KeysAsOf: 5})
		f.takes(f.holm, f.forge(exports, load.AppendLeaf(nil)), nil)
	}
	madeUp := ledgertest.Member{Region: f.skerry, Account: 77, Secret: f.secret}.In(f.holm)
	f.cure()
	f.inDoubt(f.hisPurse(), order.Pay{To: f.cai.Address(), Amount: 1})
	f.Settle()
	f.accepted(f.ada.In(f.holm).Pay(f.cai, 1))
	f.inDoubt(madeUp, order.Pay{To: f.cai.Address(), Amount: 1})
}

func TestEveryTrueExportSettlesOnceAfterTheCure(t *testing.T) {
	f := rob(t)
	f.accepted(f.holm.AsTrustees(order.SetCap{Source: 1, Cap: 50}))
	f.adaExports(10, 20, 30)
	f.takes(f.holm, f.skerry.Slice(f.holm, exports, 0, 1), nil)
	if counts := f.takes(f.holm, f.mint(1000), nil); counts.Waiting != 1 {
		t.Fatalf("the forgery is not held: %+v", counts)
	}
	slowBoat := f.skerry.Slice(f.holm, exports, 1, 2)
	f.cure()
	f.accepted(f.holm.AsTrustees(order.SetCap{Source: 1}))
	f.holm.Unload([][]byte{slowBoat})
	f.Settle()
	f.has(f.cai, 10)
	f.has(f.ada, 90)
}

func TestAStatementByOldKeysCannotDisplaceOneByNew(t *testing.T) {
	f := rob(t)
	f.takes(f.holm, f.statement(func(*certificate.Statement) {}), nil)
	f.takes(f.skerry, f.Rotate(1), nil)
	f.Settle()
	f.holm.Take(f.statement(func(s *certificate.Statement) { s.Number += 1000 }))
	for held := range f.holm.View.NoticesOf(ledger.Statement, 1) {
		if held.Epoch != 1 {
			t.Errorf("the statement held is of epoch %d", held.Epoch)
		}
	}
}

// No root vouches for a closed generation's exports, so a confirmation could not show what it decided.
func TestAnOutcomeDecidesNothingOfAnotherGenerationThanItsRoots(t *testing.T) {
	f := rob(t)
	f.accepted(f.ada.Pay(f.cai, 10))
	f.Settle()
	stranded := f.accepted(f.cai.Pay(f.ada, 1))
	f.takes(f.holm, f.NewGeneration(f.holm.ID), nil)
	f.holm.MarkReconciled()
	index := f.accepted(f.cai.Pay(f.ada, 1))
	outcome := certificate.Outcome{Judged: f.holm.Checkpoint(f.holm.Stream(f.skerry.ID, exports), index+1).Head}
	outcome.Add(stranded, certificate.Imported)

	_, err := f.holm.Take(f.forge(control, outcome.AppendLeaf(nil)))
	if !errors.Is(err, ledger.ErrFork) {
		t.Errorf("the error is %v", err)
	}
	f.holm.Confirm(f.skerry)
}
