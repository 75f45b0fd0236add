package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// What some entries cost beyond their size. None of these grows with history.
const (
	// A refund walks back through one stride of postings, each perhaps on a page of its own.
	costOfAWalk = stride * (pageBytes + 1024)
	// A step of Release, or as much of a slice as one entry may take.
	costOfAStep = 1 << 20
	// An amendment, or the lifting of a fence, may save every peer.
	costPerPeer = 2 << 10
	// From level 2 on a purse's row has its deed. A new key reads that twice, writes it, and sends it.
	costPerDeed = 2 << 10
)

var attacks = map[string]func(*victim){
	"ids clash with a payroll":        clashWithAPayroll,
	"refunds walk among payrolls":     refundAmongPayrolls,
	"long runs, here and abroad":      payLongRuns,
	"an account with every feature":   useEveryFeature,
	"small loads of a full purse":     loadFullPurses,
	"purses without number":           openPurses,
	"purses in succession":            succeedPurses,
	"a full deed in every region":     fillDeeds,
	"standing allowances":             askForTopUps,
	"exports wait one by one":         waitOneByOne,
	"cancels hop between slices":      cancelBetweenSlices,
	"outcomes on a long pending list": settleALongList,
	"outcomes that name purses":       namePurses,
	"restatements that end and end":   endRestatements,
	"answers to a recall":             answerRecalls,
	"long histories of keys":          tellKeyHistories,
	"words that name revoked keys":    nameRevokedKeys,
	"words that list barred keys":     listBarredKeys,
	"statements with many gaps":       stateManyGaps,
	"suspensions, again and again":    suspendAgainAndAgain,
	"letters, again and again":        replaceLettersAndClaim,
	"mandates that make room":         churnMandates,
	"a restart with every peer":       restartEveryPeer,
	"reports of revocations":          reportToHome,
	"answers to reports":              answerReports,
}

// Each entry is measured on the real store, those that prepare an attack too. A new kind of
// order or of control record fails here until some attack uses it, and so until it has a rule.
func TestNoEntryCostsMuchMoreThanItsSizeWhateverCameBefore(t *testing.T) {
	var seen kindsSeen
	ran := 0
	levels := []charter.Level{charter.Floor, charter.NewestLevel}
	for name, attack := range attacks {
		for _, level := range levels {
			t.Run(fmt.Sprint(name, " at level ", level), func(t *testing.T) {
				attack(newVictim(t, level, &seen))
				ran++
			})
		}
	}
	if ran < len(attacks)*len(levels) {
		return
	}
	for tag := range 256 {
		if name := order.Kind(tag).String(); !strings.HasPrefix(name, "kind_") && !seen.orders[tag] {
			t.Errorf("no attack gives an order of kind %s", name)
		}
		_, err := certificate.ParseControl([]byte{byte(tag)})
		unknown := err != nil && strings.Contains(err.Error(), "no control record")
		if !unknown && !seen.controls[tag] {
			t.Errorf("no attack sends a control record with the tag %d", tag)
		}
	}
}

func (v *victim) want(what string, got, want int) {
	v.Helper()
	if got != want {
		v.Fatalf("%s: %d, want %d", what, got, want)
	}
}

// refusedPayroll is as long as an order can be, and costs its payer nothing.
func (v *victim) refusedPayroll() *order.Signed {
	share := order.Share{To: trudy, Amount: charter.MaxAmount, Memo: strings.Repeat("x", order.MaxMemoBytes)}
	payroll := v.signed(mallory, order.PayMany{Shares: slices.Repeat([]order.Share{share}, order.MaxList)}, keyOf(mallory, 0))
	check(v.try(payroll))
	return payroll
}

