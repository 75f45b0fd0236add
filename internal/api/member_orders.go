package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

func (s *memberAPI) addOrderRoutes() {
	s.batcher.add(memberRoute{maxBody: smallBody, parse: s.parsePayment, route: route{
		pattern: "POST /v1/payments", name: "pay", summary: "Pay an address in any region",
		showsBalance: true, takes: client.Payment{}, gives: client.Receipt{},
	}})
	s.batcher.add(memberRoute{maxBody: order.MaxBytes + smallBody, parse: order.Parse, route: route{
		pattern: "POST /v1/orders", name: "order", summary: "Give any signed order",
		showsBalance: true, takes: binaryType, gives: client.Receipt{},
	}})
	s.handle(route{pattern: "POST /v1/batches", name: "batch", summary: "Give up to 1,024 signed orders, and get a verdict on each",
		showsBalance: true, takes: binaryType, gives: binaryType}, s.submitBatch)
}

// parsePayment uses the second version of package json, which is four times as
// fast, and refuses a field that is given twice where a proxy might read the other.
func (s *memberAPI) parsePayment(body []byte) (*order.Signed, error) {
	var payment client.Payment
	err := json.Unmarshal(body, &payment, json.RejectUnknownMembers(true))
	if errors.Is(err, json.ErrUnknownName) {
		return nil, refuse(client.CodeTooNew, "the payment has a field that is misspelt, or newer than this node: %.200v", err)
	}
	if err != nil {
		return nil, refuse(client.CodeMalformed, "the payment is unreadable: %.200v", err)
	}
	network := s.node.Charter()
	if cmp.Or(payment.Network, network.Network) != network.Network {
		return nil, order.ErrWrongNetwork
	}
	from, err := network.ParseAddress(payment.From)
	if errors.Is(err, charter.ErrAddress) && !errors.Is(err, charter.ErrNoRegion) && payment.Network == (charter.NetworkID{}) {
		// Only the address's check characters say which network is meant, and there it may be paid.
		return nil, refuse(client.CodeWrongNetwork, "the payment names no network, and its payer is not of this one: %v", err)
	}
	if err != nil {
		return nil, err
	}
	to, err := network.ParseAddress(payment.To)
	if err != nil {
		return nil, err
	}
	return order.Order{
		Network: network.Network, Region: from.Region, Generation: payment.Generation,
		Account: from.Account, ID: payment.ID, NotAfter: payment.NotAfter, Era: payment.Era, Relayed: payment.Relayed,
		Body: order.Pay{To: to, Amount: payment.Amount, DeliverBy: payment.DeliverBy, Memo: payment.Memo},
	}.With(order.Signer{Key: payment.Key, Signature: payment.Signature})
}

func (s *memberAPI) submitBatch(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	body, err := s.readBody(w, r, client.MaxBatchBytes)
	if err != nil {
		return err
	}
	ctx, release := s.holding(ctx, body)
	defer release()
	var orders []*order.Signed
	var unreadable []*problem // for each place in the batch
	from := s.senderOf(r.Header.Get("Authorization"), r.URL.RawQuery)
	callerOf(ctx).class = schedule.Batch
	err = s.work(ctx, func() (err error) {
		orders, unreadable, err = s.parseBatch(from.takePasses(body))
		return err
	})
	if err == nil {
		err = from.openPasses(ctx)
	}
	if err != nil {
		return err
	}
	answers := s.submit(ctx, orders...)
	if slices.ContainsFunc(answers, isNews) {
		httpd.Refund(ctx)
	}
	out := make([]byte, 0, 40*len(unreadable))
	for _, why := range unreadable {
		verdict := client.Verdict{Problem: (*client.Problem)(why)}
		if why == nil {
			verdict, orders, answers = s.verdict(&from, orders[0], answers[0]), orders[1:], answers[1:]
		}
		out = verdict.Append(out)
	}
	w.Header()["Content-Type"] = binaryHeader
	w.Write(out)
	return nil
}

// parseBatch needs a turn at a core, since two bytes can make an order that must be explained.
func (s *memberAPI) parseBatch(rest []byte) (orders []*order.Signed, unreadable []*problem, err error) {
	for len(rest) > 0 {
		if len(unreadable) == client.MaxBatch {
			return nil, nil, refuse(client.CodeTooLarge, "a batch has at most %d orders", client.MaxBatch)
		}
		var signed *order.Signed
		var why *problem
		signed, rest, err = order.Next(rest)
		if err != nil {
			why = s.problemOf(err)
		} else {
			orders = append(orders, signed)
		}
		unreadable = append(unreadable, why)
	}
	return orders, unreadable, nil
}

func (s *memberAPI) submit(ctx context.Context, orders ...*order.Signed) []replica.Answer {
	start := time.Now()
	var answers []replica.Answer
	if s.node.Lagging() { // The log would refuse them, after they had waited for this node's store.
		answers = slices.Repeat([]replica.Answer{{Err: replica.ErrBusy}}, len(orders))
	} else {
		answers = s.node.Submit(ingress.WithCaller(ctx, callerOf(ctx).host), orders...)
	}
	s.meter.count(answers, time.Since(start))
	return answers
}

// isNews reports whether a payer's budget has been charged, so that the connection need not be.
func isNews(answer replica.Answer) bool { return answer.Err == nil && !answer.Replayed }
