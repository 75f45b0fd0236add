package load

import (
	"context"
	"math/rand/v2"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

const (
	readersEach = 128 // calls in flight to one region during the read-back
	mostReaders = 40 * readersEach
	// Beyond their own share, all five nodes are asked about this many of the
	// most popular accounts.
	askEveryNode = 200
	maxReplays   = 20_000
)

// Resolve sends again each order that may have been applied unheard, as its
// payer should, and then a sample of all the rest, whose receipts must not have
// changed. Orders that were only ever told "busy" stay unsent.
func (c *Crowd) Resolve(ctx context.Context, random *rand.Rand) {
	orders := c.recorder.Record().Orders
	doubtful := map[record.Content]bool{}
	for i := range orders {
		if o := &orders[i]; o.Answer == record.Unknown && o.Kind != record.Lookup && o.Flaw == record.Sound {
			doubtful[o.Content] = true
		}
	}
	var again []record.Order
	for content := range doubtful {
		again = append(again, record.Order{Content: content, Retry: true})
	}
	for range min(len(orders)/10, maxReplays) {
		if o := &orders[random.IntN(len(orders))]; o.Answer.Decided() && o.Kind != record.Lookup {
			again = append(again, record.Order{Content: o.Content, Retry: true})
		}
	}
	c.SubmitAll(ctx, again)
}

// ReadBack records how everything ended: each account, each export, and as many
// whole histories as fit in maxLines. Call it when nothing more can change. If
// it cannot finish, the checker will find the record wanting.
func (c *Crowd) ReadBack(ctx context.Context, random *rand.Rand, maxLines uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	width := min(readersEach*len(c.regions), mostReaders)
	roll := rollCall{ready: c.ready}
	try := func(region charter.RegionID, via record.Node, read reading) {
		if err := roll.read(ctx, region, via, read); err != nil {
			cancel(err)
		}
	}
	finals := c.finalReads(random)
	inParallel(width, len(finals), func(i int) {
		try(finals[i].Account.Region, finals[i].Via, func(ctx context.Context, via record.Node) (err error) {
			finals[i], err = c.readAccount(ctx, record.AccountRead{Account: finals[i].Account, Call: record.Call{Via: via}, Final: true})
			return err
		})
	})
	exports := c.exports()
	inParallel(width, len(exports), func(i int) {
		try(exports[i].Payer.Region, inTurn(i), func(ctx context.Context, via record.Node) error {
			_, err := c.readExport(ctx, exports[i].Payer, record.ExportRead{ID: exports[i].Export, Call: record.Call{Via: via}, Final: true})
			return err
		})
	})
	pages := c.pagesOf(finals, maxLines)
	inParallel(width/2, len(pages), func(i int) {
		try(pages[i].Account.Region, inTurn(i), func(ctx context.Context, via record.Node) error {
			pages[i].Via = via
			_, err := c.ReadPage(ctx, pages[i])
			return err
		})
	})
	c.finishFeeds(ctx, finals)
	return context.Cause(ctx)
}

func (c *Crowd) ready(ctx context.Context, region charter.RegionID, node record.Node) error {
	return c.regions[region].client.Load().Pin(int(node) - 1).Ready(ctx)
}

func inTurn(i int) record.Node { return record.Node(1 + i%charter.RegionSize) }

// finalReads lists the reads to make, in random order.
func (c *Crowd) finalReads(random *rand.Rand) (reads []record.AccountRead) {
	add := func(a record.Account, via record.Node) {
		reads = append(reads, record.AccountRead{Account: a, Call: record.Call{Via: via}})
	}
	for region, community := range c.regions {
		for i := range community.secrets {
			add(c.Member(region, i), inTurn(i))
		}
		for i := range min(askEveryNode, c.Members(region)) * charter.RegionSize {
			add(c.Popular(region, i/charter.RegionSize), inTurn(i))
		}
	}
	random.Shuffle(len(reads), func(i, j int) { reads[i], reads[j] = reads[j], reads[i] })
	return reads
}

// exports returns an order for each export that a receipt names.
func (c *Crowd) exports() (exports []*record.Order) {
	orders, seen := c.recorder.Record().Orders, map[record.ExportID]bool{{}: true}
	for i := range orders {
		if o := &orders[i]; o.Answer == record.Applied && o.Crosses() && !seen[o.Export] {
			seen[o.Export] = true
			exports = append(exports, o)
		}
	}
	return exports
}

// pagesOf lists the pages of the accounts in turn, passing over any that has not
// moved or would overrun the budget. The nodes cannot know which will be asked for.
func (c *Crowd) pagesOf(finals []record.AccountRead, maxLines uint64) (pages []record.Page) {
	taken, opened := map[record.Account]bool{}, map[charter.RegionID]uint64{}
	for _, opening := range c.recorder.Openings() {
		opened[opening.Region] = opening.Lines
	}
	for _, final := range finals {
		moved := final.Account.Account != charter.Treasury && final.Seq > opened[final.Account.Region]
		if !moved || taken[final.Account] || final.Seq > maxLines {
			continue
		}
		taken[final.Account], maxLines = true, maxLines-final.Seq
		for after := uint64(0); after < final.Seq; after += client.MaxPage {
			pages = append(pages, record.Page{Account: final.Account, After: after, Limit: client.MaxPage})
		}
	}
	return pages
}

func (c *Crowd) finishFeeds(ctx context.Context, finals []record.AccountRead) {
	var finished sync.WaitGroup
	for _, f := range c.followers {
		for _, final := range finals {
			if final.Account == f.feed.Account {
				finished.Go(func() { f.finish(ctx, final.Seq) })
				break
			}
		}
	}
	for region := range c.regions {
		finished.Go(func() { c.closeCounters(region, finals, false) })
	}
	finished.Wait()
}
