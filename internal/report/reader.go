package report

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// progressEvery is some tenths of a second of the audit's work.
const progressEvery = 1 << 14

// A reader fills a report from the history up to the period's end, as the audit goes through it.
type reader struct {
	*Report
	view ledger.View
	fail func(error)

	timeline ledger.Timeline
	later    []ledger.StepBack // than the event in hand
	read     uint64            // events so far
	within   uint64            // those before the period's end

	begun, ended bool
	opened       int // how many accounts there are so far
	peers        map[charter.RegionID]*peer
	remedies     map[ledger.CorrectedExport]order.Remedy
	least        charter.Amount // of a payment that may be listed
	postings     *postings      // or nil
}

func newReader(report *Report, view ledger.View, timeline ledger.Timeline, fail func(error)) *reader {
	r := &reader{
		Report: report, view: view, fail: fail, timeline: timeline, later: timeline.Steps, least: max(report.Large, 1),
		peers: map[charter.RegionID]*peer{}, remedies: map[ledger.CorrectedExport]order.Remedy{},
	}
	r.slots = map[charter.AccountID]int{}
	for row := range view.Accounts() {
		r.slots[row.ID] = len(r.Accounts)
		r.Accounts = append(r.Accounts, Account{ID: row.ID, Name: row.Name, Home: row.Home})
	}
	for slot, card := range view.Cards(0, len(r.Accounts)) {
		r.Accounts[slot].Number = string(card.Number)
	}
	for _, region := range r.Charter.Regions {
		if region.ID != r.Audit.Region {
			r.peers[region.ID] = &peer{Trade: Trade{Peer: region.ID}}
		}
	}
	if r.Postings != nil {
		r.postings = newPostings(r)
	}
	return r
}

// take is an [audit.Watcher].
func (r *reader) take(event *ledger.Event, owed func() audit.Owed) {
	at := r.Until
	if event != nil {
		at = r.dateNext(event)
	}
	if r.Progress != nil && r.read%progressEvery == 0 {
		r.Progress(r.read, r.timeline.Events)
	}
	if !r.begun && at >= r.From {
		r.begun = true
		for account, debt := range owed().Debts {
			r.local(r.here(account)).OwedBefore = debt
		}
	}
	if !r.ended && at >= r.Until {
		r.end(owed())
	}
	if event != nil && event.Order != nil && event.Receipt.Refusal == ledger.Accepted {
		if reconcile, is := event.Order.Body.(order.Reconcile); is {
			for _, correction := range reconcile.Exports {
				r.takeCorrection(at, correction)
			}
		}
	}
	if r.ended {
		return
	}
	r.within++
	r.reach(max(at, r.From))
	if event.Order != nil {
		r.takeOrder(at, event.Order, event.Receipt)
	} else {
		r.takeLine(at, event.Posting)
	}
}

func (r *reader) end(owed audit.Owed) {
	r.ended, r.Loss = true, owed.Loss
	for account, debt := range owed.Debts {
		r.local(r.here(account)).Owes = debt
	}
}

func (r *reader) finish() error {
	r.reach(r.Until - 1)
	r.open(1, r.Until-1)
	if r.Until > r.Taken {
		r.open(len(r.Accounts), r.Taken)
	}
	r.Accounts = r.Accounts[:r.opened]
	r.rankPayments()
	r.findLoads()
	for _, region := range r.Charter.Regions {
		if p := r.peers[region.ID]; p != nil {
			r.agePending(p)
			r.Trade = append(r.Trade, p.Trade)
		}
	}
	if r.postings != nil {
		return r.postings.file.flush()
	}
	return nil
}

// reach adds the days up to that of a time.
func (r *reader) reach(at charter.Time) {
	date := r.dateOf(at)
	for len(r.Days) == 0 || r.today().Date.Before(date) {
		day := Day{Date: date, Region: Flows{Opening: r.Region.Closing()}, Treasury: Flows{Opening: r.Treasury.Closing()}}
		if len(r.Days) > 0 {
			day.Date = r.today().Date.AddDate(0, 0, 1)
		}
		r.Days = append(r.Days, day)
	}
}

func (r *reader) today() *Day { return &r.Days[len(r.Days)-1] }

// open notes that there are at least so many accounts. No order opens a purse, so it counts from its first line, or a later account's.
func (r *reader) open(accounts int, at charter.Time) {
	for ; r.opened < min(accounts, len(r.Accounts)); r.opened++ {
		r.Accounts[r.opened].Used = at
	}
}

func (r *reader) takeOrder(at charter.Time, signed *order.Signed, receipt ledger.Receipt) {
	r.local(r.here(signed.Account)).Used = at
	if receipt.Refusal != ledger.Accepted {
		return
	}
	switch body := signed.Body.(type) {
	case order.Open:
		r.open(r.slots[charter.AccountID(receipt.Number)]+len(body.Members), at)
	case order.Enrol:
		r.open(r.slots[charter.AccountID(receipt.Number)]+1, at)
	}
}

func (r *reader) takeLine(at charter.Time, line ledger.Posting) {
	slot, found := r.slots[line.Account]
	if !found {
		return // The audit reports it.
	}
	if line.Time != at && at >= r.From {
		r.Redated++
	}
	line.Time = at
	r.open(slot+1, at)
	account := &r.Accounts[slot]
	account.Closing += line.Amount
	switch line.Kind {
	case ledger.Closed:
		account.Closed = true
	case ledger.Exported:
		account.Used = at
	case ledger.Issued:
		r.Issued += line.Amount
	case ledger.Corrected:
		r.Corrected += line.Amount
	}

	flows := append(make([]*Flows, 0, 5), &r.Region, &r.today().Region)
	if line.Account == charter.Treasury {
		flows = append(flows, &r.Treasury, &r.today().Treasury)
	}
	other := r.peers[line.Counterparty.Region]
	if other != nil && line.Kind != ledger.Corrected {
		flows = append(flows, &other.Flows)
		other.follow(&line)
	}
	if at < r.From {
		account.Opening += line.Amount
		for _, f := range flows {
			f.Opening += line.Amount
		}
		return
	}
	for _, f := range flows {
		f.add(&line, other != nil)
	}
	r.noteIfLarge(&line, other != nil)
	if r.postings != nil {
		if err := r.postings.add(&line); err != nil {
			r.fail(err)
		}
	}
}
