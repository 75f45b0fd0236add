package api

import (
	"context"
	"errors"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// decide has a beat's orders carried out. A node that lags turns them away as it does any, in submit.
func (m *batcher) decide(ctx context.Context, calls []*call) {
	orders, together, lagging := make([]*order.Signed, 0, len(calls)), calls[:0], m.node.Lagging()
	for _, c := range calls {
		switch err := m.parseOrder(c); {
		case err == errWouldWait, err == nil && lagging:
			m.leave(c, m.decideAlone)
		case err != nil:
			m.refuse(c, err)
		default:
			orders, together = append(orders, c.signed), append(together, c)
		}
	}
	if len(orders) == 0 {
		return
	}
	m.node.SubmitEach(ctx, orders, func(places []int, answers []replica.Answer) {
		m.openPassesOfReceipts(together, places, answers)
		h := m.newHead()
		defer h.recycle()
		for i, place := range places {
			m.deliver(h, together[place], answers[i])
		}
	})
}

func (m *batcher) decideAlone(c *call) {
	if err := m.parseOrder(c); err != nil {
		m.refuse(c, err)
		return
	}
	m.concludeAlone(c, m.server.submit(c, c.signed)[0])
}

// parseOrder does nothing if it has succeeded before.
func (m *batcher) parseOrder(c *call) (err error) {
	if c.signed != nil {
		return nil
	}
	if c.inCompany && len(c.body) > smallBody {
		return errWouldWait
	}
	if err := m.begin(c); err != nil {
		return err
	}
	signed, err := c.route.parse(c.body)
	if errors.Is(err, charter.ErrAddress) { // The payee's region may be newer than this node's charter.
		if c.inCompany {
			return errWouldWait
		}
		if err = m.server.catchUp(c); err == nil {
			signed, err = c.route.parse(c.body)
		}
	}
	if err == nil {
		c.signed, c.from = signed, m.server.senderOf(c.authorization, c.query)
	}
	return err
}

// openPassesOfReceipts leaves out the others, so that an order which gets no receipt costs no check.
func (m *batcher) openPassesOfReceipts(calls []*call, places []int, answers []replica.Answer) {
	var unopened []*shownPass
	for i, place := range places {
		if pass := calls[place].from.borne; answers[i].Err == nil && pass.isUnopened() {
			unopened = append(unopened, pass)
		}
	}
	m.server.passes.openAll(unopened)
}

func (m *batcher) deliver(h *head, c *call, answer replica.Answer) {
	if errors.Is(answer.Err, ingress.ErrUnusual) {
		m.leave(c, m.decideAlone)
		return
	}
	m.server.meter.count([]replica.Answer{answer}, time.Since(c.began))
	if needsNoBooks(c.signed, answer) {
		m.conclude(h, c, answer)
	} else {
		m.concludeLater(c, answer)
	}
}

func (m *batcher) concludeLater(c *call, answer replica.Answer) {
	m.leave(c, func(c *call) { m.concludeAlone(c, answer) })
}

func (m *batcher) concludeAlone(c *call, answer replica.Answer) {
	h := m.newHead()
	defer h.recycle()
	m.conclude(h, c, answer)
}

// conclude tells a call what became of its order.
func (m *batcher) conclude(h *head, c *call, answer replica.Answer) {
	if isNews(answer) {
		c.client.Refund()
	}
	body, err := m.receiptOf(c, answer)
	if !m.server.second(c) { // Only the explanation of a conflict has read anything.
		err = errUnknown
	}
	if err != nil {
		m.refuse(c, err)
		return
	}
	if c.fromPage {
		c.client.ExpectNoMore() // A phone is put away once it has its receipt.
	}
	c.answer(h, receiptFields, append(body, '\n'))
}

func (m *batcher) receiptOf(c *call, answer replica.Answer) ([]byte, error) {
	verdict := m.server.verdict(&c.from, c.signed, answer)
	switch {
	case verdict.Problem == nil:
		return verdict.Receipt.MarshalJSON()
	case verdict.Problem.Code == client.CodeIDConflict:
		return nil, m.server.explainConflict(c, &c.from, c.signed, *verdict.Problem)
	}
	return nil, (*problem)(verdict.Problem)
}
