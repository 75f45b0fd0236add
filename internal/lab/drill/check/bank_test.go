package check

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

const (
	skerry, holm, faraway charter.RegionID = 1, 2, 9
	openingBalance                         = 100
)

var (
	ann, bob, cat = record.Account{Region: skerry, Account: 1}, record.Account{Region: skerry, Account: 2}, record.Account{Region: skerry, Account: 3}
	dan, eve      = record.Account{Region: holm, Account: 1}, record.Account{Region: holm, Account: 2}
)

// A bank is an honest network that serves one call at a time, and writes down
// what its clients would have seen.
type bank struct {
	record.Record
	now     record.Time
	lines   map[record.Account][]record.Line
	exports map[record.ExportID]*record.ExportRead
	payers  map[record.ExportID]record.Account
	// named holds the places in Orders of the calls that tests doctor.
	named map[string]int
}

func newBank() *bank {
	b := &bank{
		now: 1e9, lines: map[record.Account][]record.Line{}, named: map[string]int{},
		exports: map[record.ExportID]*record.ExportRead{}, payers: map[record.ExportID]record.Account{},
	}
	b.Openings = []record.Opening{{Region: skerry, Count: 3, Balance: openingBalance, Lines: 1}, {Region: holm, Count: 2, Balance: openingBalance, Lines: 1}}
	b.Issues = []record.Issue{{Region: skerry, Amount: 3 * openingBalance}, {Region: holm, Amount: 2 * openingBalance}}
	for _, a := range []record.Account{ann, bob, cat, dan, eve} {
		b.post(a, record.Line{Kind: record.PaymentLine, Amount: openingBalance, Counterparty: record.Account{Region: a.Region}})
	}
	return b
}

func (b *bank) call() record.Call {
	b.now = b.now.Add(time.Second)
	return record.Call{Due: b.now, Sent: b.now, Done: b.now.Add(time.Millisecond)}
}

func (b *bank) time() charter.Time { return charter.Time(b.now / 1e6) }

func (b *bank) balance(a record.Account) charter.Amount {
	if lines := b.lines[a]; len(lines) > 0 {
		return lines[len(lines)-1].Balance
	}
	return 0
}

func (b *bank) post(a record.Account, line record.Line) {
	line.Seq, line.Balance, line.Time = uint64(len(b.lines[a])+1), b.balance(a)+line.Amount, b.time()
	b.lines[a] = append(b.lines[a], line)
}

func (b *bank) note(name string, o record.Order) record.Order {
	b.named[name] = len(b.Orders)
	b.Orders = append(b.Orders, o)
	return o
}

func (b *bank) order(name string) *record.Order { return &b.Orders[b.named[name]] }

func (b *bank) content(payer, payee record.Account, amount charter.Amount) record.Content {
	return record.Content{ID: order.ID{byte(len(b.Orders) + 1)}, Payer: payer, Payee: payee, Amount: amount, Memo: 7}
}

func (b *bank) pay(name string, payer, payee record.Account, amount charter.Amount) record.Order {
	return b.decide(name, b.content(payer, payee, amount))
}

func (b *bank) decide(name string, c record.Content) record.Order {
	o := record.Order{Content: c, Call: b.call(), Timed: true, Reply: record.Reply{Answer: record.Refused, Time: b.time()}}
	debit := record.Line{Kind: record.PaymentLine, Amount: -c.Amount, Counterparty: c.Payee, Order: c.ID, Memo: c.Memo}
	switch {
	case c.Kind == record.Cancel:
		o.Answer = record.Applied
	case c.NotAfter != 0 && b.time() > c.NotAfter:
		o.Code = record.Expired
	case c.Amount > b.balance(c.Payer):
		o.Code = record.InsufficientFunds
	case c.Crosses():
		o.Answer, o.Export = record.Applied, record.ExportID{Source: c.Payer.Region, Destination: c.Payee.Region, Index: uint64(len(b.exports))}
		debit.Kind, debit.Export = record.ExportLine, o.Export
		b.post(c.Payer, debit)
		b.exports[o.Export], b.payers[o.Export] = &record.ExportRead{ID: o.Export, Payee: c.Payee, Amount: c.Amount, State: record.Pending}, c.Payer
	default:
		o.Answer = record.Applied
		b.post(c.Payer, debit)
		b.post(c.Payee, record.Line{Kind: record.PaymentLine, Amount: c.Amount, Counterparty: c.Payer, Order: c.ID, Memo: c.Memo})
	}
	o.Balance = b.balance(c.Payer)
	return b.note(name, o)
}

func (b *bank) answer(name string, c record.Content, reply record.Reply) {
	b.note(name, record.Order{Content: c, Call: b.call(), Reply: reply})
}

func (b *bank) settle(id record.ExportID, state record.State) {
	b.call()
	e := b.exports[id]
	if e.State = state; state == record.Imported {
		b.post(e.Payee, record.Line{Kind: record.ImportLine, Amount: e.Amount, Counterparty: b.payers[id], Export: id, Memo: 7})
	} else {
		b.post(b.payers[id], record.Line{Kind: record.RefundLine, Amount: e.Amount, Counterparty: e.Payee, Export: id, Order: b.orderOf(id), Memo: 7})
	}
}

func (b *bank) orderOf(id record.ExportID) order.ID {
	return b.Orders[slices.IndexFunc(b.Orders, func(o record.Order) bool { return o.Export == id })].ID
}

func (b *bank) read(a record.Account, final bool) {
	read := record.AccountRead{Call: b.call(), Account: a, Balance: b.balance(a), Seq: uint64(len(b.lines[a])), Final: final}
	for id, e := range b.exports {
		if b.payers[id] == a && e.State == record.Pending {
			read.PendingCount, read.PendingAmount = read.PendingCount+1, read.PendingAmount+e.Amount
		}
	}
	b.Accounts = append(b.Accounts, read)
	b.Reads = append(b.Reads, record.Read{Call: read.Call, Account: a, Answered: true})
}

