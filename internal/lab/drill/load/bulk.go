package load

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

// Fill makes a spec's payments first to end-1 as fast as the region takes them.
// They are recorded, and not timed.
func (c *Crowd) Fill(ctx context.Context, spec Spec, first, end int) {
	c.inBatches(ctx, spec, first, end, func(_ int, orders []*record.Order, signed []*order.Signed) {
		c.sendBatch(ctx, orders, signed, record.Call{})
	})
}

// inBatches signs those payments, and has many batches sent at once. Each comes with
// the number of its first.
func (c *Crowd) inBatches(ctx context.Context, spec Spec, first, end int, send func(int, []*record.Order, []*order.Signed)) {
	const batchOrders, width = 512, 32
	inParallel(width, (end-first+batchOrders-1)/batchOrders, func(batch int) {
		var orders []*record.Order
		var signed []*order.Signed
		d, from := c.newDealer(spec), first+batch*batchOrders
		for n := from; n < end && len(orders) < batchOrders && ctx.Err() == nil; n++ {
			content := d.payment(n)
			orders = append(orders, &record.Order{Content: content})
			signed = append(signed, c.signed(content, c.sign(content)))
		}
		if len(orders) > 0 {
			send(from, orders, signed)
		}
	})
}

// Junk posts random bytes to a region's nodes until ctx ends, at up to the rate
// given. It returns how many were sent, and how many a node called a success.
func (c *Crowd) Junk(ctx context.Context, region charter.RegionID, rate float64) (sent, accepted int) {
	const senders = 64
	paths := []string{"/v1/payments", "/v1/orders", "/v1/certificates", "/v1/notices"}
	web, nodes := c.Browser(region), c.regions[region].client.Load().Nodes()
	defer web.CloseIdleConnections()
	var counts [senders]struct{ sent, accepted int }
	inParallel(senders, senders, func(sender int) {
		noise := rand.NewChaCha8([32]byte{byte(sender)})
		random := rand.New(noise)
		for sleep(ctx, time.Duration(random.ExpFloat64()*senders/rate*float64(time.Second))) {
			body := make([]byte, 1<<random.IntN(15))
			_, _ = noise.Read(body) // It never fails.
			counts[sender].sent++
			if post(ctx, web, "https://"+nodes[random.IntN(len(nodes))]+paths[random.IntN(len(paths))], body) {
				counts[sender].accepted++
			}
		}
	})
	for _, count := range counts {
		sent, accepted = sent+count.sent, accepted+count.accepted
	}
	return sent, accepted
}

func post(ctx context.Context, web *http.Client, url string, body []byte) (accepted bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return false
	}
	response, err := web.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // Only so that the connection is kept.
	return response.StatusCode/100 == 2
}
