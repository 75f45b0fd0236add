package check

import (
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// never ends a span that no client saw the end of. It leaves room to add skew.
const never = record.Time(math.MaxInt64 / 2)

// The model is the checker's own picture of the network's money.
type model struct {
	judge
	*record.Record
	counts Counts

	accounts []*account
	regions  map[charter.RegionID][]account
	rolls    map[charter.RegionID]*record.Roll
	exports  map[record.ExportID]*export
	backlogs map[stream]*backlog
}

// An account gathers what the record says about one address.
type account struct {
	address record.Account
	// opening takes in the account's past. Its first lines, up to funded, are the treasury's.
	opening record.Opening
	funded  uint64

	calls []*record.Order
	reads []*record.AccountRead
	pages []*record.Page
	feeds []*record.Feed
	// final is the read that the others made after settling must agree with.
	final *record.AccountRead
	// readWhole means that every line up to the final read was seen.
	readWhole, endsWrongly bool

	// decisions are the account's own orders, each once.
	decisions []*step
	exports   []*export
	postings  []posting
	// Imports from backlogs are too many to have a posting each.
	backlogCount uint64
	backlogSum   charter.Amount
	backlogSteps []*step
	// backlogOffered is when the first backlog that pays it was handed over.
	backlogOffered record.Time
}

// A posting is a line that an account's history must hold.
type posting struct {
	step   *step
	kind   record.LineKind
	amount charter.Amount
}

func newModel(r *record.Record) *model {
	m := &model{
		Record:   r,
		regions:  map[charter.RegionID][]account{},
		rolls:    map[charter.RegionID]*record.Roll{},
		exports:  map[record.ExportID]*export{},
		backlogs: map[stream]*backlog{},
	}
	for _, opening := range r.Openings {
		m.open(opening)
	}
	m.counts.Accounts = int64(len(m.accounts))
	if len(m.accounts) == 0 {
		m.fail(Evidence, "the record opens no accounts")
	}
	deal(m, r.Orders, func(o *record.Order) record.Account { return o.Payer }, func(a *account) *[]*record.Order { return &a.calls })
	deal(m, r.Accounts, func(r *record.AccountRead) record.Account { return r.Account }, func(a *account) *[]*record.AccountRead { return &a.reads })
	deal(m, r.Pages, func(p *record.Page) record.Account { return p.Account }, func(a *account) *[]*record.Page { return &a.pages })
	deal(m, r.Feeds, func(f *record.Feed) record.Account { return f.Account }, func(a *account) *[]*record.Feed { return &a.feeds })
	for _, accounts := range m.regions {
		for i := range accounts {
			accounts[i].findFinalRead()
		}
	}
	return m
}

// open adds a region's accounts. Its treasury counts only towards the supply.
func (m *model) open(opening record.Opening) {
	if m.regions[opening.Region] != nil {
		m.fail(Evidence, "the record opens region %d twice", opening.Region)
		return
	}
	accounts := make([]account, 1+opening.Count)
	m.regions[opening.Region], m.rolls[opening.Region] = accounts, opening.Roll
	for i := range accounts {
		accounts[i].address = record.Account{Region: opening.Region, Account: opening.Roll.Number(i)}
		if i != int(charter.Treasury) {
			accounts[i].open(opening, i)
			m.accounts = append(m.accounts, &accounts[i])
		}
	}
}

func (a *account) open(opening record.Opening, place int) {
	a.opening = opening
	a.funded = opening.Lines
	if place < len(opening.Pasts) {
		past := opening.Pasts[place]
		a.opening.Lines += past.Lines
		a.opening.Balance += past.Change
	}
}

// deal hands each entry of a list to the account that it is about.
func deal[T any](m *model, entries []T, about func(*T) record.Account, list func(*account) *[]*T) {
	for i := range entries {
		a := m.account(about(&entries[i]))
		if a == nil {
			m.fail(Evidence, "the record speaks of %v, which it never opened", about(&entries[i]))
			continue
		}
		*list(a) = append(*list(a), &entries[i])
	}
}

// account returns nil for an address that was never opened.
func (m *model) account(address record.Account) *account {
	if accounts, place := m.regions[address.Region], m.rolls[address.Region].Place(address.Account); place < len(accounts) {
		return &accounts[place]
	}
	return nil
}

func (a *account) findFinalRead() {
	for _, read := range a.reads {
		if read.Final && (a.final == nil || read.Seq > a.final.Seq) {
			a.final = read
		}
	}
}

func (a *account) post(s *step, kind record.LineKind, amount charter.Amount) {
	a.postings = append(a.postings, posting{s, kind, amount})
}

// after reports whether a is surely later than b, whichever clocks they are from.
func (m *model) after(a, b record.Time) bool { return a > b+m.Skew }
