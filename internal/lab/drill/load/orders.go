package load

import (
	"context"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

// Submit signs an order, sends it until it is answered or ctx ends, records the
// call, and returns it. Only the order's Content need be set. If Via names a
// node, it makes one attempt there.
func (c *Crowd) Submit(ctx context.Context, o record.Order) record.Order {
	var signature charter.Signature
	if o.Kind != record.Lookup {
		signature = c.sign(o.Content)
	}
	return c.send(ctx, o, signature)
}

// Resend sends an order's very bytes again, and records nothing.
func (c *Crowd) Resend(ctx context.Context, content record.Content) error {
	_, err := c.payer(content.Payer).Submit(ctx, c.signed(content, c.sign(content)))
	return err
}

func (c *Crowd) send(ctx context.Context, o record.Order, signature charter.Signature) record.Order {
	o.Call = begin(o.Due, o.Via)
	o.Passless = false
	if o.Kind == record.Lookup {
		o.Reply = c.replyOf(through(c.Client(o.Payer), o.Via).Order(ctx, o.Payer.Account, o.ID))
	} else {
		o.Reply = c.replyOf(through(c.payer(o.Payer), o.Via).Submit(ctx, c.signed(o.Content, signature)))
	}
	o.Done = record.Now()
	o.EraEnded = c.eraEnded(ctx, &o)
	c.recorder.AddOrder(o)
	return o
}

// eraPatience is how long a region has to tell of a new era. It outlasts a fault.
const eraPatience = time.Minute

// eraEnded asks whether an order that expired before its deadline did so with its era.
func (c *Crowd) eraEnded(ctx context.Context, o *record.Order) bool {
	if o.Code != record.Expired || o.Era == 0 || o.Time > o.NotAfter {
		return false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), eraPatience)
	defer cancel()
	for {
		if now, err := c.Client(o.Payer).Time(ctx); err == nil && o.Era.EndedBefore(now.Era) {
			return true
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
}

// A payerView is a client that keeps one member's pass.
type payerView struct {
	of      *client.Client
	account record.Account
	view    *client.Client
}

// payer returns a client whose pass earns an account's balance on its receipts. A
// recent payer's is used again, as a phone's would be, so the node need not check it anew.
func (c *Crowd) payer(a record.Account) *client.Client {
	region := c.regions[a.Region].client.Load()
	slot := &c.payers[(uint(a.Account)+uint(a.Region)*2053)%uint(len(c.payers))]
	kept := slot.Load()
	if kept == nil || kept.of != region || kept.account != a {
		kept = &payerView{region, a, region.As(c.secret(a))}
		slot.Store(kept)
	}
	return kept.view
}

// begin starts a call. One that had no schedule was due at once.
func begin(due record.Time, via record.Node) record.Call {
	call := record.Call{Due: due, Sent: record.Now(), Via: via}
	if due == 0 {
		call.Due = call.Sent
	}
	return call
}

// SubmitAll is Submit for many orders, in batches side by side. It fills in
// their calls and replies.
func (c *Crowd) SubmitAll(ctx context.Context, orders []record.Order) {
	const batchOrders, width = 512, 32
	regions := map[charter.RegionID][]*record.Order{}
	for i := range orders {
		regions[orders[i].Payer.Region] = append(regions[orders[i].Payer.Region], &orders[i])
	}
	var batches [][]*record.Order
	for _, regional := range regions {
		batches = slices.AppendSeq(batches, slices.Chunk(regional, batchOrders))
	}
	inParallel(width, len(batches), func(i int) {
		signed := make([]*order.Signed, len(batches[i]))
		for j, o := range batches[i] {
			signed[j] = c.signed(o.Content, c.sign(o.Content))
		}
		c.sendBatch(ctx, batches[i], signed, record.Call{})
	})
}

// sendBatch sends orders of one region in one request. The call may say when it was
// due, and name a node for a single attempt.
func (c *Crowd) sendBatch(ctx context.Context, orders []*record.Order, signed []*order.Signed, call record.Call) {
	call = begin(call.Due, call.Via)
	results := through(c.regions[orders[0].Payer.Region].client.Load(), call.Via).SubmitBatch(ctx, signed)
	call.Done = record.Now()
	for i, o := range orders {
		o.Call, o.Reply = call, c.replyOf(results[i].Receipt, results[i].Err)
		o.Passless = true
		o.EraEnded = c.eraEnded(ctx, o)
		c.recorder.AddOrder(*o)
	}
}

func (c *Crowd) unsigned(content record.Content) order.Order {
	o := order.Order{
		Network: c.charter.Network, Region: content.Payer.Region, Account: content.Payer.Account,
		ID: content.ID, NotAfter: content.NotAfter, Era: content.Era,
	}
	if content.Kind == record.Cancel {
		o.Body = order.Cancel{Destination: content.Cancels.Destination, Index: content.Cancels.Index}
	} else {
		o.Body = order.Pay{To: content.Payee, Amount: content.Amount, DeliverBy: content.DeliverBy, Memo: content.Memo.Text()}
	}
	if content.Flaw == record.Foreign {
		o.Network[0]++
	}
	return o
}

// sign is kept apart from signed so that millions of signatures can be made
// before the clock starts, and wait in 64 bytes each.
func (c *Crowd) sign(content record.Content) charter.Signature {
	signer := content.Payer
	if content.Flaw == record.Forged || content.Flaw == record.Stranger {
		signer = c.neighbour(signer)
	}
	o := c.unsigned(content)
	return c.secret(signer).Sign(o.Content())
}

func (c *Crowd) signed(content record.Content, signature charter.Signature) *order.Signed {
	claimed := content.Payer
	if content.Flaw == record.Stranger {
		claimed = c.neighbour(claimed)
	}
	signed, err := c.unsigned(content).With(order.Signer{Key: c.secret(claimed).Key(), Signature: signature})
	if err != nil {
		panic("the drill made a malformed order: " + err.Error())
	}
	return signed
}