func clashWithAPayroll(v *victim) {
	payroll := v.refusedPayroll()
	small := payroll.Order
	small.Body = order.Pay{To: charter.Address{Region: home}, Amount: 1}
	if _, err := v.try(check(small.With(payroll.Signers...))); !errors.Is(err, ledger.ErrIDReused) {
		v.Fatalf("the clash got %v", err)
	}
	if receipt, err := v.try(payroll); err != nil || receipt.Refusal != ledger.InsufficientFunds || receipt.Time != victimsTime {
		v.Fatalf("the retry got %+v and %v", receipt, err)
	}

	// To withdraw an invitation is to look up the id of its enrolment.
	invitation := keyOf(9, 9)
	v.asRegistrars(order.Invite{Invitation: invitation})
	long := v.byRegistrars(order.Open{Members: slices.Repeat([]order.Member{{Name: strings.Repeat("x", 100)}}, order.MaxList)})
	long.Order.ID = order.EnrolID(invitation)
	check(v.try(check(long.Order.With(long.Signers...))))
	check(v.try(v.byRegistrars(order.Withdraw{Invitation: invitation})))
}

func refundAmongPayrolls(v *victim) {
	for range stride {
		v.as(mallory, order.Pay{To: charter.Address{Region: home, Account: trudy}, Amount: 5})
		v.refusedPayroll()
		v.export(abroad, 30) // These turn the page.
	}
	var paid ledger.Posting
	check(0, v.store.View(func(view *View) error {
		if view.Level() >= charter.Level3 {
			paid, _ = view.Posting(trudy, 2)
		}
		return nil
	}))
	v.allow(costOfAWalk, func() { v.as(trudy, order.Refund{Posting: 2, Amount: 1, Received: paid.Time}) })
}

// payLongRuns has the shortest rows, each to another payee where it can.
func payLongRuns(v *victim) {
	if !v.switched() {
		return
	}
	for follows := range uint64(4) {
		run := order.PayRun{Run: "may", Follows: follows}
		for i := range charter.Amount(order.MaxList) {
			round := charter.Amount(follows / 2)
			row := order.RunRow{To: charter.Address{Region: home, Account: trudy}, Before: round*order.MaxList + i, Amount: 1}
			if follows%2 == 1 {
				row.To, row.Before = charter.Address{Region: abroad, Account: charter.AccountID(i)}, round
			}
			run.Rows = append(run.Rows, row)
		}
		v.as(mallory, run)
	}
}

// useEveryFeature gives the remaining kinds of order, for an account that has had a hundred
// keys, and has a purse and an allowance in every region.
func useEveryFeature(v *victim) {
	for device := range byte(100) {
		v.as(mallory, order.AddKey{Key: keyOf(mallory, device+1)})
		if device >= certificate.MaxKeys-2 {
			v.as(mallory, order.RevokeKey{Key: keyOf(mallory, device+1)})
		}
	}
	for _, region := range v.network.Charter.Regions[1:] {
		v.as(mallory, order.LoadPurse{Region: region.ID, Amount: 1})
		v.as(mallory, order.Standing{Region: region.ID, Cap: 9, Low: 1, High: 2})
	}
	for range 100 {
		v.as(mallory, order.LoadPurse{Region: abroad, Amount: 1})
	}
	v.as(mallory, order.Cancel{Destination: abroad, Index: 62})
	v.as(mallory, order.EndStanding{Region: abroad})
	v.as(mallory, order.SendHome{Region: abroad})
	perPurse := costPerPeer
	if v.switched() {
		perPurse += costPerDeed
	}
	v.allow(40*perPurse, func() { // Each purse is told.
		v.as(mallory, order.AddKey{Key: keyOf(mallory, 200)})
		v.as(mallory, order.RevokeKey{Key: keyOf(mallory, 200)})
		if v.switched() {
			v.as(mallory, order.SetLimit{Daily: 5})
			v.submit(check(v.unsigned(charter.Treasury, order.Propose{Orders: make([]byte, 100)}).Sign(v.network.Regions[home].Treasurer)))
			v.asRegistrars(order.GrantLimit{Account: mallory, Daily: 9})
			v.asRegistrars(order.Note{Errand: order.Statement, Account: mallory, Draft: make([]byte, 512)})
			v.asRegistrars(order.FileCards{Cards: slices.Repeat([]order.Card{{Account: mallory}}, order.MaxList)})
		}
		v.asRegistrars(order.Freeze{Account: mallory, Frozen: true})
		v.asRegistrars(order.SetBudget{Account: mallory, Times: 2})
		v.asRegistrars(order.Close{Account: mallory})
		v.asRegistrars(order.Recover{Account: mallory, Key: keyOf(mallory, 201)})
		if v.switched() {
			v.submit(v.signed(mallory, order.ConfineKey{Key: keyOf(mallory, 201)}, keyOf(mallory, 201)))
		}
	})
	invitation := keyOf(9, 9)
	v.asRegistrars(order.Invite{Invitation: invitation})
	enrolment := v.unsigned(charter.Treasury, order.Enrol{Key: keyOf(9, 0)})
	enrolment.ID = order.EnrolID(invitation)
	v.submit(check(enrolment.With(order.Signer{Key: invitation})))
}

