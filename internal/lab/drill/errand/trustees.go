package errand

import (
	"context"
	"sync"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// The stories here need an act of the trustees, so the storm says when they begin.

// A remittance is one export between two accounts that were opened for it.
type remittance struct {
	*errand
	payer, payee member
	amount       charter.Amount
	export       client.ExportID
	certificate  []byte
}

func (t *Town) prepare(ctx context.Context, topic record.Topic, away *localnet.Region, amount charter.Amount) (r *remittance, ready bool) {
	r = &remittance{errand: &errand{Town: t, ctx: ctx, topic: topic, away: away, funds: amount}, amount: amount}
	open := func(region *localnet.Region, balance charter.Amount) (m member, err error) {
		m = member{region: region, secret: charter.NewSecret()}
		m.account, err = region.Populate(ctx, []charter.Key{m.secret.Key()}, balance)
		return m, err
	}
	var err error
	if r.payer, err = open(t.home, amount); err == nil {
		r.payee, err = open(away, 0)
	}
	r.cast = []member{r.payer, r.payee}
	if err == nil {
		t.enter(r.errand)
	}
	return r, r.expect("opening two accounts", err, nil)
}

// remit makes the export, and fetches its certificate.
func (r *remittance) remit() bool {
	receipt, answer := r.send(r.payer, pay(r.payee, r.amount))
	if !r.expect("an export", answer, applied) {
		return false
	}
	var err error
	r.export = *receipt.Export
	r.certificate, err = r.payer.client().Certificate(r.ctx, r.payer.account, r.export)
	return r.expect("fetching its certificate", err, nil)
}

func (r *remittance) state() string {
	export, _ := r.payer.client().Export(r.ctx, r.payer.account, r.export)
	return export.State
}

// endsCreditedOnce waits for the source to hear, and hands the certificate in again.
func (r *remittance) endsCreditedOnce() {
	r.await("the source hears of the credit", func() bool { return r.state() == client.ExportImported })
	delivery, err := r.handIn(r.away, r.certificate)
	// Repeated says only that one of the call's attempts went unanswered, which any fault may cause.
	duplicate := client.Delivery{Duplicates: 1, Repeated: delivery.Repeated}
	r.expect("handing it in once more", []any{delivery, err}, []any{duplicate, nil})
	r.expect("balances", r.balances(r.payer, r.payee), []charter.Amount{0, r.amount})
	payee, _ := r.account(r.payee)
	r.expect("lines in the payee's history", payee.Seq, 1)
}

// WaitUnderACap sends more than a cap allows. The cap is so high that other trade
// neither meets it nor makes room under it. Whoever else caps the same inflow must
// hold oneCap meanwhile.
func (t *Town) WaitUnderACap(ctx context.Context, away *localnet.Region, oneCap sync.Locker) {
	const bound = 1e11
	r, ready := t.prepare(ctx, record.Caps, away, 2*bound)
	if !ready {
		return
	}
	oneCap.Lock()
	held := r.expect("setting a cap", away.Cap(ctx, t.home, bound), nil) && r.remit() && r.isHeld() && r.isHeld()
	lifted := r.expect("lifting the cap", away.Cap(ctx, t.home, 0), nil)
	oneCap.Unlock()
	if held && lifted {
		r.endsCreditedOnce()
	}
}

// isHeld hands the certificate in, which a link or a drive may have brought already.
func (r *remittance) isHeld() bool {
	delivery, err := r.handIn(r.away, r.certificate)
	return r.expect("handing it in over the cap", err, nil) &&
		r.expect("credited, refused, and held or already there", []uint64{delivery.Imported, delivery.Refused, delivery.Held + delivery.Duplicates}, []int{0, 0, 1}) &&
		r.expect("balances while it waits", r.balances(r.payer, r.payee), []int{0, 0}) &&
		r.expect("its state while it waits", r.state(), client.ExportPending)
}

// OutliveKeys has an export certified, changes the keys that signed it, and gives
// the destination a statement by the new ones. Only then is the certificate handed in, and
// the link is paused so that it does not get there first.
func (t *Town) OutliveKeys(ctx context.Context, away *localnet.Region, changeKeys func() error) {
	r, ready := t.prepare(ctx, record.Rotations, away, 30)
	pause := func(paused bool) error { return t.home.Client().As(t.home.Operator).SetLinks(ctx, paused, away.ID) }
	ready = ready && r.expect("pausing the link", pause(true), nil) && r.remit()
	if r.expect("changing the keys", changeKeys(), nil) && ready && r.carryStatement() {
		delivery, err := r.handIn(away, r.certificate)
		r.expect("handing in a certificate under old keys", err, nil)
		r.expect("credited now, or from a drive", delivery.Imported+delivery.Duplicates, 1)
		r.expect("the payee's balance", r.balances(r.payee)[0], r.amount)
	}
	if r.expect("resuming the link", pause(false), nil) && ready {
		r.endsCreditedOnce()
	}
}

// carryStatement takes to the destination a statement by newer keys than the certificate's.
func (r *remittance) carryStatement() bool {
	header, _ := certificate.Peek(r.certificate)
	var found []byte
	signed := r.await("the new keys sign a statement", func() bool {
		notices, _ := r.home.Client().As(r.home.Operator).Notices(r.ctx)
		for _, notice := range notices {
			opened, _ := certificate.OpenNotice(r.network.Amended(), notice)
			if s, ok := opened.(*certificate.Statement); ok && s.Region == r.home.ID && s.Epoch > header.Checkpoint.Epoch {
				found = notice
			}
		}
		return found != nil
	})
	return signed && r.expect("handing in the amendments", r.away.Submit(r.ctx), nil) &&
		r.expect("handing in the statement", r.away.Client().PostNotice(r.ctx, found), nil)
}

// handIn first brings the amendments, if the region has yet to hear of the keys
// that signed the certificate.
func (e *errand) handIn(region *localnet.Region, raw []byte) (client.Delivery, error) {
	header, _ := certificate.Peek(raw)
	known, err := region.Client().Charter(e.ctx)
	if err == nil && known.Region(e.home.ID).Epoch < header.Checkpoint.Epoch {
		err = region.Submit(e.ctx)
	}
	if err != nil {
		return client.Delivery{}, err
	}
	delivery, err := region.Client().HandIn(e.ctx, raw)
	retired := header.Checkpoint.Epoch < e.network.Amended().Region(e.home.ID).Epoch
	for retired && region == e.away && client.CodeOf(err) == client.CodeBadCargo && e.pause(100*time.Millisecond) {
		e.carryNotices(region)
		delivery, err = region.Client().HandIn(e.ctx, raw)
	}
	return delivery, err
}

// carryNotices brings home's statement, for which a certificate under retired keys waits.
// What cannot be fetched or handed in now is tried again with the certificate.
func (e *errand) carryNotices(to *localnet.Region) {
	notices, _ := e.home.Client().As(e.home.Operator).Notices(e.ctx)
	for _, notice := range notices {
		_ = to.Client().PostNotice(e.ctx, notice)
	}
}
