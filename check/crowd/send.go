package crowd

import (
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// Patience outlasts the five seconds that a node waits for its region.
const Patience = 7 * time.Second

// A Sent is an order that is on the record.
type Sent struct {
	*order.Signed
	mu    sync.Mutex
	entry *record.Order
	payer *charter.Secret // nil if no pass is shown
}

// reader returns the key whose pass earns the balance on the order's receipt.
func (s *Sent) reader(m *rig.Machine) *charter.Secret {
	if kind := s.Body.Kind(); kind == order.KindIssue || kind == order.KindSetCap { // No trustee may read the treasury.
		return m.Region.Treasurer
	}
	return s.payer
}

// Sign signs an order under a new id.
func (v *Visit) Sign(by Member, body order.Body) *Sent {
	return v.SignAs(by.Address, order.NewID(), 0, body, by.Secret)
}

// SignHavingSeen is Sign for an order that names the version of its setting.
func (v *Visit) SignHavingSeen(by Member, seen order.Seen, body order.Body) *Sent {
	o := v.draft(by.Address, order.NewID(), 0, body)
	o.Seen = seen
	signed, err := o.Sign(by.Secret)
	rig.Must(err)
	s := v.enter(signed, record.Sound)
	s.payer = by.Secret
	return s
}

// SignAs signs any order, in the generation of the ledger that is being visited.
func (v *Visit) SignAs(account charter.Address, id order.ID, notAfter charter.Time, body order.Body, secrets ...*charter.Secret) *Sent {
	signed, err := v.draft(account, id, notAfter, body).Sign(secrets...)
	if err != nil {
		panic(fmt.Sprintf("the crowd made a malformed order, %+v: %v", body, err))
	}
	s := v.enter(signed, record.Sound)
	if len(secrets) > 0 {
		s.payer = secrets[0]
	}
	return s
}

func (v *Visit) draft(account charter.Address, id order.ID, notAfter charter.Time, body order.Body) order.Order {
	c := v.network.Charter()
	o := order.Order{Network: c.Network, Region: account.Region, Account: account.Account, ID: id, NotAfter: notAfter, Body: body}
	if v.network.Region(account.Region) == v.Region {
		o.Generation = c.Region(account.Region).Generation
	}
	return o
}

func (v *Visit) enter(signed *order.Signed, flaw record.Flaw) *Sent {
	s := &Sent{Signed: signed, entry: &record.Order{Signed: signed.Bytes(), Flaw: flaw}}
	record.Add(v.record, &v.record.Orders, s.entry)
	return s
}

func (s *Sent) flawed(flaw record.Flaw) *Sent {
	s.entry.Flaw = flaw
	return s
}

func (c *Crowd) note(s *Sent, attempt record.Attempt, verdict client.Verdict) record.Attempt {
	if p := verdict.Problem; p != nil {
		attempt.Answer, attempt.Code, attempt.Receipt, attempt.RetryAfter = p.Answer, p.Code, p.Receipt, p.RetryAfter
	} else {
		attempt.Answer, attempt.Receipt = record.Applied, &verdict.Receipt
	}
	s.mu.Lock()
	s.entry.Attempts = append(s.entry.Attempts, attempt)
	first := len(s.entry.Attempts) == 1
	s.mu.Unlock()
	// The decided are sent again in batches, where another order may bring their payer's pass.
	if first && attempt.Decided() && !s.entry.NoPass {
		c.mu.Lock()
		c.decided = append(c.decided, s)
		c.mu.Unlock()
	}
	return attempt
}

// AnyMachine picks one of the region's machines, running or not.
func (v *Visit) AnyMachine() *rig.Machine { return Pick(v.Rand, v.Region.Machines()) }

// Once makes one attempt at one machine, by any route that can carry the order.
func (v *Visit) Once(s *Sent, m *rig.Machine, patience time.Duration) record.Attempt {
	return v.Dial(s, m, "", patience)
}

// Dial is Once on a new connection, which asks for the machine by some name.
func (v *Visit) Dial(s *Sent, m *rig.Machine, name string, patience time.Duration) record.Attempt {
	request := rig.Request{Path: "/v1/orders", Body: s.entry.Signed, As: s.reader(m), HTTP1: v.IntN(2) == 0, Name: name}
	if pay, ok := s.Body.(order.Pay); ok && v.IntN(3) > 0 {
		c := v.network.Charter()
		request.Path, request.JSON = "/v1/payments", true
		request.Body, _ = json.Marshal(client.Payment{
			From: c.FormatAddress(charter.Address{Region: s.Region, Account: s.Account}), To: c.FormatAddress(pay.To), Amount: pay.Amount,
			ID: s.ID, Memo: pay.Memo, NotAfter: s.NotAfter, Relayed: s.Relayed, DeliverBy: pay.DeliverBy, Generation: s.Generation,
			Key: s.Signers[0].Key, Signature: s.Signers[0].Signature,
		})
	}
	reply := m.Ask(patience, request)
	verdict := client.Verdict{Problem: reply.Problem}
	if reply.Problem == nil && !reply.Into(&verdict.Receipt) {
		verdict.Problem = &client.Problem{Answer: client.Unknown}
	}
	return v.note(s, record.Attempt{Call: reply.Call}, verdict)
}

// Batch makes one attempt at several orders, and returns the answer to each.
func (v *Visit) Batch(orders []*Sent, m *rig.Machine, patience time.Duration) (answers []record.Attempt) {
	var body []byte
	shown := map[*charter.Secret]bool{nil: true}
	for _, s := range orders {
		if reader := s.reader(m); !shown[reader] {
			shown[reader] = true
			body = fmt.Appendf(body, "Bearer %s\n", m.Region.Pass(reader))
		}
	}
	for _, s := range orders {
		body = s.Append(body)
	}
	reply := m.Ask(patience, rig.Request{Path: "/v1/batches", Body: body, HTTP1: v.IntN(2) == 0})
	verdicts, err := client.ParseVerdicts(reply.Body, len(orders))
	for i, s := range orders {
		// What is said of a whole batch settles none of its orders.
		verdict := client.Verdict{Problem: &client.Problem{Answer: client.Unknown}}
		if reply.Problem == nil && err == nil {
			verdict = verdicts[i]
		} else if reply.Problem != nil && reply.Problem.Answer != client.Refused {
			verdict.Problem = reply.Problem
		}
		answers = append(answers, v.note(s, record.Attempt{Call: reply.Call, InBatch: true}, verdict))
	}
	return answers
}

// Send is a member who tries a few machines, waits more or less, and may give up.
// Those who give up after "busy" show whether it was true.
func (v *Visit) Send(s *Sent) (last record.Attempt) {
	for range 8 {
		last = v.Once(s, v.AnyMachine(), Pick(v.Rand, []time.Duration{150 * time.Millisecond, time.Second, time.Second, Patience}))
		if last.Decided() || last.Answer == client.NotNow || last.Answer != record.Unsent && v.IntN(4) == 0 {
			break
		}
		time.Sleep(time.Duration(v.IntN(100)) * time.Millisecond)
	}
	return last
}

// Insist sends an order until it is decided, or a minute has passed.
func (v *Visit) Insist(s *Sent) (last record.Attempt) {
	rig.Within(time.Minute, func() bool {
		last = v.Once(s, v.AnyMachine(), 2*time.Second)
		return last.Decided()
	})
	return last
}

// InsistOnAll is Insist for a batch. It returns each order's last answer.
func (v *Visit) InsistOnAll(orders []*Sent) map[*Sent]record.Attempt {
	answers := map[*Sent]record.Attempt{}
	rig.Within(2*time.Minute, func() bool {
		var open []*Sent
		for i, answer := range v.Batch(orders, v.AnyMachine(), Patience) {
			if answers[orders[i]] = answer; !answer.Decided() {
				open = append(open, orders[i])
			}
		}
		orders = open
		return len(open) == 0
	})
	return answers
}

// Must is Insist, for an order without which the scenario cannot go on.
func (v *Visit) Must(s *Sent) *client.Receipt {
	answer := v.Insist(s)
	if answer.Answer != record.Applied {
		rig.Fail("an order (%v) that the scenario needs was told %s %s", s.Body.Kind(), answer.Answer, answer.Code)
	}
	return answer.Receipt
}

// atOnce runs errands side by side, each with choices of its own.
func (v *Visit) atOnce(errands ...func(*Visit)) {
	var group sync.WaitGroup
	for _, errand := range errands {
		group.Go(func() { errand(v.Visit(v.Region)) })
	}
	group.Wait()
}