func (b *bank) readExport(id record.ExportID, final bool) {
	read := *b.exports[id]
	read.Call, read.Final = b.call(), final
	b.Exports = append(b.Exports, read)
}

// finish reads everything back, and with histories, every line too.
func (b *bank) finish(histories bool) *bank {
	for index := range uint64(len(b.exports)) {
		b.readExport(record.ExportID{Source: skerry, Destination: holm, Index: index}, true)
	}
	for _, a := range []record.Account{{Region: skerry}, {Region: holm}, ann, bob, cat, dan, eve} {
		b.read(a, true)
		if histories && a.Account != charter.Treasury {
			b.Pages = append(b.Pages, record.Page{Call: b.call(), Account: a, Limit: 1000, Lines: slices.Clone(b.lines[a])})
		}
	}
	if histories {
		feed := record.Feed{Account: bob, Lines: slices.Clone(b.lines[bob])}
		for range feed.Lines {
			feed.Arrived = append(feed.Arrived, b.now)
		}
		b.Feeds = append(b.Feeds, feed)
	}
	return b
}

// story plays one of everything that the checker knows of.
func story() *bank {
	b := newBank()
	b.read(ann, false)
	first := b.pay("first", ann, bob, 30)
	b.read(ann, false)
	b.pay("second", bob, ann, 5)
	b.pay("overdraft", cat, ann, 101)
	replay := first.Reply
	replay.Replayed = true
	b.answer("retry", first.Content, replay)
	b.answer("lookup", record.Content{Kind: record.Lookup, Payer: ann, ID: first.ID}, first.Reply)
	other := first.Content
	other.Amount++
	b.answer("conflict", other, record.Reply{Answer: record.Rejected, Code: record.IDConflict})
	forged := b.content(cat, bob, 1)
	forged.Flaw = record.Forged
	b.answer("forged", forged, record.Reply{Answer: record.Rejected, Code: record.BadSignature})
	forged.Flaw = record.Sound
	b.decide("after forgery", forged)
	b.answer("busy", b.content(cat, bob, 2), record.Reply{Answer: record.Busy})
	late := b.content(cat, bob, 3)
	late.NotAfter = 1
	b.decide("expired", late)
	stranger := b.content(cat, bob, 1)
	stranger.Flaw = record.Stranger
	b.answer("stranger", stranger, record.Reply{Answer: record.NotNow, Code: record.NotEntitled})
	b.Knocks = append(b.Knocks, record.Knock{Call: b.call(), Account: ann})
	for topic := range record.Attacks + 1 {
		b.Errands = append(b.Errands, record.Errand{Topic: topic, Saw: "1", Want: "1"})
	}
	b.scan()
	b.crossTheSound()
	b.takeABacklog()
	b.Faults = append(b.Faults, record.Fault{Kind: "confinement", Region: skerry, From: b.now, Until: b.now.Add(time.Minute),
		Amnesic: []record.Node{3}, Confined: []record.Node{3, 4, 5}})
	b.pay("during confinement", cat, bob, 4)
	b.Orders[len(b.Orders)-1].Via = 1
	b.now = b.now.Add(time.Minute)
	return b
}

func (b *bank) scan() {
	b.Charters = append(b.Charters, record.CharterRead{Account: ann, Here: skerry})
	b.Payees = append(b.Payees,
		record.PayeeRead{Account: ann, Payee: bob, Shown: bob, Name: record.SumOf(record.NameOf(int(bob.Account))), Open: true},
		record.PayeeRead{Account: ann, Payee: dan, Shown: dan, Elsewhere: true},
	)
}

func (b *bank) crossTheSound() {
	split := record.Split{Region: skerry, From: b.now}
	dated := b.content(ann, dan, 10)
	dated.DeliverBy = b.time() + 1e6
	delivered, cancelled := b.decide("delivered", dated), b.pay("cancelled", ann, eve, 20)
	b.decide("cancel", record.Content{Kind: record.Cancel, ID: order.ID{200}, Payer: ann, Cancels: cancelled.Export})
	b.pay("during split", cat, bob, 6)
	b.read(ann, false)
	b.readExport(cancelled.Export, false)
	b.now = b.now.Add(time.Minute)
	split.Until = b.now
	b.Splits, b.Expectations = append(b.Splits, split), append(b.Expectations, record.Expectation{Export: cancelled.Export, Fate: record.MustRefuse})
	b.settle(delivered.Export, record.Imported)
	b.settle(cancelled.Export, record.Refunded)
}

func (b *bank) takeABacklog() {
	b.Backlogs = []record.Backlog{{
		Source: faraway, Destination: skerry, Offered: b.now,
		Payers: []charter.AccountID{50, 51, 52}, Payees: []charter.AccountID{3, 3, 2}, Amounts: []charter.Amount{8, 8, 9},
		Fates: []record.Fate{record.MustImport, record.MustImport, record.MustRefuse},
	}}
	b.Outcomes = []record.Outcome{
		{Source: faraway, Destination: skerry, First: 0, Count: 2, Imported: true},
		{Source: faraway, Destination: skerry, First: 2, Count: 1},
	}
	b.importBacklog(cat, 0, 8)
	b.importBacklog(cat, 1, 8)
}

func (b *bank) importBacklog(a record.Account, index uint64, amount charter.Amount) {
	b.call()
	b.post(a, record.Line{
		Kind: record.ImportLine, Amount: amount, Counterparty: record.Account{Region: faraway, Account: b.Backlogs[0].Payers[index]},
		Export: record.ExportID{Source: faraway, Destination: skerry, Index: index},
	})
}
