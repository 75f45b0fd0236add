package audit_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/audit/audittest"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func (d *disaster) resume(books audittest.Sealed, dir string) audit.DeepReport {
	d.Helper()
	report, err := audit.Resume(d.Context(), d.Founding, books, dir)
	if err != nil || report.Unsaved != "" {
		d.Fatal(err, report.Unsaved)
	}
	return report
}

func (d *disaster) checkBookmarks(region *ledgertest.Region) {
	d.Helper()
	for cut := range len(region.Books.Events) + 1 {
		if lost := audit.LostInABookmark(d.Founding, region.Books, region.Books.Events[:cut]); lost != "" {
			d.Fatalf("a bookmark after %d events loses %s", cut, lost)
		}
	}
}

func TestAnAuditCarriesOnFromAnyPointAndReadsNothingBeforeIt(t *testing.T) {
	t.Parallel()
	d, _ := everything(t)
	for _, region := range d.Ledgers {
		d.checkBookmarks(region)
		whole, _ := audit.Deep(t.Context(), d.Founding, region.Books)
		dir, books := t.TempDir(), audittest.Sealed{Books: region.Books.Clone()}
		var last audit.DeepReport
		for books.UpTo = 1; books.UpTo <= len(books.Events); books.UpTo++ {
			last = d.resume(books, dir)
			read := int(last.Postings + last.Orders)
			if len(last.Findings) > 0 || last.Balances != whole.Balances {
				t.Fatalf("with %d events sealed, the report is %+v", books.UpTo, last)
			}
			if last.After == 0 && books.UpTo > 1 {
				t.Fatalf("with %d events of %d sealed, it began again", books.UpTo, len(books.Events))
			}
			if int(last.After) != books.UpTo-1 || read != len(books.Events)-int(last.After) {
				t.Fatalf("with %d events sealed, it read %d after %d", books.UpTo, read, last.After)
			}
		}
		if last.Slices >= whole.Slices {
			t.Errorf("it verified %d slices of %d again", last.Slices, whole.Slices)
		}
	}
}

func TestAnOrderFromBeforeTheBookmarkThatIsAppliedAgainIsFound(t *testing.T) {
	for _, most := range []int{1 << 20, 4} {
		audit.KeepHashes(t, most)
		d, dir := beforeDisaster(t), t.TempDir()
		first := d.skerry.Sign(d.ada.Account, order.Pay{To: d.ben.Address(), Amount: 1}, d.ada.Secret)
		d.skerry.Submit(first)
		for range 3 {
			for range 10 {
				d.ada.Pay(d.ben, 1)
			}
			d.Settle()
			d.resume(audittest.SealAll(d.skerry), dir)
		}
		d.ada.Pay(d.ben, 1)
		events := d.skerry.Books.Events[len(d.skerry.Books.Events)-3:]
		events[0].Posting.Order = first.ID
		events[1].Posting.Order = first.ID
		events[2].Order = first
		if found := d.resume(audittest.SealAll(d.skerry), dir).Findings; !slices.Equal(codes(found), []audit.Code{audit.UsedTwice}) {
			t.Errorf("keeping %d hashes, the findings are %v", most, found)
		}
	}
}

func TestABookmarkNeverPassesAFinding(t *testing.T) {
	d, dir := beforeDisaster(t), t.TempDir()
	d.resume(audittest.SealAll(d.skerry), dir)
	d.ada.Pay(d.ben, 10)
	swapOrder(d.skerry, func(*order.Order) {}, d.ben.Secret)
	d.Settle()
	for run := range 3 {
		if found := d.resume(audittest.SealAll(d.skerry), dir).Findings; !slices.Equal(codes(found), []audit.Code{audit.ForgedOrder}) {
			t.Errorf("audit %d finds %v", run+1, found)
		}
	}
}

func TestABookmarkThatDoesNotFitIsNotUsed(t *testing.T) {
	flip := func(path string) {
		content, _ := os.ReadFile(path)
		content[len(content)/2] ^= 1
		os.WriteFile(path, content, 0o600)
	}
	for name, change := range map[string]func(books *audittest.Sealed, dir string){
		"nothing":         func(*audittest.Sealed, string) {},
		"another history": func(books *audittest.Sealed, _ string) { books.Events[0].Posting.Memo = "other" },
		"older books":     func(books *audittest.Sealed, _ string) { books.UpTo-- },
		"a renamed row":   func(books *audittest.Sealed, _ string) { rewrite(books.Books, []byte("ada"), []byte("eve")) },
		"a rotten state":  func(_ *audittest.Sealed, dir string) { flip(filepath.Join(dir, "state")) },
		"rotten ids":      func(_ *audittest.Sealed, dir string) { flip(filepath.Join(dir, "ids")) },
		"no ids":          func(_ *audittest.Sealed, dir string) { os.Remove(filepath.Join(dir, "ids")) },
	} {
		d, dir := beforeDisaster(t), t.TempDir()
		d.Settle()
		books := audittest.SealAll(d.skerry)
		d.resume(books, dir)
		change(&books, dir)
		report := d.resume(books, dir)
		if (report.After > 0) != (name == "nothing") || (len(report.Findings) > 0) != (name == "a renamed row") {
			t.Errorf("with %s, the report is %+v", name, report)
		}
	}
}

func TestAnAuditThatCannotKeepABookmarkSaysSoAndStillJudges(t *testing.T) {
	d := beforeDisaster(t)
	report, err := audit.Resume(t.Context(), d.Founding, audittest.SealAll(d.skerry), filepath.Join(os.DevNull, "audited"))
	if err != nil || report.Unsaved == "" || len(report.Findings) > 0 || report.Orders == 0 {
		t.Errorf("the report is %+v, error %v", report, err)
	}
}
