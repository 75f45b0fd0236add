package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const (
	exports = certificate.Exports
	control = certificate.Controls
)

// A story is told of two islands. Ada and Ben live on Skerry with 100 each, and
// Cai on Holm with nothing.
type story struct {
	*testing.T
	*ledgertest.Network
	skerry, holm  *ledgertest.Region
	ada, ben, cai ledgertest.Member
}

func tell(t *testing.T) *story { return tellAmong(t, 2) }

func tellAmong(t *testing.T, regions int) *story { return tellOf(t, ledgertest.New(regions)) }

// tellDrawing is tell for regions that draw every number, as real ones do.
func tellDrawing(t *testing.T) *story { return tellOf(t, ledgertest.NewDrawing(2, 0)) }

func tellOf(t *testing.T, network *ledgertest.Network) *story {
	s := &story{T: t, Network: network}
	s.skerry, s.holm = s.Ledgers[0], s.Ledgers[1]
	s.ada, s.ben, s.cai = s.skerry.Member("ada", 100), s.skerry.Member("ben", 100), s.holm.Member("cai", 0)
	return s
}

func (s *story) accepted(receipt ledger.Receipt) (number uint64) {
	s.Helper()
	s.refused(receipt, ledger.Accepted)
	return receipt.Number
}

func (s *story) refused(receipt ledger.Receipt, want ledger.Refusal) {
	s.Helper()
	if receipt.Refusal != want {
		s.Fatalf("the answer is %s, want %s", receipt.Refusal.Code(), want.Code())
	}
}

func (s *story) rejected(region *ledgertest.Region, signed *order.Signed, want error) {
	s.Helper()
	before := region.Books.Digest()
	if _, _, err := region.Submit(signed); !errors.Is(err, want) {
		s.Fatalf("the error is %v, want %v", err, want)
	}
	if region.Books.Digest() != before {
		s.Fatal("a rejected order changed the books")
	}
}

func (s *story) has(member ledgertest.Member, want charter.Amount) {
	s.Helper()
	if got := member.Balance(); got != want {
		s.Fatalf("account %v holds %d, want %d", member.Address(), got, want)
	}
}

// takes applies cargo, and checks that weighing it beforehand told the truth.
func (s *story) takes(region *ledgertest.Region, raw []byte, want error) ledger.Counts {
	s.Helper()
	weight, before := ledger.New, region.Books.Digest()
	slice := new(certificate.Slice)
	notASlice := new(certificate.Verifier).Slice(region.Charter(), raw, slice)
	if notASlice == nil {
		weight, _, _ = region.View.Weigh(slice)
	}
	counts, err := region.Take(raw)
	if !errors.Is(err, want) {
		s.Fatalf("the error is %v, want %v", err, want)
	}
	if changed := region.Books.Digest() != before; notASlice == nil && changed == (weight == ledger.Known) {
		s.Fatalf("the slice weighed %d, and yet changed is %t", weight, changed)
	}
	return counts
}

func (s *story) exportIs(index uint64, state ledger.ExportState, reason certificate.Verdict) {
	s.Helper()
	if e, _ := s.skerry.View.Export(s.holm.ID, index); e.State != state || e.Reason != reason {
		s.Fatalf("export %d is %s (%s), want %s (%s)", index, e.State, e.Reason, state, reason)
	}
}

func (s *story) cancel(member ledgertest.Member, index uint64) ledger.Receipt {
	return member.Order(order.Cancel{Destination: s.holm.ID, Index: index})
}

func (s *story) historyEnds(member ledgertest.Member, want ...ledger.PostingKind) {
	s.Helper()
	var got []ledger.PostingKind
	for _, posting := range member.Region.Books.Postings(member.Account) {
		got = append(got, posting.Kind)
	}
	if !slices.Equal(got[max(0, len(got)-len(want)):], want) {
		s.Fatalf("the history is %v, want it to end %v", got, want)
	}
}

func with(member ledgertest.Member, secret *charter.Secret) ledgertest.Member {
	member.Secret = secret
	return member
}

func (s *story) mayNotSpend(member ledgertest.Member) {
	s.Helper()
	pay := order.Pay{To: member.Region.Treasury().Address(), Amount: 1}
	s.rejected(member.Region, member.Region.Sign(member.Account, pay, member.Secret), ledger.ErrNotEntitled)
}

func peerOf(region, other *ledgertest.Region) *ledger.Peer {
	peer, _ := region.View.Peer(other.ID)
	return &peer
}