func askForTopUps(v *victim) {
	const records = 500
	for device := range byte(certificate.MaxKeys - 1) {
		v.as(mallory, order.AddKey{Key: keyOf(mallory, device+1)})
	}
	v.as(mallory, order.Standing{Region: abroad, Cap: 1e6, Low: 1, High: 2})
	var asked []certificate.Control
	for at := range uint64(records) {
		asked = append(asked,
			certificate.TopUpRequest{Account: mallory, Amount: 1},
			certificate.Standing{Account: 7, Low: 1, High: 2, Number: at},
			certificate.TopUpDecline{Account: 7, Request: at})
	}
	v.allow(costOfAStep, func() { v.sendControls(abroad, asked...) })
}

func waitOneByOne(v *victim) {
	const most = 1 << 16
	v.asTrustees(order.SetCap{Source: abroad, Cap: 1e6})
	// The small ones pass the cap, so each large one is a run by itself.
	pair := []certificate.Export{{Payee: trudy, Amount: 5e6}, {Payee: trudy, Amount: 1}}
	v.allow(certificate.MaxRecords*128, func() {
		v.sendExports(abroad, slices.Repeat(pair, most-2)...)
		v.sendExports(abroad, certificate.Export{Payee: trudy, Amount: 2e6}, pair[1])
		v.sendExports(abroad, certificate.Export{Payee: trudy, Amount: 2e6}, pair[1])
		v.want("further exports that wait", v.sendExports(abroad, slices.Repeat(pair, 10)...).Waiting, 10)
	})
	v.allow(costOfAStep, func() {
		// A new cap has every run judged again. Room that a delivery makes has them passed over, up to the one that fits.
		v.as(mallory, order.Pay{To: charter.Address{Region: abroad}, Amount: 2e6})
		admitted := v.sendControls(abroad, certificate.Outcome{Judged: v.head(abroad, 1), Runs: []certificate.Run{{Count: 1}}})
		admitted.Add(v.release())
		v.want("exports admitted after a delivery", admitted.Credited, 1)
		v.asTrustees(order.SetCap{Source: abroad, Cap: 2e6}) // Only one fits.
		v.want("exports admitted", v.release().Credited, 1)
		v.asTrustees(order.SetCap{Source: abroad})
		v.release()
	})
	v.query(func(now ledger.View) {
		peer, _ := now.Peer(abroad)
		v.want("exports imported", int(peer.Imported.Count), 2*most+20)
	})
}

func cancelBetweenSlices(v *victim) {
	const slicesSent, each, cancels = 8, 900, 200
	v.asTrustees(order.SetCap{Source: abroad, Cap: 1})
	export := certificate.Export{Payee: trudy, Amount: 2, Memo: strings.Repeat("x", certificate.MaxMemo)}
	for range slicesSent {
		v.sendExports(abroad, slices.Repeat([]certificate.Export{export}, each)...)
	}
	var requests []certificate.Control
	for i := range uint64(cancels) {
		head := v.source(abroad, certificate.Exports).HeadAt(i%2*each + i + 1)
		needsSlice := i%4 >= 2 && v.network.Charter.Level >= charter.GateCreditsUnderKeptRoots
		requests = append(requests, certificate.CancelRequest{Index: head.Size - 1, Amount: 2, Root: head.Root, NeedsSlice: needsSlice})
	}
	v.allow(costOfAStep, func() {
		v.want("exports cancelled", v.sendControls(abroad, requests...).Refused, cancels)
		v.asTrustees(order.SetCap{Source: abroad})
		v.release()
	})
}

