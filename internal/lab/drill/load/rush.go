package load

import (
	"context"
	"runtime"
	"sync"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

// rushAtOnce is more requests than two nodes take connections.
const rushAtOnce = 20_000

// Rush signs one region's orders. The function that it returns sends each in a request of its own, at an
// even rate, and fills in their calls and replies. It has its own client, so no other load waits behind it in the drill.
func (c *Crowd) Rush(ctx context.Context, orders []record.Order, rate float64) (send func(), err error) {
	own, err := client.New(client.Config{Charter: c.charter, Region: orders[0].Payer.Region})
	if err != nil {
		return nil, err
	}
	signed := make([]*order.Signed, len(orders))
	inParallel(runtime.GOMAXPROCS(0), len(orders), func(i int) { signed[i] = c.signed(orders[i].Content, c.sign(orders[i].Content)) })
	return func() {
		defer own.Close()
		var sending sync.WaitGroup
		room, start, first := make(chan struct{}, rushAtOnce), time.Now(), record.Now()
		for i := range orders {
			after := time.Duration(float64(i) / rate * float64(time.Second))
			time.Sleep(time.Until(start.Add(after)))
			room <- struct{}{}
			sending.Go(func() {
				o := &orders[i]
				o.Call, o.Passless = begin(first.Add(after), 0), true
				o.Reply = c.replyOf(own.Submit(ctx, signed[i]))
				o.Done = record.Now()
				c.recorder.AddOrder(*o)
				<-room
			})
		}
		sending.Wait()
	}, nil
}
