package load

import (
	"context"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/phone"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A visit is one member with one phone.
type visit struct {
	*shift
	errand
	witness *witness
	device  *phone.Device
	times   record.Visit
	order   record.Order
}

func (s *shift) newVisit(e errand) *visit {
	payer := e.Content.Payer
	v := &visit{shift: s, errand: e, witness: &witness{shift: s, account: payer, payee: e.Content.Payee}}
	v.witness.timed.Store(true)
	v.device = s.site.NewDevice(payer, s.secret(payer), e.Habits.Front, v.witness)
	v.times = record.Visit{Payer: payer, Payee: e.Content.Payee, Order: e.Content.ID, Due: e.Due}
	v.order = record.Order{Content: e.Content, Call: record.Call{Due: e.Due}, Timed: true, Thought: Thinking, Lag: record.Now().Sub(e.Due)}
	return v
}

// visit scans a code, thinks, pays, and perhaps looks at the home screen.
func (s *shift) visit(ctx context.Context, e errand) {
	v := s.newVisit(e)
	var again sync.WaitGroup
	defer again.Wait()
	if v.scan(ctx) {
		v.times.Tapped = record.Now().Add(Thinking)
		time.Sleep(Thinking)
		v.order.Lag += record.Now().Sub(v.times.Tapped)
		v.order.NotAfter = charter.TimeOf(time.Now().Add(phone.OrderLife))
		v.order.Era = v.device.Era()
		if e.Habits.Again > 0 {
			content := v.order.Content
			again.Go(func() { v.sendAgain(ctx, content) })
		}
		v.pay(ctx, &v.order)
	}
	v.times.RoundTrips = v.device.RoundTrips()
	v.recordOrder()
	if e.Habits.GoesHome && v.order.Answer.Decided() {
		v.goHome(ctx)
	}
	s.recorder.AddVisit(v.times)
}

func (v *visit) recordOrder() {
	v.times.Sale = v.Content.Memo != 0 && v.order.Code != record.InsufficientFunds
	if v.order.Lag > record.MaxLateness || v.device.Starved() {
		v.order.Pace = record.Late
	}
	v.recorder.AddOrder(v.order)
}

// scan reports whether the member was shown what to pay. If not, the order is never
// sent, which the record calls busy.
func (v *visit) scan(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, v.Patience)
	defer cancel()
	if v.device.Scan(ctx, v.Content.Payee) == nil {
		return true
	}
	v.order.Sent = record.Now()
	v.order.Done = v.order.Sent
	v.order.Answer = record.Busy
	return false
}

func (v *visit) pay(ctx context.Context, o *record.Order) {
	ctx, cancel := context.WithTimeout(ctx, v.Patience)
	defer cancel()
	o.Sent = record.Now()
	o.Reply = v.replyOf(v.device.Pay(ctx, v.signed(o.Content, v.sign(o.Content))))
	o.Done = record.Now()
	o.EraEnded = v.eraEnded(ctx, o)
}

// sendAgain is a member who reloads the screen, whether or not it has its receipt.
func (v *visit) sendAgain(ctx context.Context, content record.Content) {
	retry := record.Order{Content: content, Call: record.Call{Due: v.times.Tapped.Add(v.Habits.Again)}, Timed: true, Retry: true}
	time.Sleep(retry.Due.Sub(record.Now()))
	v.pay(ctx, &retry)
	v.recorder.AddOrder(retry)
}

// goHome waits for the home screen, and then stays on it.
func (v *visit) goHome(ctx context.Context) {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	leaving := time.AfterFunc(v.Patience, leave)
	defer leaving.Stop()
	v.times.WentHome = true
	v.device.Home(ctx, func() {
		v.times.SawHome = true
		v.times.Home = record.Now().Sub(v.order.Done)
		leaving.Reset(HomeStay)
	})
	v.witness.recordFeed(record.Feed{Left: true})
}
