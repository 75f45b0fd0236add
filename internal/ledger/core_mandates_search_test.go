package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A mandateSearch gives random orders to a ledger, and holds each answer to a model of the specification.
// The model knows nothing of balances or limits. For those it asks a twin ledger, which gets every other
// order too, and in which each collection is a plain payment by the payer.
type mandateSearch struct {
	*walk
	networks       [2]*ledgertest.Network
	real, twin     *ledgertest.Region
	payers, payees []ledgertest.Member
	model          mandateModel
	backup         *mandateBackup
	delayed        []delayedOrder
	answers        map[*order.Signed]ledger.Receipt // those that the books remember
	given          []*order.Signed
	keysMade       int
}

type mandateBackup struct {
	books   [2]*ledgertest.Books
	model   mandateModel
	answers int // how many of given it has
}

// A delayedOrder was signed at one desk, and arrives after others' orders.
type delayedOrder struct {
	signed  *order.Signed
	version int // of the payer's mandates, as its signer saw them
}

func TestMandatesTakeEachPeriodOnceAndOnlyWhatWasAllowed(t *testing.T) {
	randomSearch{fixedSeeds: 30, freshSeeds: 30, moves: 400, begin: newMandateSearch}.mustMeet(t,
		"give accepted", "give superseded", "give account_frozen", "give account_closed", "give payee_closed", "give unknown_payee", "give too_many_mandates",
		"end accepted", "end no_mandate", "collect wrong_period", "collect account_frozen", "collect payee_closed",
		"row accepted", "row already_collected", "row no_mandate", "row wrong_period", "row over_mandate", "row account_closed",
		"row account_frozen", "row insufficient_funds", "row over_daily_limit", "made room", "retry", "before a restore", "revoked signer",
	)
}

func newMandateSearch(w *walk) walker {
	s := &mandateSearch{walk: w, answers: map[*order.Signed]ledger.Receipt{}, model: mandateModel{}}
	s.networks = [2]*ledgertest.Network{ledgertest.New(1), ledgertest.New(1)}
	s.real, s.twin = s.networks[0].Ledgers[0], s.networks[1].Ledgers[0]
	for i := range 5 {
		member := s.real.Member(fmt.Sprint("member ", i), 60)
		s.twin.Member(fmt.Sprint("member ", i), 60)
		s.model[member.Account] = &modelPayer{keys: []*charter.Secret{member.Secret}}
		s.payers = append(s.payers, member)
	}
	s.payers, s.payees = s.payers[:4], slices.Concat(s.payers[3:], []ledgertest.Member{s.real.Treasury()}) // One is both.
	s.model[charter.Treasury] = &modelPayer{keys: []*charter.Secret{s.real.Treasury().Secret}}
	return s
}

func (s *mandateSearch) now() charter.Time { return s.networks[0].Now }

func (s *mandateSearch) move() {
	switch roll := s.IntN(100); {
	case roll < 20:
		s.offer(s.signGive(oneOfThese(s.Rand, s.payers...).Account, oneOfThese(s.Rand, "rent", "dues")))
	case roll < 25:
		payer := oneOfThese(s.Rand, s.payers...).Account
		s.offer(s.sign(payer, order.EndMandate{Payee: oneOfThese(s.Rand, s.payees...).Account, Name: oneOfThese(s.Rand, "rent", "dues")}))
	case roll < 58:
		s.offer(s.signCollect())
	case roll < 64 && len(s.delayed) > 0:
		at := s.IntN(len(s.delayed))
		late := s.delayed[at]
		s.delayed = slices.Delete(s.delayed, at, at+1)
		s.submit(late)
	case roll < 68 && len(s.given) > 0:
		s.retry(oneOfThese(s.Rand, s.given...))
	case roll < 80:
		s.moveClock()
	case roll < 96:
		s.changeAccount()
	case roll < 97 && s.IntN(3) == 0:
		s.crowd()
	case roll < 98:
		s.real.Flush()
		s.real.Restart(s.real.Books)
	case roll < 99 || s.backup == nil:
		s.real.Flush()
		s.twin.Flush()
		s.backup = &mandateBackup{[2]*ledgertest.Books{s.real.Books.Clone(), s.twin.Books.Clone()}, s.model.clone(), len(s.given)}
		s.tell("backup")
	default:
		s.restore()
	}
}

