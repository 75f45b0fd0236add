// Package backlog plays the far side of a three-week split. It makes the streams
// of absent regions with the product's own code, packs them onto drives as badly
// as boats would, and reads the outcomes that come back.
package backlog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// UsualDays is how long a split lasts, unless its plan says otherwise.
const UsualDays = 21

const (
	// So many of a source's members pay, and their numbers fill the range that they were drawn from.
	payers, payersApart = 45_000, 14_639
	// nobody is the last number of the last generation.
	nobody = charter.FirstDrawn - 1

	meanAmount = 2_500

	// The chances that an export is refused, 1% in all.
	cancelChance, unknownPayeeChance, lateChance = 0.005, 0.0025, 0.0025

	zipfExponent = 1.1
	// A hot backlog pays hotShare of its exports to hotAccounts accounts.
	hotShare, hotAccounts = 0.9, 4
)

// A Plan describes what every absent region of a network owes one destination.
type Plan struct {
	Network      *localnet.Network
	Destination  charter.RegionID
	Dir          string // for the drives
	Seed         uint64
	Certificates int
	Days         int // over which they were made
	// Accounts is how many the destination has, and Popular ranks them.
	Accounts int
	Popular  func(rank int) record.Account
	// Sources, if set, keeps the backlog to so many of the absent regions.
	Sources int
	// Singles gives each export its own checkpoint and parcel, and a forgery.
	Singles bool
	Hot     bool
	// Memos gives half of the exports one, as a till writes it.
	Memos bool
}

// A Backlog is the streams that a plan describes, and the drives that bring them.
type Backlog struct {
	// Whole has every record, out of order. Half has half of the exports again,
	// cut at other boundaries. Spares has what is damaged on those two.
	Whole, Half, Spares Drive

	plan    Plan
	sources []*source
}

// A source is an absent region.
type source struct {
	*localnet.Region
	days    int
	streams [2]certificate.Memory // by kind
	facts   record.Backlog
	// cancels holds the export that each control record cancels.
	cancels []uint64
}

// Make writes the streams and packs the drives, on every core.
func Make(ctx context.Context, plan Plan) (*Backlog, error) {
	plan.Days = cmp.Or(plan.Days, UsualDays)
	b := &Backlog{plan: plan}
	for _, region := range plan.Network.Regions {
		if region.Absent && (plan.Sources == 0 || len(b.sources) < plan.Sources) {
			b.sources = append(b.sources, &source{Region: region, days: plan.Days})
		}
	}
	sizes, now := unequalShares(plan.Certificates, len(b.sources)), time.Now()
	err := inParallel(ctx, len(b.sources), func(i int) error {
		b.sources[i].trade(plan, sizes[i], now)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return b, b.pack(ctx)
}

// Sources returns the regions that the backlog is from.
func (b *Backlog) Sources() (ids []charter.RegionID) {
	for _, s := range b.sources {
		ids = append(ids, s.ID)
	}
	return ids
}

// Facts returns what the checker must know of each source's exports.
func (b *Backlog) Facts(offered record.Time) (facts []record.Backlog) {
	for _, s := range b.sources {
		s.facts.Offered = offered
		facts = append(facts, s.facts)
	}
	return facts
}

// unequalShares divides a total so that of 39, the first is ten times the last.
func unequalShares(total, count int) []int {
	weight := func(rank int) float64 { return 1 / float64(rank+4) }
	var weights float64
	for rank := range count {
		weights += weight(rank)
	}
	shares := make([]int, count)
	shares[0] = total
	for rank := 1; rank < count; rank++ {
		shares[rank] = int(float64(total) * weight(rank) / weights)
		shares[0] -= shares[rank]
	}
	return shares
}

// trade makes a source's exports, at random moments of the split that ends now.
func (s *source) trade(plan Plan, count int, now time.Time) {
	random := rand.New(rand.NewPCG(plan.Seed, uint64(s.ID)))
	for kind := range s.streams {
		s.streams[kind] = certificate.NewMemory(secretOf(plan, s.ID, kind))
	}
	zipf := rand.NewZipf(random, zipfExponent, 1, uint64(plan.Accounts-1))
	s.facts = record.Backlog{
		Source: s.ID, Destination: plan.Destination,
		Payers: make([]charter.AccountID, count), Payees: make([]charter.AccountID, count),
		Amounts: make([]charter.Amount, count), Fates: make([]record.Fate, count),
	}
	if plan.Memos {
		s.facts.Memos = make([]record.Memo, count)
	}
	split := time.Duration(plan.Days) * 24 * time.Hour
	made, meanGap := float64(now.Add(-split).UnixMilli()), float64(split.Milliseconds())/float64(count)
	var leaf []byte
	for i := range count {
		made = min(made+meanGap*random.ExpFloat64(), float64(now.UnixMilli()))
		rank := int(zipf.Uint64())
		if plan.Hot && random.Float64() < hotShare {
			rank = random.IntN(hotAccounts)
		}
		export := certificate.Export{
			Payer: charter.FirstDrawn + charter.AccountID(payersApart*random.IntN(payers)), Payee: plan.Popular(rank).Account,
			Amount: 1 + charter.Amount(meanAmount*random.ExpFloat64()), Made: charter.Time(made),
		}
		if plan.Network.Charter.NetworkLevel() >= charter.GateExportsCarryIDs {
			export.IDHash = max(random.Uint32(), 1)
		}
		if plan.Memos && random.IntN(2) == 0 {
			s.facts.Memos[i] = record.SaleMemo(random)
			export.Memo = s.facts.Memos[i].Text()
		}
		fate, luck := record.MustRefuse, random.Float64()
		switch {
		case luck < cancelChance:
		case luck < cancelChance+unknownPayeeChance:
			export.Payee = nobody
		case luck < cancelChance+unknownPayeeChance+lateChance:
			export.DeliverBy = min(export.Made+24*3600*1000, charter.TimeOf(now.Add(-time.Hour)))
		default:
			fate = record.MustImport
		}
		s.facts.Payers[i] = export.Payer
		s.facts.Payees[i] = export.Payee
		s.facts.Amounts[i] = export.Amount
		s.facts.Fates[i] = fate
		leaf = export.AppendLeaf(leaf[:0])
		if s.streams[certificate.Exports].Append(leaf); luck < cancelChance {
			s.cancelNewest(export.Amount)
		}
	}
}

// secretOf makes a stream's secret from the plan's seed, so that a run can be repeated.
func secretOf(plan Plan, source charter.RegionID, kind int) certificate.Secret {
	hash := sha256.Sum256(fmt.Append(nil, plan.Seed, source, kind))
	return certificate.Secret(hash[:])
}

func (s *source) cancelNewest(amount charter.Amount) {
	head := s.streams[certificate.Exports].Head()
	request := certificate.CancelRequest{Index: head.Size - 1, Amount: amount, Root: head.Root}
	s.streams[certificate.Controls].Append(request.AppendLeaf(nil))
	s.cancels = append(s.cancels, request.Index)
}

func inParallel(ctx context.Context, count int, do func(task int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for task := 0; task < count && running.Err() == nil; task++ {
		group.Go(func() error { return do(task) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
