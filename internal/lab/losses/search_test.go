package losses

import (
	"flag"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"testing"
)

var (
	length = flag.Int("moves", 2, "play every story of up to so many moves")
	seeds  = flag.Int("seeds", 50, "play so many random stories of each family")
	first  = flag.Uint64("first", 0, "the first of their seeds")
	story  = flag.String("story", "", "a family and some moves, to play in place of the kept stories")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1600)        // A story leaves nothing behind, so the heap is tiny.
	debug.SetMemoryLimit(512 << 20) // But a collector that is starved takes garbage for live, and would aim at 17 times that.
	os.Exit(m.Run())
}

func search(t *testing.T, name string) {
	y := familyNamed(name).newTally()
	y.playEvery(*length)
	short := y.played
	y.playRandom(*first, *seeds)
	t.Logf("%s: all %d stories of up to %d moves, and %d from seed %d on. The runbook took at most %d rounds.", name, short, *length, *seeds, *first, y.rounds)
	for _, paragraph := range y.report() {
		t.Error(paragraph)
	}
	if familyNamed(name+"@3") != nil {
		search(t, name+"@3")
	}
}

func TestSearchRecalls(t *testing.T)                   { search(t, "recall") }
func TestSearchRecalledPurses(t *testing.T)            { search(t, "recalled") }
func TestSearchPursesLoadedSinceARecall(t *testing.T)  { search(t, "reloaded") }
func TestSearchSalesBetweenTwoRegions(t *testing.T)    { search(t, "sale2") }
func TestSearchSalesAmongThreeRegions(t *testing.T)    { search(t, "sale3") }
func TestSearchRefunds(t *testing.T)                   { search(t, "refund") }
func TestSearchAfterAForgedSale(t *testing.T)          { search(t, "forged") }
func TestSearchAfterASalePaidTwice(t *testing.T)       { search(t, "twice") }
func TestSearchAfterAPurseWentHomeInDebt(t *testing.T) { search(t, "debt") }
func TestSearchAfterALoadSpentTwice(t *testing.T)      { search(t, "spent") }
func TestSearchWaivedRefunds(t *testing.T)             { search(t, "spared") }
func TestSearchRefundsMadeAgain(t *testing.T)          { search(t, "again") }
func TestSearchKeysAndFreezes(t *testing.T)            { search(t, "keys") }
func TestSearchWhatARevivedKeyDoes(t *testing.T)       { search(t, "revived") }
func TestSearchFreezesOfReplacedPurses(t *testing.T)   { search(t, "barred") }
func TestSearchPursesNewerThanTheBackup(t *testing.T)  { search(t, "newcomer") }
func TestSearchAllowances(t *testing.T)                { search(t, "allowance") }
func TestSearchCaps(t *testing.T)                      { search(t, "caps") }
func TestSearchTheChartersCap(t *testing.T)            { search(t, "inflow") }
func TestSearchImportsHeldAfterALoss(t *testing.T)     { search(t, "held") }
func TestSearchLateAmendments(t *testing.T)            { search(t, "late") }
func TestSearchTheftsFromPurses(t *testing.T)          { search(t, "theft") }
func TestSearchAThiefWhoComesFirst(t *testing.T)       { search(t, "ambush") }
func TestSearchHonouredForgeries(t *testing.T)         { search(t, "honour") }
func TestSearchPaymentsIntoAPurse(t *testing.T)        { search(t, "gifts") }
func TestSearchLyingPeers(t *testing.T)                { search(t, "lies") }
func TestSearchRegionsThatSwitchApart(t *testing.T)    { search(t, "switch") }
func TestSearchLossesBeforeTheSwitch(t *testing.T)     { search(t, "upgrade") }

func TestStoriesThatOnceWentWrongEndWell(t *testing.T) {
	if *story != "" {
		endsWell(t, *story, t.Output())
		return
	}
	for line := range strings.Lines(string(must(os.ReadFile("testdata/stories.txt")))) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			endsWell(t, line, nil)
			if name, moves, _ := strings.Cut(line, " "); familyNamed(name+"@3") != nil {
				endsWell(t, name+"@3 "+moves, nil)
			}
		}
	}
}

func endsWell(t *testing.T, story string, trace io.Writer) {
	t.Helper()
	words := strings.Fields(story)
	f := familyNamed(words[0])
	if f == nil {
		t.Fatalf("there is no family named %q", words[0])
	}
	if end := f.play(words[1:], false, trace); end.clause != "" {
		t.Errorf("%s\n\t%s %s", story, end.clause, end.detail)
	}
}
