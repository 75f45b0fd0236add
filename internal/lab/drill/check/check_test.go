package check

import (
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A lie is one way for a network to break a promise. It is told in the bank's
// books before the read-back, or in the record after it.
type lie struct {
	name    string
	breaks  Promise
	before  func(*bank)
	after   func(*bank)
	inLines bool // only histories can show it
	// inBounds lies are told where no history is read. With one, they break another promise.
	inBounds bool
}

// repeat posts an account's line a second time.
func (b *bank) repeat(a record.Account, kind record.LineKind) {
	b.post(a, b.lines[a][1+slices.IndexFunc(b.lines[a][1:], func(l record.Line) bool { return l.Kind == kind })])
}

func (b *bank) dropLast(accounts ...record.Account) {
	for _, a := range accounts {
		b.lines[a] = b.lines[a][:len(b.lines[a])-1]
	}
}

func (b *bank) page(a record.Account) *record.Page {
	return &b.Pages[slices.IndexFunc(b.Pages, func(p record.Page) bool { return p.Account == a })]
}

// relay makes a call one that a gateway made.
func relay(o *record.Order) {
	o.Passless = true
	o.Withheld = true
	o.Balance = 0
}

var lies = []lie{
	{name: "an acknowledged payment is rolled back", breaks: P1, before: func(b *bank) { b.dropLast(cat, bob) }},
	{name: "a decided order is not found", breaks: P1, after: func(b *bank) {
		b.order("lookup").Reply = record.Reply{Answer: record.NotNow, Code: record.NotFound}
	}},
	{name: "a line is rewritten", breaks: P1, inLines: true, after: func(b *bank) { b.Feeds[0].Lines[1].Time++ }},
	{name: "a till that closes early lacks a line", breaks: Feed, inLines: true, after: func(b *bank) {
		feed := &b.Feeds[0]
		feed.Left = true
		feed.Owed = uint64(len(feed.Lines))
		feed.Lines = feed.Lines[:len(feed.Lines)-1]
	}},
	{name: "an older page skips a line", breaks: History, inLines: true, after: func(b *bank) {
		b.Pages = append(b.Pages, record.Page{Call: b.call(), Account: bob, NewestFirst: true, Before: 3, Limit: 10, Lines: b.lines[bob][:1]})
	}},
	{name: "a certificate's memo is lost", breaks: History, inLines: true, after: func(b *bank) { b.Backlogs[0].Memos = []record.Memo{7, 0, 0} }},
	{name: "a payment is applied twice", breaks: P2, before: func(b *bank) { b.repeat(ann, record.PaymentLine); b.repeat(bob, record.PaymentLine) }},
	{name: "a retry gets a new receipt", breaks: P2, after: func(b *bank) { b.order("retry").Balance -= 30 }},
	{name: "a refusal is forgotten", breaks: P2, before: func(b *bank) {
		b.pay("top-up", ann, cat, 1)
		b.decide("second try", b.order("overdraft").Content)
	}},
	{name: "an order that was refused without a receipt is paid later", breaks: P2, before: func(b *bank) {
		c := b.content(ann, bob, 1)
		b.answer("", c, record.Reply{Answer: record.Rejected, Code: record.IDConflict})
		b.decide("", c)
	}},
	{name: "an export is credited twice", breaks: P3, inLines: true, before: func(b *bank) { b.repeat(dan, record.ImportLine) }},
	{name: "an export is credited to another payee", breaks: P3, inLines: true, before: func(b *bank) {
		b.post(eve, b.lines[dan][1])
		b.dropLast(dan)
	}},
	{name: "two exports share an index", breaks: P3, after: func(b *bank) { b.order("cancelled").Export.Index = 0 }},
	{name: "a backlog's export is credited twice", breaks: P3, before: func(b *bank) { b.importBacklog(cat, 0, 8) }},
	{name: "one of a backlog is credited in place of its twin", breaks: P3, inLines: true, after: func(b *bank) {
		b.page(cat).Lines[4].Export.Index = 0
	}},
	{name: "an export is both imported and refunded", breaks: P4, inLines: true, before: func(b *bank) {
		b.post(eve, record.Line{Kind: record.ImportLine, Amount: 20, Export: b.order("cancelled").Export})
	}},
	{name: "an export is neither", breaks: P4, before: func(b *bank) { b.dropLast(dan) }},
	{name: "an export stays pending", breaks: P4, before: func(b *bank) {
		b.dropLast(dan)
		b.exports[b.order("delivered").Export].State = record.Pending
	}},
	{name: "an export is refunded with no cause", breaks: P4, before: func(b *bank) { b.settle(b.pay("plain", ann, dan, 1).Export, record.Refunded) }},
	{name: "an export is refunded during the split", breaks: P4, after: func(b *bank) { b.Exports[0].State = record.Refunded }},
	{name: "an outcome range swallows a refusal", breaks: P4, after: func(b *bank) { b.Outcomes[0].Count = 3 }},
	{name: "an export has no outcome", breaks: P4, after: func(b *bank) { b.Outcomes = b.Outcomes[:1] }},
	{name: "a refused export is credited", breaks: P4, inLines: true, before: func(b *bank) { b.importBacklog(bob, 2, 9) }},
	{name: "a read is stale", breaks: P5, after: func(b *bank) { b.Accounts[1].Seq, b.Accounts[1].Balance = 1, openingBalance }},
	{name: "a read is from the future", breaks: P5, after: func(b *bank) { b.Accounts[0].Seq, b.Accounts[0].Balance = 2, 70 }},
	{name: "a read has a wrong balance", breaks: P5, after: func(b *bank) { b.Accounts[1].Balance++ }},
	{name: "a later read sees less, while the payment is in flight", breaks: P5, inLines: true, after: func(b *bank) {
		b.order("first").Sent, b.order("first").Done = b.Accounts[0].Sent-1, b.Accounts[1].Done+1
		b.Accounts[0].Call, b.Accounts[1].Call = b.Accounts[1].Call, b.Accounts[0].Call
	}},
	{name: "the payee sees a payment that the payer then does not", breaks: P5, inLines: true, after: func(b *bank) {
		b.order("first").Done = b.Accounts[1].Done + 1
		b.Accounts[1].Seq, b.Accounts[1].Balance = 1, openingBalance
		b.Accounts = append(b.Accounts, record.AccountRead{Account: bob, Seq: 2, Balance: 130, Call: record.Call{Sent: b.Accounts[1].Sent - 9, Done: b.Accounts[1].Sent - 5}})
	}},
	{name: "two histories disagree about the order", breaks: P5, inLines: true, before: func(b *bank) {
		b.pay("there", dan, eve, 1)
		b.pay("again", dan, eve, 1)
		b.order("there").Done, b.order("again").Sent = b.order("again").Done, b.order("there").Sent
		there, again := b.lines[eve][1], b.lines[eve][2]
		there.Seq, there.Balance, again.Seq, again.Balance = again.Seq, again.Balance, there.Seq, there.Balance
		b.lines[eve][1], b.lines[eve][2] = again, there
	}},
	{name: "a cut-off region takes no payment", breaks: P6, after: func(b *bank) { b.order("during split").Done = b.Splits[0].Until }},
	{name: "an overdraft is paid", breaks: P7, after: func(b *bank) { b.order("overdraft").Reply = record.Reply{Answer: record.Applied, Balance: -1} }},
	{name: "a treasury gains from nowhere", breaks: P8, before: func(b *bank) { b.post(record.Account{Region: holm}, record.Line{Amount: 1}) }},
	{name: "an order is never answered", breaks: P9, after: func(b *bank) { b.order("busy").Answer = record.Unknown }},
	{name: "a node crashes unprovoked", breaks: P9, after: func(b *bank) { b.Incidents = []string{"node 2 panicked"} }},
	{name: "confined nodes decide", breaks: P10, after: func(b *bank) { b.order("during confinement").Via = 4 }},
	{name: "an old disk answers", breaks: P10, before: func(b *bank) {
		b.Accounts = append(b.Accounts, record.AccountRead{Account: ann, Seq: 1, Balance: openingBalance, Call: b.call()})
		b.Accounts[len(b.Accounts)-1].Via = 3
	}},
	{name: "a payment within the balance is refused", breaks: Refusals, after: func(b *bank) { b.order("overdraft").Amount = 100 }},
	{name: "a gateway's payment within the balance is refused", breaks: Refusals, after: func(b *bank) {
		refused := b.order("overdraft")
		refused.Amount = 100
		relay(refused)
	}},
	{name: "a gateway's refusal is looked up, and names a balance that never was", breaks: Refusals, after: func(b *bank) {
		found := b.order("overdraft").Reply
		found.Balance = 99
		b.answer("", record.Content{Kind: record.Lookup, Payer: cat, ID: b.order("overdraft").ID}, found)
		relay(b.order("overdraft"))
	}},
	{name: "a gateway's payment is given two balances afterwards", breaks: P2, after: func(b *bank) {
		relay(b.order("first"))
		b.order("lookup").Balance++
	}},
	{name: "a gateway's payment is given a balance that its line does not have", breaks: History, inLines: true, after: func(b *bank) {
		relay(b.order("first"))
		b.order("retry").Balance++
		b.order("lookup").Balance++
	}},
	{name: "a gateway is told the balance", breaks: Access, after: func(b *bank) { b.order("second").Passless = true }},
	{name: "the payer is not told the balance", breaks: Access, after: func(b *bank) {
		relay(b.order("second"))
		b.order("second").Passless = false
	}},
	{name: "a refusal names a balance that never was", breaks: Refusals, after: func(b *bank) { b.order("overdraft").Balance = 99 }},
	{name: "an order expires early", breaks: Refusals, after: func(b *bank) { b.order("expired").NotAfter = b.order("expired").Time }},
	{name: "a sound order is turned away", breaks: Refusals, after: func(b *bank) {
		b.order("busy").Reply = record.Reply{Answer: record.Rejected, Code: record.NotEntitled}
	}},
	{name: "a sound order is put off", breaks: Refusals, after: func(b *bank) {
		b.order("busy").Reply = record.Reply{Answer: record.NotNow, Code: record.NotEntitled}
	}},
	{name: "an answer that may change is called final", breaks: Refusals, after: func(b *bank) { b.order("stranger").Answer = record.Rejected }},
	{name: "an owner may not read", breaks: Refusals, after: func(b *bank) { b.Knocks[0].Owner = true }},
	{name: "a pending export is called settled", breaks: Refusals, after: func(b *bank) {
		b.order("cancel").Answer, b.order("cancel").Code = record.Refused, record.AlreadySettled
	}},
	{name: "a good export of a backlog is refused", breaks: Refusals, after: func(b *bank) { b.Backlogs[0].Fates[2] = record.MustImport }},
	{name: "other content gets the first receipt", breaks: IDs, after: func(b *bank) { b.order("conflict").Reply = b.order("first").Reply }},
	{name: "a busy order is applied", breaks: Busy, inLines: true, after: func(b *bank) { b.order("second").Reply = record.Reply{Answer: record.Busy} }},
	{name: "a forgery gets a receipt", breaks: Access, after: func(b *bank) { b.order("forged").Reply = b.order("after forgery").Reply }},
	{name: "a stranger reads", breaks: Access, after: func(b *bank) { b.Knocks[0].Served = true }},
	{name: "an expired order is applied", breaks: Deadlines, after: func(b *bank) { b.order("second").NotAfter = 1 }},
	{name: "a ledger whose clock stands still applies an order a day late", breaks: Deadlines, before: func(b *bank) {
		c := b.content(ann, bob, 1)
		c.NotAfter = b.time() + 5000
		b.decide("late", c)
		b.now = b.now.Add(24 * time.Hour)
		b.order("late").Call = b.call()
	}},
	{name: "a backlog's import names another payer", breaks: History, inLines: true, after: func(b *bank) { b.page(cat).Lines[3].Counterparty = ann }},
	{name: "a backlog's credits are seen, and then are gone", breaks: P1, inBounds: true, before: func(b *bank) {
		b.read(cat, false)
		b.read(cat, false)
		gone := &b.Accounts[len(b.Accounts)-1]
		gone.Seq -= 2
		gone.Balance -= 16
	}},
	{name: "a backlog's credits leave the balance, and their lines stay", breaks: P5, before: func(b *bank) {
		b.read(cat, false)
		b.Accounts[len(b.Accounts)-1].Balance -= 16
	}},
	{name: "a backlog's credit is seen before it was offered", breaks: P5, after: func(b *bank) {
		b.Accounts = append(b.Accounts, record.AccountRead{Account: cat, Call: b.Accounts[0].Call, Seq: 2, Balance: openingBalance + 8})
	}},
	{name: "a read is refused while payments are taken", breaks: Reads, before: func(b *bank) { b.refuseARead() }},
	{name: "an export is imported late", breaks: Deadlines, inLines: true, after: func(b *bank) { b.order("delivered").DeliverBy = 1 }},
	{name: "a cancel that came first loses", breaks: Cancels, after: func(b *bank) { b.Expectations[0].Export = b.order("delivered").Export }},
	{name: "a backlog's cancel loses", breaks: Cancels, after: func(b *bank) { b.Backlogs[0].Fates[0] = record.MustRefuse }},
	{name: "a running balance is wrong", breaks: History, inLines: true, after: func(b *bank) { b.page(cat).Lines[3].Balance++ }},
	{name: "a line names the wrong payee", breaks: History, inLines: true, after: func(b *bank) { b.page(ann).Lines[1].Counterparty = cat }},
	{name: "a memo is lost", breaks: History, inLines: true, after: func(b *bank) { b.page(dan).Lines[1].Memo = 0 }},
	{name: "a page skips a line", breaks: History, inLines: true, after: func(b *bank) { b.page(cat).Lines = slices.Delete(b.page(cat).Lines, 1, 2) }},
	{name: "a page ends early", breaks: P5, inLines: true, after: func(b *bank) { b.page(cat).Lines = b.page(cat).Lines[:2] }},
	{name: "a feed has a gap", breaks: Feed, inLines: true, after: func(b *bank) { b.Feeds[0].Lines = slices.Delete(b.Feeds[0].Lines, 1, 2) }},
	{name: "a feed repeats", breaks: Feed, inLines: true, after: func(b *bank) { b.Feeds[0].Lines[2] = b.Feeds[0].Lines[1] }},
	{name: "a feed stops short", breaks: Feed, inLines: true, after: func(b *bank) { b.Feeds[0].Lines = b.Feeds[0].Lines[:2] }},
	{name: "a feed tells of a payment not yet sent", breaks: P5, inLines: true, after: func(b *bank) { b.Feeds[0].Arrived[1] = b.order("first").Sent - 1 }},
	{name: "a read misses a pending export", breaks: Pending, after: func(b *bank) { b.Accounts[2].PendingCount, b.Accounts[2].PendingAmount = 1, 10 }},
	{name: "an errand's accounts gain money", breaks: P8, after: func(b *bank) { b.Errands[record.Supply].Saw = "2" }},
	{name: "an errand goes wrong", breaks: Purses, after: func(b *bank) { b.Errands[record.Purses].Saw = "2" }},
	{name: "an attacker gets a wrong answer", breaks: Attacks, after: func(b *bank) { b.Errands[record.Attacks].Saw = "2" }},
	{name: "an account is not read back", breaks: Evidence, after: func(b *bank) { b.Accounts = b.Accounts[:len(b.Accounts)-1] }},
}

func TestAnHonestRecordKeepsEveryPromiseAndTriesThemAll(t *testing.T) {
	for _, histories := range []bool{true, false} {
		result := Check(&story().finish(histories).Record)
		for _, verdict := range result.Verdicts {
			if verdict.Broken > 0 || histories && verdict.Checked == 0 {
				t.Errorf("with histories %t: %+v", histories, verdict)
			}
		}
		got := result.Counts
		got.Accounts, got.WholeHistories, got.Lines = 0, 0, 0
		if want := (Counts{Credited: 2, Refused: 1, Exports: 2, Imported: 1, Refunded: 1, CancelledRefunded: 1}); got != want {
			t.Errorf("counted %+v, want %+v", got, want)
		}
	}
}

func TestEachLieBreaksItsPromise(t *testing.T) {
	for _, lie := range lies {
		t.Run(lie.name, func(t *testing.T) {
			for _, histories := range []bool{!lie.inBounds, lie.inLines} {
				b := story()
				if lie.before != nil {
					lie.before(b)
				}
				if b.finish(histories); lie.after != nil {
					lie.after(b)
				}
				result := Check(&b.Record)
				if result.Verdicts[lie.breaks].Broken == 0 || result.OK() {
					t.Errorf("with histories %t, %v held: %+v", histories, lie.breaks, broken(result))
				}
				if lie.breaks != Evidence && result.Verdicts[P9].Broken == 0 {
					t.Error("a wrong answer among faults left P9 standing")
				}
			}
		})
	}
}

func broken(result Result) []Verdict {
	return slices.DeleteFunc(result.Verdicts, func(v Verdict) bool { return v.Broken == 0 })
}

func TestASummedPastMustAddUp(t *testing.T) {
	for _, histories := range []bool{true, false} {
		for times, honest := range []bool{0: false, 1: true, 2: false} {
			b := newBank()
			for range times {
				b.decide("", b.content(ann, bob, 7))
			}
			b.Orders = nil
			b.Openings[0].Pasts = []record.Past{1: {Lines: 1, Change: -7}, 2: {Lines: 1, Change: 7}}
			b.pay("later", bob, cat, 1)
			if result := Check(&b.finish(histories).Record); result.OK() != honest {
				t.Errorf("a payment of the past was made %d times, and with histories %t: %+v", times, histories, broken(result))
			}
		}
	}
}

func TestAnEmptyRecordProvesNothing(t *testing.T) {
	if Check(new(record.Record)).OK() {
		t.Error("it passed")
	}
}

func TestSkewExcusesOnlyWhatTheClocksCouldExplain(t *testing.T) {
	for skew, excused := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
		b := story().finish(true)
		b.Accounts[1].Seq, b.Accounts[1].Balance, b.Skew = 1, openingBalance, record.Time(skew)
		if result := Check(&b.Record); result.OK() != excused {
			t.Errorf("with skew %v: %+v", skew, broken(result))
		}
	}
}

