package hostile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

const (
	// patience bounds a round, and the judging. Only a region that is stuck runs out of it.
	patience = 2 * time.Minute
	// leastRound keeps an attacker whose target is dead from spinning.
	leastRound = time.Millisecond
	mostWrong  = 5

	// accepted stands for any answer that is not a problem.
	accepted client.Code = "accepted"
)

// Counts say what an attack sent and got. "sent" counts orders, requests or messages,
// and "bytes" their bodies. The rest are answers by code, and the attack's own figures.
type Counts map[string]int64

// A raid is one attack in one drill.
type raid struct {
	*Gang
	name    string
	members []*member
	// A worker runs until going ends. It finishes its round unless ctx ends too.
	workers []func(ctx, going context.Context)
	// conclude, if set, judges what the members' books do not cover.
	conclude func(context.Context)
	// proof, if set, names a figure that must also rise before the attack counts as tried.
	proof string

	mu     sync.Mutex
	counts Counts
	wrong  []string
}

func newRaid(g *Gang, name string) *raid { return &raid{Gang: g, name: name, counts: Counts{}} }

// repeat keeps so many rounds going, each begun as soon as the last is answered. A
// worker's turn begins at its own number, and rises by one each round. Where the
// force leaves less than one worker, that one rests for the remainder of its time.
func (r *raid) repeat(width int, round func(ctx context.Context, turn int)) {
	duty := min(1, float64(width)*r.force)
	for first := range r.scaled(width) {
		r.work(first, round, func(took time.Duration) time.Duration {
			return max(leastRound-took, min(time.Second, time.Duration(float64(took)*(1/duty-1))))
		})
	}
}

// every begins a round at most once in a period, whatever the force.
func (r *raid) every(period time.Duration, round func(ctx context.Context, turn int)) {
	r.work(0, round, func(took time.Duration) time.Duration { return period - took })
}

func (r *raid) work(first int, round func(context.Context, int), rest func(took time.Duration) time.Duration) {
	r.workers = append(r.workers, func(ctx, going context.Context) {
		for turn := first; ; turn++ {
			began := time.Now()
			bounded, cancel := context.WithTimeout(ctx, patience)
			round(bounded, turn)
			cancel()
			if !pause(going, rest(time.Since(began))) {
				return
			}
		}
	})
}

// at returns a client that makes one attempt, at the node whose turn it is.
func (g *Gang) at(turn int) *client.Client { return g.client.Pin(turn % charter.RegionSize).Once() }

// note counts one request and its answer. Busy and unknown are never wrong; any
// other answer must be among those allowed.
func (r *raid) note(bytes int, err error, allowed ...client.Code) {
	code := accepted
	if err != nil {
		code = client.CodeOf(err)
	}
	r.count(bytes, string(code))
	if !errors.Is(err, client.ErrBusy) && !errors.Is(err, client.ErrUnknown) && !slices.Contains(allowed, code) {
		r.fail("%s (%v), and not %v", code, err, allowed)
	}
}

func (r *raid) count(bytes int, answer string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts["sent"]++
	r.counts["bytes"] += int64(bytes)
	r.counts[answer]++
}

func (r *raid) add(figure string, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[figure] += int64(n)
}

// noteWait keeps the longest of some honest party's waits.
func (r *raid) noteWait(figure string, since time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[figure] = max(r.counts[figure], time.Since(since).Milliseconds())
}

func (r *raid) answered() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.counts["sent"] > 0 && (r.proof == "" || r.counts[r.proof] > 0)
}

func (r *raid) fail(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.wrong) < mostWrong {
		r.wrong = append(r.wrong, fmt.Sprintf(format, args...))
	}
}

// expect leaves it to the checker to compare what was seen with what was right.
func (r *raid) expect(account charter.AccountID, what string, saw, want any) {
	r.recorder.AddErrand(record.Errand{
		Topic: record.Attacks, At: record.Now(), Account: r.address(account),
		What: r.name + ", " + what, Saw: fmt.Sprintf("%+v", saw), Want: fmt.Sprintf("%+v", want),
	})
}

func (g *Gang) address(account charter.AccountID) charter.Address {
	return charter.Address{Region: g.home.ID, Account: account}
}

// must is for what fails only if the drill itself is wrong.
func must[T any](value T, err error) T {
	if err != nil {
		panic("the drill made something malformed: " + err.Error())
	}
	return value
}
