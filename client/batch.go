package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

const batchesPath = "/v1/batches"

// The bounds of one batch request.
const (
	MaxBatch      = 1024
	MaxBatchBytes = 1 << 20
)

// A Result is what Submit would return for one order of a batch.
type Result struct {
	Receipt Receipt
	Err     error
}

func (p *Problem) result() Result {
	if p.Receipt != nil {
		return Result{*p.Receipt, p}
	}
	return Result{Err: p}
}

// SubmitBatch sends orders together, and sends again only those without a
// definite answer. Each stands alone, and they may be applied in any order.
func (c *Client) SubmitBatch(ctx context.Context, orders []*order.Signed) []Result {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	b := batch{orders, make([]Result, len(orders)), make([]bool, len(orders)), make([]bool, len(orders))}
	open := make([]int, len(orders))
	for i := range open {
		open[i] = i
	}
	for round := 1; ; round++ {
		for rest := open; len(rest) > 0; {
			rest = rest[b.send(ctx, c, rest):]
		}
		open = slices.DeleteFunc(open, func(i int) bool { return b.settled[i] })
		if len(open) == 0 || c.once || !sleep(ctx, b.pause(open, round)) {
			return b.results
		}
	}
}

type batch struct {
	orders  []*order.Signed
	results []Result
	settled []bool // sending this order again would teach nothing
	doubt   []bool // some attempt at this order may have been applied unheard
}

// pause waits as long as the node asked only if every open order is over budget, so
// that one payer in a gateway's batch holds up no other.
func (b *batch) pause(open []int, round int) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for _, i := range open {
		problem, _ := errors.AsType[*Problem](b.results[i].Err)
		problem = cmp.Or(problem.Latest, problem)
		if problem.Code != CodeOverBudget {
			return backOff(round)
		}
		shortest = min(shortest, problem.wait())
	}
	return shortest
}

// send submits as many of the open orders as fit in a request, and returns how many.
func (b *batch) send(ctx context.Context, c *Client, open []int) int {
	r := post(batchesPath, make([]byte, 0, 200*min(len(open), MaxBatch)))
	for _, i := range open {
		if r.orders == MaxBatch || len(r.body)+b.orders[i].Size() > MaxBatchBytes {
			break
		}
		r.body, r.orders = b.orders[i].Append(r.body), r.orders+1
	}
	body, doubt, whole := c.call(ctx, r)
	if whole != nil && whole.Answer == Refused {
		// It is this request that will never be applied. Its orders might be, one by one.
		whole = &Problem{Answer: NotNow, Code: whole.Code, Detail: whole.Detail}
	}
	var verdicts []Verdict
	if whole == nil {
		var err error
		if verdicts, err = ParseVerdicts(body, r.orders); err != nil {
			whole = unanswered(true, err)
		}
	}
	for position, i := range open[:r.orders] {
		verdict := Verdict{Problem: whole}
		if whole == nil {
			verdict = verdicts[position]
		}
		if verdict.Problem == nil && !verdict.Receipt.shows(b.orders[i]) {
			verdict.Problem = errNoReceipt
		}
		b.doubt[i] = b.doubt[i] || doubt || verdict.Problem != nil && verdict.Problem.Answer == Unknown
		b.settled[i] = verdict.Problem == nil || Declined(verdict.Problem)
		switch {
		case verdict.Problem == nil:
			b.results[i] = Result{Receipt: verdict.Receipt}
		case b.doubt[i]:
			b.results[i] = verdict.Problem.inDoubt().result()
		default:
			b.results[i] = verdict.Problem.result()
		}
	}
	return r.orders
}

// unavailableForAll returns the problem of a node that could answer for no order of a batch. It
// says so at once and with status 200, and would otherwise pass for the quickest of the five.
func unavailableForAll(body []byte, orders int) *Problem {
	if len(body) == 0 || body[0] == verdictApplied {
		return nil
	}
	verdicts, err := ParseVerdicts(body, orders)
	answered := func(v Verdict) bool { return v.Problem == nil || v.Problem.Code != CodeUnavailable }
	if err != nil || len(verdicts) == 0 || slices.ContainsFunc(verdicts, answered) {
		return nil
	}
	return verdicts[0].Problem
}

