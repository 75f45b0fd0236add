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
	length     = flag.Int("moves", 2, "play every story of up to so many moves")
	seeds      = flag.Int("seeds", 50, "play so many random stories of each family")
	first      = flag.Uint64("first", 0, "the first of their seeds")
	everything = flag.Bool("open", false, "report even the stories that break what an open bug does")
	story      = flag.String("story", "", "a family and some moves, to play in place of the kept stories")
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
	for _, words := range kept(t, "open") {
		if words[0] != name {
			continue
		}
		if clause := y.play(words[1:], false, nil).clause; y.broken[clause] != nil && !*everything {
			t.Logf("%d stories break a clause that an open bug breaks. %s", len(y.broken[clause]), clause)
			delete(y.broken, clause)
		}
	}
	for _, paragraph := range y.report() {
		t.Error(paragraph)
	}
}

func TestSearchRecalls(t *testing.T)                     { search(t, "recall") }
func TestSearchSalesBetweenTwoRegions(t *testing.T)      { search(t, "sale2") }
func TestSearchSalesAmongThreeRegions(t *testing.T)      { search(t, "sale3") }
func TestSearchRefunds(t *testing.T)                     { search(t, "refund") }
func TestSearchAfterAForgedSale(t *testing.T)            { search(t, "forged") }
func TestSearchAfterASalePaidTwice(t *testing.T)         { search(t, "twice") }
func TestSearchAfterAPurseWentHomeInDebt(t *testing.T)   { search(t, "debt") }
func TestSearchKeysAndFreezes(t *testing.T)              { search(t, "keys") }
func TestSearchPursesNewerThanTheBackup(t *testing.T)    { search(t, "newcomer") }
func TestSearchAllowances(t *testing.T)                  { search(t, "allowance") }
func TestSearchCaps(t *testing.T)                        { search(t, "caps") }
func TestSearchLateAmendments(t *testing.T)              { search(t, "late") }
func TestSearchTheftsFromPurses(t *testing.T)            { search(t, "theft") }
func TestSearchAThiefWhoComesFirst(t *testing.T)         { search(t, "ambush") }
func TestSearchHonouredForgeries(t *testing.T)           { search(t, "honour") }
func TestSearchPaymentsIntoAPurse(t *testing.T)          { search(t, "gifts") }
func TestSearchLyingPeers(t *testing.T)                  { search(t, "lies") }
func TestSearchRegionsThatSwitchApart(t *testing.T)      { search(t, "switch") }
func TestSearchCorrectionsOfTheLastRelease(t *testing.T) { search(t, "legacy") }
func TestSearchLossesBeforeTheSwitch(t *testing.T)       { search(t, "upgrade") }

// kept returns the stories in a file of testdata, each after its family's name.
func kept(t *testing.T, file string) (stories [][]string) {
	text, err := os.ReadFile("testdata/" + file + ".txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			stories = append(stories, words)
		}
	}
	return stories
}

func TestStoriesThatOnceWentWrongEndWell(t *testing.T) {
	if *story != "" {
		endsWell(t, strings.Fields(*story), t.Output())
		return
	}
	for _, words := range kept(t, "stories") {
		endsWell(t, words, nil)
	}
}

func TestOpenStoriesStillGoWrong(t *testing.T) {
	for _, words := range kept(t, "open") {
		if familyNamed(words[0]).play(words[1:], false, nil).clause == "" {
			t.Errorf("%q ends well. Move it from open.txt to stories.txt.", strings.Join(words, " "))
		}
	}
}

func endsWell(t *testing.T, words []string, trace io.Writer) {
	t.Helper()
	f := familyNamed(words[0])
	if f == nil {
		t.Fatalf("there is no family named %q", words[0])
	}
	if end := f.play(words[1:], false, trace); end.clause != "" {
		t.Errorf("%s\n\t%s %s", strings.Join(words, " "), end.clause, end.detail)
	}
}