// namePurses has each export pay another purse, in both directions.
func namePurses(v *victim) {
	const exports = 8 * certificate.MaxJudged
	v.export(abroad, exports)
	var outcomes, changes []certificate.Control
	var purses []certificate.PurseNumber
	for account := range charter.AccountID(certificate.MaxJudged) {
		purses = append(purses, certificate.PurseNumber{Account: account + 1, Home: charter.Address{Region: home, Account: account + 1}, Anchor: v.bareWord(account + 1).Anchor})
		changes = append(changes, v.bareWord(account+1))
	}
	others := slices.Clone(purses) // Every second outcome names purses of level 1.
	for i := range others {
		others[i].Anchor = charter.Anchor{}
	}
	for first := uint64(0); first < exports; first += certificate.MaxJudged {
		runs := []certificate.Run{{First: first, Count: certificate.MaxJudged}}
		outcomes = append(outcomes, certificate.Outcome{Judged: v.head(abroad, exports), Runs: runs, Purses: purses})
		purses, others = others, purses
	}
	v.allow(costOfAStep, func() {
		v.sendControls(abroad, outcomes...)
		v.sendControls(abroad, changes...)
	})
	var payments []certificate.Export
	v.query(func(now ledger.View) {
		pending, _ := now.PendingTotal(mallory)
		v.want("pending exports", int(pending), 0)
		for _, purse := range purses {
			id, _ := now.Visitor(charter.Address{Region: abroad, Account: purse.Account})
			payments = append(payments, certificate.Export{Payee: id, Amount: 1})
		}
	})
	v.allow(costOfAStep, func() {
		v.want("payments credited", v.sendExports(abroad, slices.Repeat(payments, 8)...).Credited, exports)
	})
}

func tellKeyHistories(v *victim) {
	history := certificate.KeyHistory{Home: 1, Keys: make([]charter.Key, certificate.MaxKeysEver)}
	v.sendControls(abroad, certificate.VisitorChange{Home: 1})
	v.allow(costOfAStep, func() { v.sendControls(abroad, slices.Repeat([]certificate.Control{history}, 512)...) })
}

// nameRevokedKeys has words name as many new ones as they can, and then one each.
func nameRevokedKeys(v *victim) {
	for _, count := range []byte{certificate.MaxKeysEver, 1} {
		words := make([]certificate.Control, 128)
		for i := range words {
			word := v.bareWord(1)
			for device := range count {
				word.Revoked = append(word.Revoked, keyOf(charter.AccountID(i), count+device).Hash())
			}
			words[i] = word
		}
		v.allow(costOfAStep, func() { v.sendControls(abroad, words...) })
	}
}

func endRestatements(v *victim) {
	ends := slices.Repeat([]certificate.Control{certificate.AllRestated{}}, certificate.MaxRecords)
	v.allow(costOfAStep, func() { v.sendControls(abroad, ends...) })
}

// answerRecalls has a peer answer a member's recall again and again, and then make as many that must be answered.
func answerRecalls(v *victim) {
	v.as(mallory, order.LoadPurse{Region: abroad, Amount: 1})
	v.as(mallory, order.SendHome{Region: abroad})
	var answers, recalls []certificate.Control
	for number := range uint64(certificate.MaxRecords) {
		answers = append(answers, certificate.NothingLeft{Home: mallory, Number: number % 4})
		recalls = append(recalls, certificate.SendHome{Home: 1, Number: number})
	}
	v.allow(costOfAStep, func() { v.sendControls(abroad, answers...) })
	v.allow(costOfAStep, func() { v.sendControls(abroad, recalls...) })
}

func settleALongList(v *victim) {
	const exports = 40 * 512
	v.export(abroad, exports)
	wantPending := func(want int) {
		v.query(func(now ledger.View) {
			count, value := now.PendingTotal(mallory)
			v.want("pending exports", int(count), want)
			v.want("pending value", int(value), want)
		})
	}
	wantPending(exports)
	var outcomes []certificate.Control
	for first := uint64(0); first < exports; first += 512 {
		run := certificate.Run{First: first, Count: min(512, exports-3-first), Verdict: certificate.TooLate}
		outcomes = append(outcomes, certificate.Outcome{Judged: v.head(abroad, exports), Runs: []certificate.Run{run}})
	}
	v.allow(costOfAStep, func() { v.sendControls(abroad, outcomes...) })
	wantPending(3)

	source := v.source(abroad, certificate.Controls)
	source.Control(certificate.Outcome{Judged: v.head(abroad, exports), Runs: []certificate.Run{{Count: exports}}})
	if _, err := certificate.Verify(v.network.Charter, source.Slice(source.Size()-1, source.Size())); !errors.Is(err, certificate.ErrMalformed) {
		v.Fatalf("one outcome on them all got %v", err)
	}
}