func (s *mandateSearch) sign(account charter.AccountID, body order.Body) delayedOrder {
	return delayedOrder{s.real.Sign(account, body, oneOfThese(s.Rand, s.model[account].keys...)), s.model[account].version}
}

func (s *mandateSearch) interval() order.Interval {
	return oneOfThese(s.Rand, order.Day, order.Day, order.Day, order.Day, order.Week, order.Month)
}

func (s *mandateSearch) signGive(payer charter.AccountID, name string) delayedOrder {
	give := order.GiveMandate{Payee: oneOfThese(s.Rand, s.payees...).Account, Name: name, Cap: charter.Amount(5 + s.IntN(20)), Every: s.interval()}
	if s.IntN(30) == 0 {
		give.Payee = 99
	}
	offered := s.sign(payer, give)
	if s.IntN(2) == 0 {
		offered.signed = s.real.Naming(offered.signed, oneOfThese(s.Rand, s.model[payer].keys...))
	}
	return offered
}

func (s *mandateSearch) signCollect() delayedOrder {
	collect := order.Collect{Name: oneOfThese(s.Rand, "rent", "dues"), Period: s.interval().At(s.now())}
	collect.Period.Number += oneOfThese[uint32](s.Rand, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, ^uint32(0))
	for range 1 + s.IntN(5) {
		from := oneOfThese(s.Rand, s.payers...).Account
		if s.IntN(20) == 0 {
			from = oneOfThese[charter.AccountID](s.Rand, charter.Treasury, 99)
		}
		collect.Rows = append(collect.Rows, order.Charge{From: from, Amount: charter.Amount(1 + s.IntN(18))})
	}
	return s.sign(oneOfThese(s.Rand, s.payees...).Account, collect)
}

func (s *mandateSearch) offer(o delayedOrder) {
	if s.IntN(8) == 0 {
		s.delayed = append(s.delayed, o)
	} else {
		s.submit(o)
	}
}

// crowd gives one payer more mandates than she has room for, and ends most of them.
func (s *mandateSearch) crowd() {
	payer := oneOfThese(s.Rand, s.payers...).Account
	for i := range ledger.MaxMandates + 2 {
		s.submit(s.signGive(payer, fmt.Sprint("fee ", i)))
	}
	for _, m := range slices.Clone(s.model[payer].mandates) {
		if s.IntN(4) > 0 {
			s.submit(s.sign(payer, order.EndMandate{Payee: m.payee, Name: m.name}))
		}
	}
}

func (s *mandateSearch) submit(o delayedOrder) {
	signed, lines := o.signed, len(s.real.Books.Events)
	receipt, replayed, err := s.real.Submit(signed)
	s.tell("account %d: %s %+v: %s, %v", signed.Account, signed.Body.Kind(), signed.Body, receipt.Refusal.Code(), err)
	switch {
	case !s.model[signed.Account].holds(signed.Signers[0].Key):
		if s.met["revoked signer"] = true; !errors.Is(err, ledger.ErrNotEntitled) {
			s.fail("a revoked key was not turned away")
		}
		return
	case signed.Generation < s.real.Fence().Generation:
		if s.met["before a restore"] = true; !errors.Is(err, ledger.ErrBeforeRestore) {
			s.fail("an order from before the restore was not turned away")
		}
		return
	case err != nil || replayed:
		s.fail("a new order was not decided")
	}
	s.given, s.answers[signed] = append(s.given, signed), receipt
	var want ledger.Refusal
	var verb string
	switch body := signed.Body.(type) {
	case order.GiveMandate:
		verb, want = "give", s.judgeGive(o, body)
	case order.EndMandate:
		verb, want = "end", s.model[signed.Account].end(body)
	case order.Collect:
		verb, want = "collect", s.judgeCollect(signed, body, receipt, lines)
	}
	if s.met[verb+" "+want.Code()] = true; receipt.Refusal != want {
		s.fail("the answer should be %s", want.Code())
	}
}

func (s *mandateSearch) retry(signed *order.Signed) {
	s.met["retry"] = true
	if receipt, replayed, err := s.real.Submit(signed); err != nil || !replayed || receipt != s.answers[signed] {
		s.fail("a retry of %+v got %+v, %v, and not %+v", signed.Body, receipt, err, s.answers[signed])
	}
}