// marketDay has thousands of calls that all overlap, on one account.
func marketDay() *bank {
	b := newBank()
	for i := range 5000 {
		c := b.content(ann, bob, 1)
		if c.ID[1], c.ID[2] = byte(i>>8), 1; i%2 == 1 {
			c.Payer, c.Payee = bob, ann
		}
		b.decide("", c)
		b.read(bob, false)
	}
	for i := range b.Orders {
		b.Orders[i].Sent, b.Orders[i].Done = 1, b.now
		b.Accounts[i].Sent, b.Accounts[i].Done = record.Time(len(b.Orders)-i), b.now
	}
	return b.finish(false)
}

func (b *bank) pageThrough(a record.Account) {
	for lines := range slices.Chunk(b.lines[a], 1000) {
		more := int(lines[len(lines)-1].Seq) < len(b.lines[a])
		b.Pages = append(b.Pages, record.Page{Call: b.call(), Account: a, After: lines[0].Seq - 1, Limit: 1000, Lines: lines, More: more})
	}
}

func TestThousandsOfOverlappingCallsAreJudged(t *testing.T) {
	b := marketDay()
	b.pageThrough(bob)
	if result := Check(&b.Record); !result.OK() || result.WholeHistories != 1 {
		t.Errorf("%d whole histories: %+v", result.WholeHistories, broken(result))
	}
}

