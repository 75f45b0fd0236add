package ledger_test

import (
	"fmt"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A search runs the real ledger once for each local state and move, and then
// remembers the result. That is sound because a ledger is a pure function of its
// books, and two local states are one only if their books are equal to the byte.
type search struct {
	network  *ledgertest.Network
	journeys []journey
	start    state
	states   []state

	locals   []*local
	localIDs map[[32]byte]int32
	moves    []move
	moveIDs  map[string]int32
	cuts     map[cutsName][]int32

	transitions, applies int
	endings              map[string]bool
}

// A move is an order, or a slice.
type move struct {
	name   string
	signed *order.Signed
	slice  *certificate.Slice
}

// A local is one region's books, with what the checks and the other regions need of them.
type local struct {
	region charter.RegionID
	books  *ledgertest.Books
	digest [32]byte
	next   map[int32]int32

	orders, cargo []int32 // the moves that it allows here, and elsewhere

	balances charter.Amount
	halted   bool
	timesOut bool          // the passing of time alone would move money
	exports  []exportFacts // by journey
	credits  map[exportName]int
	refused  map[exportName]bool
}

type exportFacts struct {
	ledger.Export
	made, cancelled bool
	returns         int
}

type exportName struct {
	source charter.RegionID
	index  uint64
}

type cutsName struct {
	certificate.Stream
	certificate.Head
}

func newSearch(journeys []journey) *search {
	s := &search{
		network: ledgertest.New(3), journeys: journeys, endings: map[string]bool{},
		localIDs: map[[32]byte]int32{}, moveIDs: map[string]int32{}, cuts: map[cutsName][]int32{},
	}
	for i, funds := range [...]charter.Amount{searchSupply, 0, 0} {
		region := s.network.Ledgers[i]
		region.Member("member", funds)
		s.start[i] = s.localOf(region, region.Books.Digest())
	}
	return s
}

func (s *search) movesFor(now state, region int) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for other, id := range now {
			moves := s.locals[id].cargo
			if other == region {
				moves = s.locals[id].orders
			}
			for _, move := range moves {
				yield(move)
			}
		}
	}
}

// step reuses the open ledger for as long as moves change nothing.
func (s *search) step(from, id int32) int32 {
	here, m := s.locals[from], s.moves[id]
	if next, known := here.next[id]; known {
		return next
	}
	region := s.network.Ledgers[here.region-1]
	if region.Books.Digest() != here.digest {
		region.Restart(here.books.Clone())
	}
	if s.applies++; m.slice != nil {
		region.ApplyVerified(s.network.Now, m.slice)
		region.Flush()
	} else {
		region.Submit(m.signed)
	}
	here.next[id] = s.localOf(region, region.Books.Digest())
	return here.next[id]
}

func (s *search) localOf(region *ledgertest.Region, digest [32]byte) int32 {
	if id, known := s.localIDs[digest]; known {
		return id
	}
	l := &local{
		region: region.ID, books: region.Books.Clone(), digest: digest, next: map[int32]int32{},
		halted: len(region.View.Halts()) > 0, credits: map[exportName]int{}, refused: map[exportName]bool{},
	}
	for _, balance := range region.Balances() {
		l.balances += balance
	}
	for _, posting := range region.Books.Postings(1) {
		if posting.Kind == ledger.Imported {
			l.credits[exportName{posting.Counterparty.Region, posting.Index}]++
		}
	}
	for i, j := range s.journeys {
		l.exports = append(l.exports, s.follow(region, l, byte(i), j))
		for index := range uint64(len(s.journeys)) {
			if verdict, _ := region.View.Verdict(j.from, index); verdict.Refused() {
				l.refused[exportName{j.from, index}] = true
			}
		}
	}
	for _, peer := range region.View.Peers() {
		l.cargo = slices.Concat(l.cargo, s.cutsOf(region, region.Stream(peer.Region, exports)), s.cutsOf(region, region.Stream(peer.Region, control)))
	}
	if slices.ContainsFunc(l.exports, func(e exportFacts) bool { return e.made && e.State.Open() }) {
		l.timesOut = s.movesMoneyInTenYears(region)
	}
	s.localIDs[digest], s.locals = int32(len(s.locals)), append(s.locals, l)
	return s.localIDs[digest]
}

