package ledger_test

import (
	"math"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// A liar is region 2, captured: it signs well-formed records that mean anything.
type liar struct {
	*bustle
	floor   uint64
	streams [2]lyingStream
}

// A lyingStream holds one generation of a stream, above the zeros of the closed ones.
type lyingStream struct {
	certificate.Frontier
	leaves map[uint64][]byte
	kept   map[certificate.Subtree]certificate.Hash
}

func (s *lyingStream) Leaves(first, end uint64, visit func([]byte) bool) error {
	for index := first; index < end && visit(s.leaves[index]); index++ {
	}
	return nil
}

func (s *lyingStream) Kept(subtree certificate.Subtree) (certificate.Hash, error) {
	return s.kept[subtree], nil
}

func (s *lyingStream) Secret(uint32) (certificate.Secret, error) { return certificate.Secret{}, nil }

func newLiar(b *bustle) *liar {
	l := &liar{bustle: b, floor: certificate.Floor(b.Charter.Region(2).Generation)}
	for kind := range l.streams {
		s := &l.streams[kind]
		s.leaves, s.kept = map[uint64][]byte{}, map[certificate.Subtree]certificate.Hash{}
		s.Frontier, _ = certificate.NewFrontier(s, l.floor)
	}
	return l
}

// lie appends a record, and returns a slice of some of the latest.
func (l *liar) lie(victim *ledgertest.Region) []byte {
	kind := certificate.Kind(l.IntN(2))
	s, leaf := &l.streams[kind], l.control(victim).AppendLeaf(nil)
	if kind == exports {
		leaf = l.export(victim).AppendLeaf(nil)
	}
	s.leaves[s.Append(certificate.NewSalter(certificate.Secret{}), leaf, func(at certificate.Subtree, hash certificate.Hash) { s.kept[at] = hash })] = leaf
	checkpoint := certificate.Checkpoint{Network: l.Charter.Network, Stream: l.Ledgers[1].Stream(1, kind), Head: s.Head()}
	first := s.Size() - 1 - l.Uint64N(min(4, s.Size()-l.floor))
	raw, _, _ := certificate.CutSlice(s, certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: l.Quorum(2, checkpoint)},
		certificate.Interval{First: first, End: first + 1 + l.Uint64N(s.Size()-first)})
	return raw
}

func (l *liar) wildAmount() charter.Amount {
	return []charter.Amount{l.amount(), l.amount(), charter.MaxAmount, math.MaxInt64}[l.IntN(4)]
}

func (l *liar) wildIndex() uint64 {
	return []uint64{0, l.floor, l.streams[exports].Size(), 1<<62 - 9}[l.IntN(4)] + l.Uint64N(6)
}

func (l *liar) keys() []charter.Key { return []charter.Key{{1}, {1}, {byte(l.IntN(3))}}[l.IntN(4):] }

func (l *liar) export(victim *ledgertest.Region) *certificate.Export {
	return &certificate.Export{
		Payer: charter.AccountID(l.IntN(3)), Payee: l.account(victim), Amount: l.wildAmount(),
		Purpose: certificate.Purpose(l.IntN(5)), Ref: l.wildIndex(), Keys: l.keys(), KeysAsOf: l.wildIndex(),
	}
}

func (l *liar) control(victim *ledgertest.Region) certificate.Control {
	account, index := charter.AccountID(l.IntN(4)), l.wildIndex()
	judged := certificate.Head{Size: index + 1}
	judged.Root, _ = victim.View.Root(victim.Stream(2, exports), judged.Size)
	return []certificate.Control{
		certificate.CancelRequest{Index: index, Amount: l.wildAmount()},
		certificate.Outcome{Judged: judged, Runs: []certificate.Run{{First: index, Count: 1, Verdict: certificate.Verdict(l.IntN(3))}}},
		certificate.Standing{Account: account, Low: l.wildAmount(), High: l.wildAmount()},
		certificate.TopUpRequest{Account: account, Amount: l.wildAmount()},
		certificate.TopUpDecline{Account: account, Request: index},
		certificate.VisitorChange{Home: account, Keys: l.keys(), Frozen: l.IntN(2) == 0},
		certificate.SendHome{Home: account, Before: index},
	}[l.IntN(7)]
}