// A Verdict is a node's answer to one order: a Problem, or else a Receipt.
//
// The answer to a batch is a verdict for each order, in order. Each begins with
// a byte: 0 applied, 1 refused and recorded, 2 refused, 3 busy, 4 unknown, 5 not
// now. All but 0 go on with a code and a detail, and then 0 and 1 with a receipt:
// id, time, balance, balance_withheld, replayed, opened, and the export's source,
// destination and index. The code over_budget has its retry_after in that place.
// Text follows its length, and integers are varints.
type Verdict struct {
	Receipt Receipt
	Problem *Problem
}

const (
	verdictApplied = iota
	verdictRecorded
)

var verdictAnswers = []Answer{verdictRecorded: Refused, Refused, Busy, Unknown, NotNow}

// Append appends the verdict's encoding.
func (v *Verdict) Append(to []byte) []byte {
	p := v.Problem
	switch {
	case p == nil:
		return appendReceipt(append(to, verdictApplied), &v.Receipt)
	case p.Receipt != nil:
		to = wire.AppendBytes(wire.AppendBytes(append(to, verdictRecorded), p.Code), p.Detail)
		return appendReceipt(to, p.Receipt)
	}
	to = append(to, byte(2+slices.Index(verdictAnswers[2:], p.Answer)))
	to = wire.AppendBytes(wire.AppendBytes(to, p.Code), p.Detail)
	if p.Code == CodeOverBudget {
		to = binary.AppendUvarint(to, uint64(p.RetryAfter))
	}
	return to
}

func appendReceipt(to []byte, r *Receipt) []byte {
	to = binary.AppendUvarint(append(to, r.ID[:]...), uint64(r.Time))
	to = binary.AppendUvarint(to, uint64(r.Balance))
	to = wire.AppendBool(to, r.BalanceWithheld)
	to = wire.AppendBytes(wire.AppendBool(to, r.Replayed), r.Opened)
	var export ExportID
	if r.Export != nil {
		export = *r.Export
	}
	to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(export.Source)), uint64(export.Destination))
	return binary.AppendUvarint(to, export.Index)
}

const maxText = 4096

// ParseVerdicts reads the answer to a batch of that many orders.
func ParseVerdicts(data []byte, count int) ([]Verdict, error) {
	r := wire.NewReader(data)
	verdicts := make([]Verdict, count)
	for i := range verdicts {
		verdict, kind := &verdicts[i], int(r.Byte())
		if kind >= len(verdictAnswers) {
			r.Fail("no verdict is of kind %d", kind)
			break
		}
		if kind != verdictApplied {
			verdict.Problem = &Problem{Answer: verdictAnswers[kind], Code: Code(r.Bytes(maxText)), Detail: string(r.Bytes(maxText))}
		}
		if kind <= verdictRecorded {
			verdict.Receipt = readReceipt(r)
		} else if verdict.Problem.Code == CodeOverBudget {
			verdict.Problem.RetryAfter = int(min(r.Uvarint(), MaxRetryAfter))
		}
		if kind == verdictRecorded {
			verdict.Receipt.Refusal, verdict.Problem.Receipt = verdict.Problem.Code, &verdict.Receipt
		}
	}
	return verdicts, r.Close()
}

func readReceipt(r *wire.Reader) (receipt Receipt) {
	r.Fill(receipt.ID[:])
	receipt.Time, receipt.Balance = charter.Time(r.Uvarint()), charter.Amount(r.Uvarint())
	receipt.BalanceWithheld = r.Bool()
	receipt.Replayed, receipt.Opened = r.Bool(), string(r.Bytes(maxText))
	if export := (ExportID{charter.RegionID(r.Uvarint()), charter.RegionID(r.Uvarint()), r.Uvarint()}); export.Source != 0 {
		receipt.Export = new(export)
	}
	return receipt
}