func (s *mandateSearch) moveClock() {
	const hour = 60 * 60 * 1000
	to := s.now() + hour*oneOfThese[charter.Time](s.Rand, 1, 7, 24, 24, 24, 24, 24, 24*8, 24*31, -24, -24*15)
	if s.IntN(4) == 0 {
		to = s.interval().At(to).End() - charter.Time(s.IntN(2))
	}
	s.networks[0].Now, s.networks[1].Now = to, to
	s.tell("the time is %d", to)
}

// both gives an order that is not about mandates to the two ledgers, which must answer alike.
func (s *mandateSearch) both(what any, give func(*ledgertest.Region) ledger.Receipt) bool {
	got, want := give(s.real).Refusal, give(s.twin).Refusal
	if s.tell("%T %+v: %s", what, what, got.Code()); got != want {
		s.fail("had the collections been payments, the answer would be %s", want.Code())
	}
	return got == ledger.Accepted
}

func (s *mandateSearch) changeAccount() {
	account := oneOfThese(s.Rand, append(s.payees[:2:2], s.payers...)...).Account
	payer := s.model[account]
	byMember := func(body order.Body) bool {
		return s.both(body, func(r *ledgertest.Region) ledger.Receipt { return r.Order(account, body, payer.keys[0]) })
	}
	byRegistrars := func(body order.Body) bool {
		return s.both(body, func(r *ledgertest.Region) ledger.Receipt { return r.AsRegistrars(body) })
	}
	s.keysMade++
	fresh := s.networks[0].Secret(fmt.Sprint("device ", s.keysMade))
	s.tell("account %d:", account)
	switch roll := s.IntN(60); {
	case roll < 24:
		to := charter.Address{Region: s.real.ID, Account: oneOfThese(s.Rand, s.payers...).Account}
		byMember(order.Pay{To: to, Amount: charter.Amount(1 + s.IntN(20))})
	case roll < 32:
		byMember(order.SetLimit{Daily: charter.Amount(10 + s.IntN(20))})
	case roll < 38:
		if byMember(order.AddKey{Key: fresh.Key()}) {
			payer.keys = append(payer.keys, fresh)
		}
	case roll < 43:
		if revoked := oneOfThese(s.Rand, payer.keys...); byMember(order.RevokeKey{Key: revoked.Key()}) {
			payer.keys = slices.DeleteFunc(payer.keys, func(held *charter.Secret) bool { return held == revoked })
		}
	case roll < 46:
		if byRegistrars(order.Recover{Account: account, Key: fresh.Key()}) {
			payer.keys = []*charter.Secret{fresh}
		}
	case roll < 59:
		if frozen := s.IntN(4) == 0; byRegistrars(order.Freeze{Account: account, Frozen: frozen}) {
			payer.frozen = frozen
		}
	default:
		payer.closed = byRegistrars(order.Close{Account: account}) || payer.closed
	}
}

// restore leaves the forgotten orders to be sent again. Behind the fence a mandate can be ended, and nothing collected.
func (s *mandateSearch) restore() {
	s.tell("restore")
	for i, region := range []*ledgertest.Region{s.real, s.twin} {
		region.Restart(s.backup.books[i])
		region.PutUpFence()
		region.NumberFence(s.Uint64())
		region.Unload([][]byte{s.networks[i].NewGeneration(region.ID)})
	}
	for _, forgotten := range s.given[s.backup.answers:] {
		s.delayed = append(s.delayed, delayedOrder{signed: forgotten})
	}
	s.model, s.given, s.backup = s.backup.model, s.given[:s.backup.answers], nil
	s.delayed = slices.DeleteFunc(s.delayed, func(o delayedOrder) bool { return !s.model[o.signed.Account].holds(o.signed.Signers[0].Key) })
	payer := oneOfThese(s.Rand, s.payers...).Account
	for _, barred := range []delayedOrder{s.signCollect(), s.signGive(payer, "rent")} {
		if _, _, err := s.real.Submit(barred.signed); !errors.Is(err, ledger.ErrFenced) {
			s.fail("behind the fence, %+v got %v", barred.signed.Body, err)
		}
	}
	s.submit(s.sign(payer, order.EndMandate{Payee: s.payees[0].Account, Name: "rent"}))
	s.both("lift", func(r *ledgertest.Region) ledger.Receipt {
		return r.AsTrustees(order.Reconcile{Fence: r.Fence().Number})
	})
}
