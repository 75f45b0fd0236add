package load

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A prank is a short story told with one payment, to try a promise that plain
// payments never touch.
type prank struct {
	*Run
	ctx     context.Context
	random  *rand.Rand
	payment record.Content
}

var tricks = []func(prank){
	prank.forgeFirst, prank.reuseID, prank.raceOwnDeadline, prank.payNobody, prank.snoop, prank.readOwnWrite,
	prank.cancel, prank.cancel, prank.cancel, prank.raceDeliveryDate, prank.overdrawByOne,
}

func (r *Run) playTrick(ctx context.Context, payment record.Content) {
	ctx, cancel := r.patient(ctx, false)
	defer cancel()
	random := rand.New(rand.NewPCG(r.spec.Seed, binary.LittleEndian.Uint64(payment.ID[:])))
	tricks[random.IntN(len(tricks))](prank{r, ctx, random, payment})
}

func (p prank) submit(content record.Content) record.Order {
	return p.crowd.Submit(p.ctx, record.Order{Content: content})
}

// forgeFirst tries to use up an id before its owner does.
func (p prank) forgeFirst() {
	for _, flaw := range []record.Flaw{record.Forged, record.Stranger, record.Foreign, record.Sound} {
		p.payment.Flaw = flaw
		p.submit(p.payment)
	}
}

// reuseID sends two different payments under one id, at once.
func (p prank) reuseID() {
	other := p.payment
	other.Amount++
	p.calls.Go(func() { p.crowd.Submit(context.WithoutCancel(p.ctx), record.Order{Content: other}) })
	p.submit(p.payment)
}

func (p prank) soon(within time.Duration) charter.Time {
	return charter.TimeOf(time.Now().Add(time.Duration(p.random.Int64N(int64(within)))))
}

func (p prank) raceOwnDeadline() {
	now, err := p.crowd.Client(p.payment.Payer).Time(p.ctx)
	if err != nil {
		return
	}
	p.payment.Era = now.Era
	p.payment.NotAfter = p.soon(10*time.Millisecond) - 5
	p.submit(p.payment)
}

func (p prank) payNobody() {
	p.payment.Payee.Account += 1 << 30
	p.submit(p.payment)
}

// overdrawByOne is refused, is then given what it lacked, and tries again. So even a
// small drill ends with refused orders that their payers could now afford.
func (p prank) overdrawByOne() {
	payer := p.payment.Payer
	account, err := p.crowd.ReadAccount(p.ctx, payer)
	p.payment.Amount = account.Balance + 1
	if err == nil && p.submit(p.payment).Answer == record.Refused {
		p.submit(record.Content{ID: NewID(p.random), Payer: p.crowd.neighbour(payer), Payee: payer, Amount: 1})
		p.submit(p.payment)
	}
}

func (p prank) snoop() { p.crowd.trespass(p.ctx, p.payment.Payer, p.random.IntN(2) == 0) }

// readOwnWrite pays, and at once asks every node for the payer's balance.
func (p prank) readOwnWrite() {
	p.submit(p.payment)
	inParallel(charter.RegionSize, charter.RegionSize, func(i int) {
		ctx, cancel := p.patient(p.ctx, true)
		defer cancel()
		_, _ = p.crowd.ReadAccountVia(ctx, p.payment.Payer, record.Node(1+i))
	})
}

// export sends the payment to another region, if the run has any.
func (p prank) export() (id record.ExportID, made bool) {
	if destinations := p.spec.Destinations; len(destinations) > 0 {
		p.payment.Payee = p.crowd.Popular(destinations[p.random.IntN(len(destinations))], p.random.IntN(100))
	}
	o := p.submit(p.payment)
	return o.Export, o.Answer == record.Applied && o.Crosses()
}

// cancel races an export to its destination.
func (p prank) cancel() {
	id, made := p.export()
	if made && sleep(p.ctx, time.Duration(p.random.ExpFloat64()*float64(30*time.Millisecond))) {
		_, _ = p.crowd.ReadExport(p.ctx, p.payment.Payer, id)
		p.submit(record.Content{Kind: record.Cancel, ID: NewID(p.random), Payer: p.payment.Payer, Cancels: id})
		_, _ = p.crowd.ReadAccount(p.ctx, p.payment.Payer)
		if sleep(p.ctx, time.Duration(p.random.Int64N(int64(time.Second)))) {
			_, _ = p.crowd.ReadExport(p.ctx, p.payment.Payer, id)
		}
	}
}

// raceDeliveryDate also looks at the export once its date has passed, when a
// source that trusted its own clock would have freed it.
func (p prank) raceDeliveryDate() {
	const within = 500 * time.Millisecond
	p.payment.DeliverBy = p.soon(within)
	if id, made := p.export(); made && sleep(p.ctx, 4*within) {
		_, _ = p.crowd.ReadExport(p.ctx, p.payment.Payer, id)
	}
}
