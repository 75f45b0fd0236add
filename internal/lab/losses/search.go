package losses

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// An ending is what came of a story.
type ending struct {
	wrong // if its clause is not empty
	// stuck is set if a story that had to be played as written could not be.
	stuck  bool
	rounds int
}

// play makes the moves, follows the runbook, and asks the oracle. Unless it is strict, it passes over
// a move that is not possible. If there is a trace, it gets each line that a move wrote.
func (f *family) play(story []string, strict bool, trace io.Writer) (end ending) {
	w := f.begin()
	narrate := w.narrator(trace)
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case wrong:
			end.wrong = cause
		default:
			end.wrong = wrong{"panic", fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		narrate("(the end)")
		end.rounds = w.mostRounds
	}()
	for _, move := range story {
		if !w.do(move) && strict {
			return ending{stuck: true}
		}
		narrate(move)
	}
	w.finish()
	narrate("(the runbook)")
	w.judge()
	return end
}

// finish is all that follows a story. The last boat lands late, and Cai pays any debt from his savings.
func (w *world) finish() {
	w.emptyOutboxes()
	if w.honours {
		w.settle() // A true payment of an honoured sale is no loss, and is found only by a round that comes after it.
	}
	w.runbook(w.honestly)
	if w.land() {
		w.settle()
	}
	w.handOverUnclaimed()
	w.payAll(w.savings, w.cai)
}

// narrator returns a function that writes out the lines which are new since its last call.
func (w *world) narrator(trace io.Writer) func(move string) {
	told := make([]int, len(w.Ledgers))
	for i, r := range w.Ledgers {
		told[i] = len(r.Books.Events)
	}
	return func(move string) {
		if trace == nil {
			return
		}
		fmt.Fprintln(trace, move)
		for i, r := range w.Ledgers {
			for _, event := range r.Books.Events[min(told[i], len(r.Books.Events)):] {
				if line := event.Posting; event.Order == nil {
					account, _ := r.Account(line.Account)
					fmt.Fprintf(trace, "\tregion %d, %s (%d): %s %d, leaving %d. %s\n",
						r.ID, cmp.Or(account.Name, "purse"), line.Account, line.Kind, line.Amount, line.Balance, line.Memo)
				}
			}
			told[i] = len(r.Books.Events)
		}
	}
}

// shrink drops moves for as long as the story breaks the same clause.
func (f *family) shrink(story []string, clause string) []string {
	for before := 0; before != len(story); {
		before = len(story)
		for _, size := range []int{8, 4, 2, 1} {
			for at := len(story) - size; at >= 0; at -= size {
				if shorter := slices.Concat(story[:at], story[at+size:]); f.play(shorter, false, nil).clause == clause {
					story = shorter
				}
			}
		}
	}
	return story
}

// A tally counts one family's stories.
type tally struct {
	*family
	played, rounds int
	broken         map[string][][]string // the stories that break each clause
}

func (f *family) newTally() *tally { return &tally{family: f, broken: map[string][][]string{}} }

// onEveryCore calls do with each number below n.
func onEveryCore(n int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}

// playAll returns the stories that could be played.
func (y *tally) playAll(stories [][]string, strict bool) (played [][]string) {
	endings := make([]ending, len(stories))
	onEveryCore(len(stories), func(i int) { endings[i] = y.play(stories[i], strict, nil) })
	for i, end := range endings {
		if end.stuck {
			continue
		}
		played = append(played, stories[i])
		y.rounds = max(y.rounds, end.rounds)
		if end.clause != "" {
			y.broken[end.clause] = append(y.broken[end.clause], stories[i])
		}
	}
	y.played += len(played)
	return played
}

// playEvery plays every story of the family's few moves, up to some length.
func (y *tally) playEvery(length int) {
	stories := [][]string{nil}
	for played := range length {
		var longer [][]string
		for _, story := range stories {
			for move := range strings.FieldsSeq(y.few) {
				if move != "backup" || played < length-1 { // A last backup is never used.
					longer = append(longer, append(slices.Clone(story), move))
				}
			}
		}
		stories = y.playAll(longer, true)
	}
}

// playRandom plays one story of 12 to 41 moves for each of so many seeds.
func (y *tally) playRandom(first uint64, seeds int) {
	choices := strings.Fields(y.few + " " + y.more)
	stories := make([][]string, seeds)
	for i := range stories {
		dice := rand.New(rand.NewPCG(first+uint64(i), 1))
		for range 12 + dice.IntN(30) {
			stories[i] = append(stories[i], choices[dice.IntN(len(choices))])
		}
	}
	y.playAll(stories, false)
}

// examples of each broken clause are enough to show most of its causes.
const examples = 6

// report has a paragraph for each clause that was broken, with some of its stories shrunk.
func (y *tally) report() (paragraphs []string) {
	for _, clause := range slices.Sorted(maps.Keys(y.broken)) {
		stories := y.broken[clause]
		shrunk := make([]string, min(examples, len(stories)))
		onEveryCore(len(shrunk), func(i int) {
			story := y.shrink(stories[i*len(stories)/len(shrunk)], clause)
			shrunk[i] = fmt.Sprintf("\n\t-story '%s %s' %.200s", y.name, strings.Join(story, " "), y.play(story, false, nil).detail)
		})
		slices.Sort(shrunk)
		paragraphs = append(paragraphs, fmt.Sprintf("%s, in %d stories:%s", clause, len(stories), strings.Join(slices.Compact(shrunk), "")))
	}
	return paragraphs
}
