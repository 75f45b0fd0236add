// Package errand tries the promises that go beyond plain payments: payrolls,
// refunds, keys, accounts, purses, allowances, certificates, caps and rotations.
//
// An errand is a short story on accounts that nobody else uses. However its calls
// race, are retried or fail over, each of its steps has one right result. The
// record holds that beside what was seen, for the checker to compare.
package errand

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

const (
	openingBalance = 100
	castSize       = 3
	applied        = "applied"
	refused        = "refused"
)

// A Town is one region's stock of accounts for errands.
type Town struct {
	network  *localnet.Network
	home     *localnet.Region
	recorder *record.Recorder
	unused   []member

	mu   sync.Mutex
	told []*errand
}

// A member is an account, and a key that is used on it.
type member struct {
	region  *localnet.Region
	account charter.AccountID
	secret  *charter.Secret
}

func (m member) address() charter.Address {
	return charter.Address{Region: m.region.ID, Account: m.account}
}

func (m member) client() *client.Client { return m.region.Client().As(m.secret) }

func (m member) with(secret *charter.Secret) member {
	m.secret = secret
	return m
}

// Open opens and funds accounts enough for so many errands.
func Open(ctx context.Context, network *localnet.Network, home *localnet.Region, recorder *record.Recorder, errands int) (*Town, error) {
	t := &Town{network: network, home: home, recorder: recorder, unused: make([]member, castSize*errands)}
	keys := make([]charter.Key, len(t.unused))
	for i := range t.unused {
		t.unused[i] = member{region: home, secret: charter.NewSecret()}
		keys[i] = t.unused[i].secret.Key()
	}
	first, err := home.Populate(ctx, keys, openingBalance)
	for i := range t.unused {
		t.unused[i].account = first + charter.AccountID(i)
	}
	return t, err
}

// Home returns the town's region.
func (t *Town) Home() *localnet.Region { return t.home }

// Run spreads the errands over a time, and returns when all have ended. They end
// only if the network heals, so ctx should have a deadline.
func (t *Town) Run(ctx context.Context, over time.Duration, away *Town) {
	var running sync.WaitGroup
	defer running.Wait()
	casts := slices.Collect(slices.Chunk(t.unused, castSize))
	for i, cast := range casts {
		story := stories[i%len(stories)]
		e := &errand{Town: t, ctx: ctx, topic: story.topic, cast: cast, away: away.home, funds: castSize * openingBalance}
		t.enter(e)
		running.Go(func() { story.tell(e) })
		e.pause(over / time.Duration(len(casts)))
	}
}

type errand struct {
	*Town
	ctx   context.Context
	topic record.Topic
	cast  []member
	away  *localnet.Region
	funds charter.Amount // all that its cast began with
}

// expect records a step, and reports whether the story can go on.
func (e *errand) expect(what string, saw, want any) bool {
	step := record.Errand{
		Topic: e.topic, At: record.Now(), Account: e.cast[0].address(), What: what, Saw: fmt.Sprint(saw), Want: fmt.Sprint(want),
	}
	e.recorder.AddErrand(step)
	return step.Saw == step.Want
}

func (e *errand) pause(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-e.ctx.Done():
		return false
	}
}

// send gives an order until its answer is definite, and says which that was.
func (e *errand) send(m member, body order.Body, cosigners ...*charter.Secret) (client.Receipt, string) {
	return e.sendAs(order.NewID(), m, body, cosigners...)
}

func (e *errand) sendAs(id order.ID, m member, body order.Body, cosigners ...*charter.Secret) (client.Receipt, string) {
	for {
		receipt, err := m.client().Send(e.ctx, m.account, id, body, cosigners...)
		switch {
		case err == nil:
			return receipt, applied
		case client.Declined(err):
			return receipt, refused
		case !e.pause(50 * time.Millisecond):
			return receipt, err.Error()
		}
	}
}

func (e *errand) does(what string, m member, body order.Body, want string) bool {
	_, answer := e.send(m, body)
	return e.expect(what, answer, want)
}

// race gives so many orders with the same body at once, and counts those applied.
func (e *errand) race(m member, body order.Body, orders int) int {
	return inParallel(orders, func(int) string {
		_, answer := e.send(m, body)
		return answer
	})
}

// inParallel counts how many of the answers say applied.
func inParallel(orders int, give func(i int) (answer string)) (count int) {
	answers := make(chan string)
	for i := range orders {
		go func() { answers <- give(i) }()
	}
	for range orders {
		if <-answers == applied {
			count++
		}
	}
	return count
}

// account reads through nodes chosen at random, so that one which is behind
// gets its chance to answer wrongly.
func (e *errand) account(m member) (client.Account, error) {
	return read(e, m, func(ctx context.Context, c *client.Client) (client.Account, error) { return c.Account(ctx, m.account) })
}

// newestLine returns a blank one if the history could not be read.
func (e *errand) newestLine(m member) client.Line {
	lines, _ := read(e, m, func(ctx context.Context, c *client.Client) ([]client.Line, error) {
		page, err := c.History(ctx, m.account, client.HistoryQuery{NewestFirst: true, Limit: 1})
		return page.Lines, err
	})
	return append(lines, client.Line{})[0]
}

// read asks one node after another, until it has an answer.
func read[Answer any](e *errand, m member, ask func(context.Context, *client.Client) (Answer, error)) (Answer, error) {
	for {
		ctx, cancel := context.WithTimeout(e.ctx, time.Second)
		answer, err := ask(ctx, m.client().Pin(rand.N(charter.RegionSize)))
		cancel()
		if err == nil || client.Declined(err) && client.CodeOf(err) != client.CodePassExpired || e.ctx.Err() != nil {
			return answer, err
		}
	}
}

// balances returns -1 for an account that could not be read.
func (e *errand) balances(members ...member) (balances []charter.Amount) {
	for _, m := range members {
		account, err := e.account(m)
		if err != nil {
			account.Balance = -1
		}
		balances = append(balances, account.Balance)
	}
	return balances
}

// await waits for something that only a courier can bring about.
func (e *errand) await(what string, happened func() bool) bool {
	done := happened()
	for !done && e.pause(100*time.Millisecond) {
		done = happened()
	}
	return e.expect(what, done, true)
}
