package audit_test

import (
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// rivals are two branches of a charter. Skerry knows region 3 as Ness, and Holm knows it as Voe.
type rivals struct {
	ours, theirs *ledgertest.Network
	skerry, holm *ledgertest.Region
}

func addRivals() rivals {
	r := rivals{ours: ledgertest.New(2), theirs: ledgertest.New(2)}
	r.skerry, r.holm = r.ours.Ledgers[0], r.ours.Ledgers[1]
	add := func(branch *ledgertest.Network, name string, follower *ledgertest.Region) {
		keys := chartertest.New(name, 0)
		entry := keys.NewRegion(3)
		entry.Name, branch.Regions[3] = name, keys.Regions[3]
		follower.Unload([][]byte{branch.Amend(entry)})
	}
	add(r.ours, "ness", r.skerry)
	add(r.theirs, "voe", r.holm)
	return r
}

// foundJoiner starts region 3 from the charter of one of the others.
func foundJoiner(branch *ledgertest.Network, from *ledgertest.Region) *ledgertest.Region {
	joiner := branch.Open(3, new(ledgertest.Books))
	joiner.Unload(from.Notices())
	return joiner
}

// displacement returns what each branch must be given.
func (r rivals) displacement() (ours, theirs []byte) {
	ness := *r.ours.Charter.Region(3)
	ness.Generation++
	return r.ours.Amend(ness), r.theirs.Amend(ness)
}

func TestWhatWasSentToADisplacedRegionGoesBackToItsPayers(t *testing.T) {
	for _, founded := range []string{"in the split", "afterwards, from the other branch"} {
		r := addRivals()
		ada, cai := r.skerry.Member("ada", 100), r.holm.Member("cai", 100)
		cai.Order(order.Pay{To: charter.Address{Region: 3}, Amount: 1})
		cai.Order(order.Pay{To: charter.Address{Region: 3, Account: 1}, Amount: 2})
		cai.Order(order.LoadPurse{Region: 3, Amount: 4})
		var nia ledgertest.Member
		found := func(from *ledgertest.Region) {
			nia = foundJoiner(r.ours, from).Member("nia", 100)
			r.ours.Ledgers = append(r.ours.Ledgers, nia.Region)
			ada.Pay(nia, 8)
		}
		if founded == "in the split" {
			found(r.skerry)
			nia.Pay(cai, 16) // Holm cannot verify it, and it goes back too.
			// Holm seals its cargo to Voe's keys, so Ness gets none.
			r.skerry.Sail(nia.Region)
			nia.Region.Sail(r.skerry)
			nia.Region.Sail(r.holm)
		}

		ours, theirs := r.displacement()
		r.skerry.Unload([][]byte{ours})
		r.holm.Unload([][]byte{theirs})
		mend := r.ours.Charter.Next(charter.Amendment{Mends: true, Rivals: r.ours.Charter.RivalsWith(r.theirs.Charter)})
		r.skerry.Unload([][]byte{r.ours.Sign(mend.Draft())})
		r.holm.Restart(r.holm.Books)
		if founded != "in the split" {
			found(r.holm)
		}
		r.ours.Settle()
		nia.Region.MarkReconciled()
		cai.Pay(nia, 32)
		nia.Pay(cai, 64)
		r.ours.Settle()

		if ada.Balance() != 92 || cai.Balance() != 132 || nia.Balance() != 76 {
			t.Errorf("founded %s: Ada has %d, Cai %d and Nia %d", founded, ada.Balance(), cai.Balance(), nia.Balance())
		}
		notices := slices.Concat(r.skerry.Notices(), r.holm.Notices(), nia.Region.Notices())
		for _, region := range r.ours.Ledgers {
			if report := audit.Statements(region.Charter(), notices); !report.Settled || report.Difference != 0 || len(report.Findings) > 0 {
				t.Errorf("founded %s: by the charter of region %d, the audit says %+v", founded, region.ID, report)
			}
			deep, err := audit.Deep(t.Context(), r.ours.Founding, region.Books)
			if err != nil || len(deep.Findings) > 0 || region.Charter().Mended == 0 {
				t.Errorf("founded %s: region %d is mended at %d, and its deep audit finds %+v, %v", founded, region.ID, region.Charter().Mended, deep.Findings, err)
			}
		}
	}
}

func TestARegionThatHasRunIsNotDisplaced(t *testing.T) {
	r := addRivals()
	voe := foundJoiner(r.theirs, r.holm)
	voe.Member("val", 100)
	r.holm.Unload(voe.Notices())
	_, displacement := r.displacement()
	for _, region := range []*ledgertest.Region{r.holm, voe} {
		_, err := region.Take(displacement)
		if foreseen := region.View.CheckDisplacement(r.theirs.Charter); !errors.Is(err, ledger.ErrDisplacedHasRun) || !errors.Is(foreseen, err) || region.Charter().Number != 1 {
			t.Errorf("region %d answers %v, and its view %v", region.ID, err, foreseen)
		}
	}
}
