package certificate_test

import (
	"math/rand/v2"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

var network = chartertest.New("certificate", 3)

func span(first, end uint64) certificate.Interval {
	return certificate.Interval{First: first, End: end}
}

// payments returns a stream of plain payments at a three-week backlog's trickle.
func payments(count int) *certificatetest.Source {
	return paymentsWith(count, func() uint32 { return 0 })
}

// orderedPayments are as a region makes them from level 4.
func orderedPayments(count int) *certificatetest.Source {
	random := rand.New(rand.NewPCG(3, 4))
	return paymentsWith(count, func() uint32 { return max(random.Uint32(), 1) })
}

func paymentsWith(count int, idHash func() uint32) *certificatetest.Source {
	source := certificatetest.NewSource(network, 1, 2, certificate.Exports)
	random := rand.New(rand.NewPCG(1, 2))
	made := charter.Time(1_800_000_000_000)
	for range count {
		made += charter.Time(2400 * random.ExpFloat64())
		source.Export(certificate.Export{
			Payer:  charter.AccountID(random.IntN(45_000)),
			Payee:  charter.AccountID(random.IntN(300_000)),
			Amount: 1 + charter.Amount(2500*random.ExpFloat64()),
			Made:   made,
			IDHash: idHash(),
		})
	}
	return source
}

var everyExport = []certificate.Export{
	{Payer: 7, Payee: 1042, Amount: 1240, Made: 1_800_000_000_000},
	{Payer: 8, Payee: 9, Amount: 5, Made: 1_800_000_003_000, Memo: "two sacks of meal", DeliverBy: 1_801_000_000_500},
	{Payer: 1<<32 - 1, Amount: charter.MaxAmount, Made: 1_799_999_990_000},
	{Payer: 9, Payee: 3, Amount: 75, Made: 1_800_000_004_000, Home: charter.Address{Region: 3, Account: 12}},
	{Payer: 7, Amount: 50_000, Made: 1_800_000_004_000, Purpose: certificate.Purse, KeysAsOf: 2, Keys: []charter.Key{{1}, {2}}},
	{Payer: 3, Payee: 4, Amount: 1, Made: 1_800_000_004_000, Purpose: certificate.Homecoming},
	{Payer: 3, Payee: 4, Amount: 2, Made: 1_800_000_005_000, Purpose: certificate.Grant, Ref: 6},
	{Payer: 4, Payee: 3, Amount: 3, Made: 1_800_000_009_000, Purpose: certificate.Refund, Ref: 77, RefMark: 1<<63 + 5, RefAmount: 9, Memo: "sorry"},
	{Payer: 9, Payee: 3, Amount: 15, Made: 1_800_000_009_000, Sale: 1<<64 - 1, Home: charter.Address{Region: 3, Account: 12}},
	{Payer: 7, Amount: 8, Made: 1_800_000_009_000, Purpose: certificate.Purse, KeysAsOf: 3, Keys: []charter.Key{{1}}, Revoked: []charter.KeyHash{charter.Key{2}.Hash()}},
	{Payer: 4, Payee: 3, Amount: 3, Made: 1_800_000_009_000, Purpose: certificate.Refund, Ref: 77, RefMark: 1<<63 + 5, RefAmount: 9, Sale: 1<<63 + 6},
}

var everyControl = []certificate.Control{
	certificate.CancelRequest{Index: 5, Amount: 300, Root: certificate.Hash{9}},
	certificate.Outcome{
		Judged: certificate.Head{Size: 100, Root: certificate.Hash{8}},
		Runs:   []certificate.Run{{Count: 7}, {First: 7, Count: 1, Verdict: certificate.Cancelled}, {First: 20, Count: 80}},
	},
	certificate.Standing{Account: 1, Low: 40, High: 500, Ended: true},
	certificate.TopUpRequest{Account: 1, Amount: 460},
	certificate.TopUpDecline{Account: 1, Request: 6},
	certificate.VisitorChange{Home: 7, Keys: []charter.Key{{3}}, Frozen: true},
	certificate.VisitorChange{Home: 7, Keys: []charter.Key{{3}}, Revoked: []charter.KeyHash{4, 1<<64 - 1}},
	certificate.SendHome{Home: 7, Before: 4, Number: 3, Asked: 1_800_000_000_000, MayBeOld: true},
	certificate.NothingLeft{Home: 7, Number: 3, Behind: 2},
	certificate.AllRestated{},
	certificate.KeyHistory{Home: 7, Keys: []charter.Key{{3}, {4}}},
	certificate.Outcome{
		Judged: certificate.Head{Size: 101, Root: certificate.Hash{7}},
		Runs:   []certificate.Run{{First: 100, Count: 1}},
		Purses: []certificate.PurseNumber{{Account: 12, Home: charter.Address{Region: 3, Account: 4}}},
	},
}

func exportSource() *certificatetest.Source {
	source := certificatetest.NewSource(network, 1, 2, certificate.Exports)
	source.Export(everyExport...)
	return source
}

// switchedSource has every kind of export, and then each again with an id's hash.
func switchedSource() *certificatetest.Source {
	source := exportSource()
	for i, export := range everyExport {
		export.IDHash = 0xfedcba98 >> (3 * i)
		source.Export(export)
	}
	return source
}

// askingAgain has a cancel request, and then the same for the slice alone to answer.
func askingAgain() *certificatetest.Source {
	source := certificatetest.NewSource(network, 1, 2, certificate.Controls)
	request := certificate.CancelRequest{Index: 5, Amount: 300, Root: certificate.Hash{9}}
	source.Control(request)
	request.NeedsSlice = true
	source.Control(request)
	return source
}

func controlSource() *certificatetest.Source {
	source := certificatetest.NewSource(network, 1, 2, certificate.Controls)
	source.Control(everyControl...)
	return source
}

func verified(t testing.TB, raw []byte) *certificate.Slice {
	t.Helper()
	slice, err := certificate.Verify(network.Charter, raw)
	if err != nil {
		t.Fatal(err)
	}
	return slice
}

// damage calls try with every truncation of raw, with raw and one byte more,
// and with each of its bits flipped.
func damage(raw []byte, try func(damaged []byte)) {
	for length := range raw {
		try(raw[:length:length])
	}
	try(append(raw[:len(raw):len(raw)], 0))
	for bit := range 8 * len(raw) {
		raw[bit/8] ^= 1 << (bit % 8)
		try(raw)
		raw[bit/8] ^= 1 << (bit % 8)
	}
}

// reporting has each control record by which a purse and its home speak of keys at level 4.
func reporting() *certificatetest.Source {
	source := certificatetest.NewSource(network, 1, 2, certificate.Controls)
	source.Control(
		certificatetest.FoundingChange(1, certificate.VisitorChange{Home: 7, Keys: []charter.Key{{3}, {4}}, Confined: 2}),
		certificate.RevocationReport{Home: 7, Order: []byte("any bytes, which home then judges")},
		certificate.RevocationDecline{Home: 7, Report: 1, Key: charter.Key{3}},
		certificate.KeylessReport{Home: 7, Anchor: charter.Anchor{5}},
	)
	return source
}

// confiningGrant has no id's hash, and needs level 4 all the same.
func confiningGrant() *certificatetest.Source {
	source := certificatetest.NewSource(network, 1, 2, certificate.Exports)
	grant := certificatetest.FoundingLoad(1, certificate.Export{Payer: 7, Amount: 40, Purpose: certificate.Grant, Keys: []charter.Key{{3}, {4}}})
	grant.Purse.Confined = 2
	source.Export(grant)
	return source
}