func TestPorcupineAloneCatchesAStaleRead(t *testing.T) {
	b := story().finish(true)
	m := newModel(&b.Record)
	m.eachAccount(m.decideOrders)
	m.postOrders()
	m.postExports()
	a := m.account(ann)
	h := m.assembleHistory(a)
	m.checkLines(a, h)
	for seq, stale := range map[uint64]bool{2: false, 1: true} {
		before := m.verdicts[P5].Broken
		m.checkLinearizable(a, h, []sight{{Call: b.Accounts[1].Call, least: seq, most: seq}})
		if caught := m.verdicts[P5].Broken > before; caught != stale {
			t.Errorf("a read of line %d: caught %t", seq, caught)
		}
	}
}

func TestASlowRegionThatDecidesDuringASplitKeepsP6(t *testing.T) {
	b := story().finish(true)
	earlier := *b.order("during split")
	b.order("during split").Done = never
	b.Splits[0].Until, earlier.Sent = earlier.Sent.Add(2*shortestSplit), b.Splits[0].From-1
	if Check(&b.Record).Verdicts[P6].Broken == 0 {
		t.Error("a short split with no decision passed")
	}
	b.Orders = append(b.Orders, earlier)
	if verdict := Check(&b.Record).Verdicts[P6]; verdict.Broken > 0 {
		t.Errorf("the answer to a payment sent earlier did not count: %v", verdict.Evidence)
	}
	b.Orders[len(b.Orders)-1].Time += 60_000
	if Check(&b.Record).Verdicts[P6].Broken == 0 {
		t.Error("a receipt from a fast clock passed for a decision during the split")
	}
}

// In a stall the drill's callers are all waiting, so little is sent until it ends.
func TestAPaymentThatWaitedInTheDrillWasStillAskedFor(t *testing.T) {
	b := story().finish(true)
	held := b.order("during split")
	b.Splits[0].Until = held.Sent.Add(2 * shortestSplit)
	held.Due, held.Sent, held.Done = held.Sent, b.Splits[0].Until+1, b.Splits[0].Until+2
	if Check(&b.Record).Verdicts[P6].Broken == 0 {
		t.Error("a split in which a payment was due, and none was decided, passed")
	}
}