func stateManyGaps(v *victim) {
	const gaps = 16_000
	v.export(abroad, 2*gaps+1)
	statement := func(number uint64, received certificate.Intervals, made charter.Time) []byte {
		s := &certificate.Statement{Network: v.network.Charter.Network, Region: abroad, Number: number, Made: made}
		entry := certificate.Mark(v.head(abroad, received.Last().End).Root)
		s.Pairs = []certificate.Pair{{Peer: home, ExportsReceived: received, ExportsMark: entry, Waiting: 1}}
		return s.Seal(certificatetest.Sign(v.network, abroad, s))
	}
	var odd, all certificate.Intervals
	for i := range uint64(gaps) {
		odd.Add(certificate.Interval{First: 2*i + 1, End: 2*i + 2})
	}
	all.Add(certificate.Interval{End: 2 * gaps})

	long := statement(1, odd, 0)
	v.allow(gaps*64, func() { check(0, v.notice(long)) })
	// The statement that is replaced is read once, to look for a fork.
	v.allow(2*len(long), func() { check(0, v.notice(statement(2, all, 0))) })
	v.query(func(now ledger.View) {
		unsettled := now.Unsettled(certificate.Stream{Source: home, Destination: abroad})
		if !slices.Equal(unsettled, []certificate.Interval{{First: 2 * gaps, End: 2*gaps + 1}}) {
			v.Fatalf("couriers would carry %v", unsettled)
		}
	})

	// Nothing replaces a long statement here, so there can be any number of short ones.
	v.allow(costOfAStep, func() {
		_ = v.notice(statement(3, odd, 0))
		_ = v.notice(statement(3, all, 1))
	})
	_ = v.notice(statement(3, all, 2))
	_ = v.notice(statement(2, all, 0))
	v.allow(40*costPerPeer, func() { v.apply(1, func(l *ledger.Ledger) { l.MakeStatement(victimsTime) }) })
	v.apply(1, func(l *ledger.Ledger) { l.SetPaused(0, true, nil) })
}

func restartEveryPeer(v *victim) {
	const stranded, gaps = 100, 2000
	for _, region := range v.network.Charter.Regions[1:] {
		v.export(region.ID, stranded)
	}
	source := v.source(abroad, certificate.Controls)
	source.Control(slices.Repeat([]certificate.Control{certificate.TopUpDecline{}}, 2*gaps)...)
	under := source.Checkpoint(source.Size())
	for i := range uint64(gaps) {
		v.take(source.SliceUnder(under, 2*i, 2*i+1))
	}
	stated := &certificate.Statement{Network: v.network.Charter.Network, Region: abroad, Number: 1, Pairs: []certificate.Pair{{Peer: home, Waiting: 1}}}
	check(0, v.notice(stated.Seal(certificatetest.Sign(v.network, abroad, stated))))
	v.query(func(now ledger.View) { now.Held(abroad) })

	entry := *v.network.Charter.Region(home)
	entry.Generation++
	amendment := v.network.Sign(v.network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	v.allow(40*costPerPeer, func() { check(0, v.notice(amendment)) })
	v.allow(costOfAStep, func() { v.release() })
	v.query(func(now ledger.View) {
		asked := now.Size(certificate.Stream{Source: home, Destination: 40, Kind: certificate.Controls}) - certificate.Floor(1)
		v.want("stranded exports asked about, and the end of the restatement", int(asked), stranded+1)
	})

	var reconcile order.Reconcile
	for index := range uint64(order.MaxExportCorrections) {
		reconcile.Exports = append(reconcile.Exports, order.ExportCorrection{
			Remedy: order.CreditPayee, Peer: abroad, Generation: 1, Index: index,
			Payer: charter.AccountID(index + 1), Amount: 1, Purpose: uint8(certificate.Purse),
		})
	}
	v.generation = entry.Generation
	v.asTrustees(reconcile)
}
