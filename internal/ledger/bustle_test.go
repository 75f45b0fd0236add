package ledger_test

import (
	"math/rand/v2"
	"slices"

	"pgregory.net/rapid"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A script is a seed for each step, so that a failing one shrinks to few steps.
var scripts = rapid.Custom(func(t *rapid.T) []uint64 {
	return slices.Concat(rapid.SliceOfN(rapid.SliceOfN(rapid.Uint64(), 40, 40), 1, 20).Draw(t, "seeds")...)
})

// A bustle is three regions whose members, officers and couriers do anything.
type bustle struct {
	*ledgertest.Network
	*rand.Rand
	atSea   []parcel
	backups []*ledgertest.Books
}

type parcel struct {
	to  *ledgertest.Region
	raw []byte
}

const bustleSupply = 3 * 3 * 100

func newBustle() *bustle {
	b := &bustle{Network: ledgertest.NewDrawing(3, 1)}
	for _, region := range b.Ledgers {
		region.Member("ada", 100)
		region.Member("ben", 100)
		region.AsTrustees(order.Issue{Number: 9, Amount: 100})
		b.backups = append(b.backups, region.Books.Clone())
	}
	return b
}

func (b *bustle) region() *ledgertest.Region { return b.Ledgers[b.IntN(len(b.Ledgers))] }
func (b *bustle) amount() charter.Amount     { return 1 + charter.Amount(b.IntN(30)) }

// account may be one that does not exist.
func (b *bustle) account(in *ledgertest.Region) charter.AccountID {
	numbers := numbersIn(in)
	numbers = append(numbers, numbers[len(numbers)-1]+1)
	return numbers[b.IntN(len(numbers))]
}

func numbersIn(region *ledgertest.Region) (numbers []charter.AccountID) {
	for account := range region.View.Accounts() {
		numbers = append(numbers, account.ID)
	}
	return numbers
}

func (b *bustle) device() *charter.Secret {
	return b.Secret([]string{"ada", "ben", "tablet"}[b.IntN(3)])
}

func (b *bustle) step(position int, seed uint64) (acted *ledgertest.Region) {
	b.Rand = rand.New(rand.NewPCG(seed, uint64(position)))
	here, there := b.region(), b.region()
	switch roll := b.IntN(100); {
	case roll < 45:
		account := b.account(here)
		here.Submit(here.Sign(account, b.memberOrder(here, there, account), b.device(), b.Secret("ada"), b.Secret("ben"), b.Regions[here.ID].Treasurer))
	case roll < 50:
		b.officerOrder(here, there)
	case roll < 70 && here != there:
		b.setSail(here, there)
	case roll < 92 && len(b.atSea) > 0:
		p := b.atSea[max(0, len(b.atSea)-1-b.IntN(4))]
		if b.IntN(3) == 0 {
			p = b.atSea[b.IntN(len(b.atSea))]
		}
		if b.IntN(10) > 0 { // Else it is misdelivered.
			here = p.to
		}
		here.Unload([][]byte{p.raw})
	case roll < 97 && here != there:
		there.Sail(here)
	default:
		b.Now += charter.Time(b.IntN(2000) - 900)
	}
	return here
}

func (b *bustle) memberOrder(here, there *ledgertest.Region, account charter.AccountID) order.Body {
	stream := here.Stream(there.ID, exports)
	bodies := []order.Body{
		order.Pay{To: charter.Address{Region: there.ID, Account: b.account(there)}, Amount: b.amount()},
		order.Pay{To: charter.Address{Region: there.ID, Account: 1}, Amount: b.amount(), DeliverBy: b.Now},
		order.PayMany{Shares: []order.Share{{To: b.account(here), Amount: b.amount()}, {To: b.account(here), Amount: b.amount()}}},
		order.Refund{Posting: uint64(b.IntN(1 + len(here.Books.Postings(account)))), Amount: 1 + b.amount()/4},
		order.Cancel{Destination: there.ID, Index: here.Size(stream) - 1},
		order.LoadPurse{Region: there.ID, Amount: b.amount()},
		order.SendHome{Region: there.ID},
		order.Standing{Region: there.ID, Cap: 3 * b.amount(), Low: b.amount(), High: 30},
		[]order.Body{order.EndStanding{Region: there.ID}, order.AddKey{Key: b.device().Key()}, order.RevokeKey{Key: b.device().Key()}}[b.IntN(3)],
	}
	if pending := slices.Collect(here.View.Pending(account)); len(pending) > 0 && b.IntN(3) == 0 {
		e := pending[b.IntN(len(pending))]
		return order.Cancel{Destination: e.Destination, Index: e.Index}
	}
	return bodies[b.IntN(len(bodies))]
}

func (b *bustle) officerOrder(here, there *ledgertest.Region) {
	switch b.IntN(8) {
	case 0, 1:
		here.AsRegistrars(order.Freeze{Account: b.account(here), Frozen: b.IntN(3) == 0})
	case 2:
		here.AsRegistrars(order.Close{Account: b.account(here)})
	case 3:
		here.AsRegistrars(order.Recover{Account: b.account(here), Key: b.device().Key()})
	case 4, 5:
		here.AsTrustees(order.SetCap{Source: there.ID, Cap: b.amount()})
	case 6:
		b.announce(b.Rotate(here.ID))
	case 7:
		b.announce(b.NewGeneration(here.ID))
	}
}

// announce gives an amendment to region 1, whence couriers spread it.
func (b *bustle) announce(amendment []byte) { b.Ledgers[0].Unload([][]byte{amendment}) }

// setSail cuts any run of a stream under any checkpoint that covers it.
func (b *bustle) setSail(from, to *ledgertest.Region) {
	stream := from.Stream(to.ID, certificate.Kind(b.IntN(2)))
	floor, size := certificate.Floor(peerOf(from, to).Generation), from.Size(stream)
	if size == floor {
		return
	}
	points := []uint64{floor + b.Uint64N(size-floor), size - b.Uint64N(min(3, size-floor)), size - b.Uint64N(min(3, size-floor))}
	slices.Sort(points)
	for _, raw := range from.Cut(from.Checkpoint(stream, points[2]), certificate.Interval{First: points[0], End: points[1]}) {
		b.atSea = append(b.atSea, parcel{to, raw})
	}
}

func (b *bustle) audit(t *rapid.T) audit.Report {
	var notices [][]byte
	for _, region := range b.Ledgers {
		notices = append(notices, region.Notices()...)
	}
	report := audit.Statements(b.Founding, notices)
	if len(report.Findings) > 0 || report.Exact && report.Difference != 0 {
		t.Fatalf("the audit finds %v, and a difference of %d", report.Findings, report.Difference)
	}
	return report
}

// heal lifts the caps, delivers everything, and then every old parcel again.
func (b *bustle) heal() {
	for _, region := range b.Ledgers {
		for _, source := range b.Ledgers {
			region.Submit(region.Sign(charter.Treasury, region.View.Replacing(order.SetCap{Source: source.ID}), b.Trustees...))
		}
	}
	b.Settle()
	for _, p := range b.atSea {
		p.to.Take(p.raw)
	}
	b.Settle()
}
