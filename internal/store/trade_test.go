package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const (
	home   charter.RegionID = 1
	abroad charter.RegionID = 2
)

var network = rehearsal("store", 2)

// rehearsal returns a network whose accounts are numbered from 1.
func rehearsal(seed string, regions int) *chartertest.Network {
	network := chartertest.New(seed, regions)
	network.Charter.NumberedInOrder = charter.MaxAccounts
	return network
}

// An entry does something to a ledger, and says what came of it.
type entry func(*ledger.Ledger) string

// A trade makes up a region's log. Members' signatures are random bytes, as
// neither the ledger nor the store checks them.
type trade struct {
	*rand.Rand
	accounts int
	payees   *rand.Zipf
	now      charter.Time
	source   *certificatetest.Source
	orders   []*order.Signed
	past     ledger.View // all history, for entries that depend on a closed volume

	datedPercent int // of the ids
}

func newTrade(seed uint64, accounts int) *trade {
	random := rand.New(rand.NewPCG(seed, 0))
	return &trade{
		Rand: random, accounts: accounts, now: 1_800_000_000_000,
		payees: rand.NewZipf(random, 1.1, 1, uint64(accounts-1)),
		source: certificatetest.NewSource(network, abroad, home, certificate.Exports),
	}
}

func check[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func keyOf(account charter.AccountID, device byte) (key charter.Key) {
	binary.BigEndian.PutUint32(key[:], uint32(account))
	key[4], key[31] = device, 0x55
	return key
}

func (t *trade) member() charter.AccountID { return charter.AccountID(1 + t.IntN(t.accounts)) }

// payee spreads the popular accounts among the others.
func (t *trade) payee() charter.AccountID {
	return charter.AccountID(1 + t.payees.Uint64()*7919%uint64(t.accounts))
}

func (t *trade) fill(bytes []byte) {
	for i := 0; i < len(bytes); i += 8 {
		binary.LittleEndian.PutUint64(bytes[i:], t.Uint64())
	}
}

func (t *trade) unsigned(account charter.AccountID, body order.Body) order.Order {
	o := order.Order{Network: network.Charter.Network, Region: home, Account: account, NotAfter: t.now + 1e6, Body: body}
	t.fill(o.ID[:])
	if t.IntN(100) < t.datedPercent { // The payers' clocks disagree.
		o.ID = o.ID.Dated(time.UnixMilli(int64(t.now)).Add(time.Duration(len(t.orders)/8+t.IntN(5)) * time.Second))
	}
	return o
}

func (t *trade) sign(account charter.AccountID, key charter.Key, body order.Body) *order.Signed {
	signer := order.Signer{Key: key}
	t.fill(signer.Signature[:])
	return check(t.unsigned(account, body).With(signer))
}

func (t *trade) payment(to charter.RegionID, memo string) *order.Signed {
	payer := t.member()
	pay := order.Pay{To: charter.Address{Region: to, Account: t.payee()}, Amount: charter.Amount(1 + t.IntN(5000)), Memo: memo}
	return t.sign(payer, keyOf(payer, 0), pay)
}

func (t *trade) entry(signed *order.Signed) entry {
	t.orders = append(t.orders, signed)
	now := t.now
	return t.exhibiting(func(l *ledger.Ledger) (any, error) {
		receipt, replayed, err := l.Apply(now, signed)
		if longAgo, is := err.(ledger.AnsweredLongAgo); is {
			receipt, err = t.past.Recall(signed, longAgo)
			replayed = err == nil
		}
		return fmt.Sprint(receipt, replayed), err
	})
}

// exhibiting gives an entry what it wants of closed volumes.
func (t *trade) exhibiting(try func(*ledger.Ledger) (any, error)) entry {
	return func(l *ledger.Ledger) string {
		var result any
		err := ledgertest.Exhibiting(l, t.past, func() (err error) {
			result, err = try(l)
			return err
		})
		return fmt.Sprint(result, err)
	}
}

func closeVolume(l *ledger.Ledger) string {
	l.CloseVolume(l.OpenVolume())
	return ""
}

// opening issues money, and opens and funds every account.
func (t *trade) opening(funds charter.Amount) []entry {
	issue := t.unsigned(charter.Treasury, order.Issue{Number: 1, Amount: funds * charter.Amount(t.accounts)})
	issuing := t.entry(check(issue.Sign(network.Trustees[:2]...)))
	entries := []entry{func(l *ledger.Ledger) string {
		l.AddEntropy(ledger.Entropy{})
		return issuing(l)
	}}
	for first := 1; first <= t.accounts; first += order.MaxList {
		var open order.Open
		var payroll order.PayMany
		for account := charter.AccountID(first); int(account) < min(first+order.MaxList, t.accounts+1); account++ {
			open.Members = append(open.Members, order.Member{Key: keyOf(account, 0)})
			payroll.Shares = append(payroll.Shares, order.Share{To: account, Amount: funds})
		}
		entries = append(entries,
			t.entry(t.sign(charter.Treasury, network.Regions[home].Registrars[0].Key(), open)),
			t.entry(t.sign(charter.Treasury, network.Regions[home].Treasurer.Key(), payroll)))
	}
	return entries
}

// slice adds exports to the stream from abroad, and cuts it from an index on.
func (t *trade) slice(from uint64, exports int, memo string) []byte {
	for range exports {
		t.source.Export(certificate.Export{Payer: t.member(), Payee: t.payee(), Amount: charter.Amount(1 + t.IntN(5000)), Made: t.now, Memo: memo, IDHash: uint32(t.source.Size())*0x9e3779b9 | 1})
	}
	return t.source.Slice(from, t.source.Size())
}

// next returns an entry of any kind. Now and then the clock jumps.
func (t *trade) next() entry {
	if t.now += charter.Time(t.IntN(3)); t.IntN(100) == 0 {
		t.now += charter.Time(t.IntN(2000) - 1000)
	}
	now, member, memo := t.now, t.member(), []string{"", "", "eggs", "две рыбы"}[t.IntN(4)]
	switch t.IntN(16) {
	case 0:
		return t.entry(t.orders[t.IntN(len(t.orders))])
	case 1:
		return t.entry(t.payment(abroad, memo))
	case 2:
		return t.entry(t.sign(member, keyOf(member, 0), order.AddKey{Key: keyOf(member, 1)}))
	case 3:
		return t.entry(t.sign(member, keyOf(member, 1), order.Cancel{Destination: abroad, Index: t.Uint64N(9)}))
	case 4:
		payee := t.payee()
		refund := order.Refund{Posting: t.Uint64N(200), Amount: 3, Memo: memo}
		if t.past.Reader != nil {
			line, _ := t.past.Posting(payee, refund.Posting)
			refund.Received = line.Time
		}
		return t.entry(t.sign(payee, keyOf(payee, 0), refund))
	case 5, 6:
		raw := t.slice(t.source.Size()-min(t.source.Size(), t.Uint64N(9)), 1+t.IntN(100), memo)
		return t.exhibiting(func(l *ledger.Ledger) (any, error) { return l.ApplySlice(now, raw) })
	case 7:
		return func(l *ledger.Ledger) string { return fmt.Sprint(l.MakeStatement(now)) }
	case 8:
		if t.IntN(4) == 0 {
			return closeVolume
		}
	}
	return t.entry(t.payment(home, memo))
}

// log returns the opening and then a mixture, n entries in all.
func (t *trade) log(n int) []entry {
	entries := t.opening(6000)
	for len(entries) < n {
		entries = append(entries, t.next())
	}
	return entries
}