// movesMoneyInTenYears tells the region the time in each way that needs no word from
// another. It is no move of the search, since dates would multiply the states.
func (s *search) movesMoneyInTenYears(region *ledgertest.Region) bool {
	const tenYears = 10 * 365 * 24 * 3600 * 1000
	before := slices.Clone(region.Balances())
	s.network.Now += tenYears
	defer func() { s.network.Now -= tenYears }()
	region.MakeStatement(s.network.Now)
	region.Order(1, order.Cancel{Destination: 99}, s.network.Secret("member")) // It is refused.
	return !slices.Equal(region.Balances(), before)
}

// follow finds how far a journey has come at its source, and offers its orders:
// the payment always, as a retry if need be, and a cancel while one could matter.
func (s *search) follow(region *ledgertest.Region, l *local, i byte, j journey) (facts exportFacts) {
	if j.from != region.ID {
		return facts
	}
	payID, cancelID := order.ID{1, i}, order.ID{2, i}
	l.orders = append(l.orders, s.orderMove(region, payID, order.Pay{To: charter.Address{Region: j.to, Account: j.payee}, Amount: j.amount}))
	receipt, _, answered := region.Books.Receipt(1, payID)
	if facts.made = answered && receipt.Refusal == ledger.Accepted; !facts.made {
		return facts
	}
	facts.Export, _ = region.View.Export(j.to, receipt.Number)
	_, _, facts.cancelled = region.Books.Receipt(1, cancelID)
	if facts.State.Open() {
		l.orders = append(l.orders, s.orderMove(region, cancelID, order.Cancel{Destination: j.to, Index: facts.Index}))
	}
	for _, posting := range region.Books.Postings(1) {
		if posting.Kind == ledger.Returned && posting.Order == payID {
			facts.returns++
		}
	}
	return facts
}

func (s *search) orderMove(region *ledgertest.Region, id order.ID, body order.Body) int32 {
	o := order.Order{Network: s.network.Charter.Network, Region: region.ID, Account: 1, ID: id, Body: body}
	return s.moveOf(o.Content(), func() move {
		signed, _ := o.Sign(s.network.Secret("member"))
		return move{name: fmt.Sprintf("%s %+v", body.Kind(), body), signed: signed}
	})
}

// cutsOf returns every slice that a stream could ever have given a courier.
func (s *search) cutsOf(region *ledgertest.Region, stream certificate.Stream) (moves []int32) {
	for size := uint64(1); size <= region.Size(stream); size++ {
		root, _ := region.View.Root(stream, size)
		name := cutsName{stream, certificate.Head{Size: size, Root: root}}
		if s.cuts[name] == nil {
			s.cuts[name] = s.cutsUnder(region, region.Checkpoint(stream, size))
		}
		moves = append(moves, s.cuts[name]...)
	}
	return moves
}

func (s *search) cutsUnder(region *ledgertest.Region, checkpoint certificate.SignedCheckpoint) (moves []int32) {
	for end := uint64(1); end <= checkpoint.Size; end++ {
		for first := range end {
			raw := region.Cut(checkpoint, certificate.Interval{First: first, End: end})[0]
			moves = append(moves, s.moveOf(raw, func() move {
				slice, _ := certificate.Verify(s.network.Charter, raw)
				return move{name: fmt.Sprintf("takes %v of %s at size %d", slice.Records(), slice.Stream(), checkpoint.Size), slice: slice}
			}))
		}
	}
	return moves
}

func (s *search) moveOf(bytes []byte, made func() move) int32 {
	if _, known := s.moveIDs[string(bytes)]; !known {
		s.moveIDs[string(bytes)], s.moves = int32(len(s.moves)), append(s.moves, made())
	}
	return s.moveIDs[string(bytes)]
}
