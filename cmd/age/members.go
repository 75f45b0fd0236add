package main

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/order"
)

const (
	region charter.RegionID = 1
	// funds outlast ten billion payments, so none is refused.
	funds charter.Amount = 1_000_000_000
	// Payments are 57 ms apart, which makes 550 million a year.
	epoch, apart charter.Time = 1_800_000_000_000, 57
)

var network = chartertest.New("age", 1)

// members make up orders. Each follows from its number, so any can be made again.
// Their signatures are random bytes, which the ledger keeps and does not check.
type members struct {
	options
	source *rand.PCG
	random *rand.Rand
	payees *rand.Zipf
}

func newMembers(o options) *members {
	m := &members{options: o, source: rand.NewPCG(0, 0)}
	m.random = rand.New(m.source)
	m.payees = rand.NewZipf(m.random, 1.1, 1, uint64(o.Accounts-2))
	return m
}

// reseed spreads n over the generator's state, since neighbouring seeds give like streams.
func (m *members) reseed(purpose, n uint64) {
	const golden = 0x9e3779b97f4a7c15
	m.source.Seed(purpose, n*golden)
	m.source.Seed(m.source.Uint64(), m.source.Uint64())
}

func timeOf(payment uint64) charter.Time { return epoch + apart*charter.Time(payment) }

func keyOf(account charter.AccountID) (key charter.Key) {
	binary.BigEndian.PutUint32(key[:], uint32(account))
	key[31] = 0x55
	return key
}

func (m *members) fill(bytes []byte) {
	for i := 0; i < len(bytes); i += 8 {
		binary.LittleEndian.PutUint64(bytes[i:], m.random.Uint64())
	}
}

func (m *members) unsigned(account charter.AccountID, body order.Body) order.Order {
	o := order.Order{Network: network.Charter.Network, Region: region, Account: account, Body: body}
	m.fill(o.ID[:])
	return o
}

func (m *members) sign(o order.Order, key charter.Key) *order.Signed {
	signer := order.Signer{Key: key}
	m.fill(signer.Signature[:])
	return wellFormed(o.With(signer))
}

func wellFormed(signed *order.Signed, err error) *order.Signed {
	if err != nil {
		panic(err)
	}
	return signed
}

// payment returns the nth, from any member to one whom many pay.
func (m *members) payment(n uint64) *order.Signed {
	m.reseed(0, n)
	payer := charter.AccountID(1 + m.random.IntN(m.Accounts))
	payee := charter.AccountID(1 + m.payees.Uint64()*7919%uint64(m.Accounts-1))
	if payee == payer {
		payee = charter.AccountID(m.Accounts)
	}
	o := m.unsigned(payer, order.Pay{To: charter.Address{Region: region, Account: payee}, Amount: charter.Amount(1 + m.random.IntN(5000))})
	if m.Dated {
		o.ID = o.ID.Dated(time.UnixMilli(int64(timeOf(n))))
	}
	return m.sign(o, keyOf(payer))
}

// earlier picks one of the payments before the nth.
func (m *members) earlier(n uint64) uint64 {
	m.reseed(1, n)
	return m.random.Uint64N(n)
}

// founding returns the orders that issue money, and open and fund every account.
func (m *members) founding() []*order.Signed {
	m.reseed(2, 0)
	issue := m.unsigned(charter.Treasury, order.Issue{Number: 1, Amount: funds * charter.Amount(m.Accounts)})
	orders := []*order.Signed{wellFormed(issue.Sign(network.Trustees[:2]...))}
	officers := network.Regions[region]
	for first := 1; first <= m.Accounts; first += order.MaxList {
		var open order.Open
		var payroll order.PayMany
		for account := charter.AccountID(first); int(account) < min(first+order.MaxList, m.Accounts+1); account++ {
			open.Members = append(open.Members, order.Member{Key: keyOf(account)})
			payroll.Shares = append(payroll.Shares, order.Share{To: account, Amount: funds})
		}
		orders = append(orders,
			m.sign(m.unsigned(charter.Treasury, open), officers.Registrars[0].Key()),
			m.sign(m.unsigned(charter.Treasury, payroll), officers.Treasurer.Key()))
	}
	return orders
}
