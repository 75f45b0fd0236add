package load

import (
	"context"
	"math/rand/v2"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

// maxRefusals is several times what a full storm has. Only an overload has more.
const maxRefusals = 50_000

// RepeatRefusals sends each refused order again, and returns how many there were.
// "Refused" means that those bytes will never be applied, so call it last, when all
// the money has arrived. Each goes to two nodes, so one at least is not the first.
func (c *Crowd) RepeatRefusals(ctx context.Context, random *rand.Rand) int {
	refused := c.refused(random)
	var batches [][]record.Content
	for region := range c.regions {
		regional := slices.DeleteFunc(slices.Clone(refused), func(o record.Content) bool { return o.Payer.Region != region })
		batches = slices.AppendSeq(batches, slices.Chunk(regional, 64))
	}
	inParallel(charter.RegionSize*len(c.regions), len(batches), func(i int) {
		c.repeat(ctx, batches[i], inTurn(i))
		c.repeat(ctx, batches[i], inTurn(i+1))
	})
	c.lookUpRefusals(ctx)
	return len(refused)
}

// lookUpRefusals has payers read the receipts of the refusals for want of funds that no answer has
// given a balance for, so that the checker can hold that balance to the history.
func (c *Crowd) lookUpRefusals(ctx context.Context) {
	orders := c.recorder.Record().Orders
	told := map[record.Content]bool{}
	for i := range orders {
		if o := &orders[i]; o.Code == record.InsufficientFunds {
			lookup := record.Content{Kind: record.Lookup, Payer: o.Payer, ID: o.ID}
			told[lookup] = told[lookup] || !o.Withheld
		}
	}
	var lookups []record.Content
	for lookup, hasBalance := range told {
		if !hasBalance && len(lookups) < maxRefusals {
			lookups = append(lookups, lookup)
		}
	}
	inParallel(readersEach*len(c.regions), len(lookups), func(i int) {
		c.Submit(ctx, record.Order{Content: lookups[i]})
	})
}

// refused returns each order that was ever refused, or as many as may be repeated.
func (c *Crowd) refused(random *rand.Rand) (refused []record.Content) {
	orders := c.recorder.Record().Orders
	seen := map[record.Content]bool{}
	for i := range orders {
		o := &orders[i]
		final := o.Answer == record.Refused || o.Answer == record.Rejected
		if final && o.Kind != record.Lookup && !seen[o.Content] {
			seen[o.Content] = true
			refused = append(refused, o.Content)
		}
	}
	random.Shuffle(len(refused), func(i, j int) { refused[i], refused[j] = refused[j], refused[i] })
	return refused[:min(len(refused), maxRefusals)]
}

// repeat sends orders to one node, and to any other those that it does not answer.
func (c *Crowd) repeat(ctx context.Context, contents []record.Content, via record.Node) {
	var orders []*record.Order
	var signed []*order.Signed
	for _, content := range contents {
		orders = append(orders, &record.Order{Content: content, Retry: true})
		signed = append(signed, c.signed(content, c.sign(content)))
	}
	brief, cancel := context.WithTimeout(ctx, briefPatience)
	defer cancel()
	c.sendBatch(brief, orders, signed, record.Call{Via: via})
	var again []record.Order
	for _, o := range orders {
		if o.Answer == record.Unknown || o.Answer == record.Busy {
			again = append(again, record.Order{Content: o.Content, Retry: true})
		}
	}
	c.SubmitAll(ctx, again)
}
