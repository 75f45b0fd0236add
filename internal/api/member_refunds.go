package api

import (
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/payback"
	"kestrelsound.coop/islandline/order"
)

// lineSource is the part of a [store.View] that reads histories.
type lineSource interface {
	After(account charter.AccountID, seq uint64, limit int) []ledger.Posting
	Between(account charter.AccountID, from, to charter.Time) (first, last uint64)
}

// A deed is what one order did to one account.
type deed struct {
	account      charter.AccountID
	counterparty charter.Address
	order        order.ID
	time         charter.Time
}

func deedOf(p *ledger.Posting) deed { return deed{p.Account, p.Counterparty, p.Order, p.Time} }

type refundKey struct {
	history string
	deed
}

// A refundReader names the payments that refunds from this region give back, in one view. That may take a thousand
// of the refunder's lines. So it reads those once for all its refunds, and a node names a refund once for all its readers.
type refundReader struct {
	lines   lineSource
	history string
	known   *memory[refundKey, client.About]

	sent  map[deed]uint64 // the line that each refund gave back
	tails map[deed]tail
}

// A tail has the amounts of an order's rows to one payee, from the line numbered first to their end.
type tail struct {
	first   uint64
	amounts []charter.Amount
}

// about is given a RefundReceived.
func (r *refundReader) about(refund *ledger.Posting) client.About {
	return r.known.recall(refundKey{r.history, deedOf(refund)}, func() (client.About, int) {
		if r.sent == nil {
			r.sent, r.tails = map[deed]uint64{}, map[deed]tail{}
		}
		return r.received(refund.Counterparty.Account, r.refunded(refund)), entryWeight
	})
}

// refunded returns the number of the line that a refund gives back, or zero. Only the sender's line of it says.
func (r *refundReader) refunded(refund *ledger.Posting) uint64 {
	payee := refund.Counterparty.Account
	wanted := deed{account: payee, order: refund.Order, time: refund.Time}
	if _, read := r.sent[wanted]; !read {
		first, last := r.lines.Between(payee, refund.Time, refund.Time+1)
		for sent := range r.from(payee, first) {
			if sent.Kind == ledger.RefundSent {
				r.sent[deed{account: payee, order: sent.Order, time: sent.Time}] = sent.Index
			}
			if sent.Seq == last {
				break
			}
		}
	}
	return r.sent[wanted]
}

// received names the payment at a line of its payee's.
func (r *refundReader) received(payee charter.AccountID, seq uint64) client.About {
	var payment ledger.Posting
	var rows, read tail
	for row := range r.from(payee, seq) {
		if row.Seq == seq {
			payment, rows.first, read = row, seq, r.tails[deedOf(&row)]
		}
		if row.Seq >= read.first && row.Seq-read.first < uint64(len(read.amounts)) {
			if row.Seq == seq {
				rows = read
			} else {
				rows.amounts = append(rows.amounts, read.amounts...)
			}
			break
		}
		if row.Seq > seq && row.Kind == ledger.Corrected { // A debt may be collected between two rows.
			row.Amount = 0
		} else if row.Order != payment.Order || row.Counterparty != payment.Counterparty {
			break
		}
		rows.amounts = append(rows.amounts, row.Amount)
	}
	if rows.amounts == nil {
		return client.About{}
	}
	r.tails[deedOf(&payment)] = rows
	later := 0
	for _, amount := range rows.amounts[seq-rows.first+1:] {
		if amount == payment.Amount {
			later++
		}
	}
	return client.About{Payment: payback.Name(payment.Order, later), Amount: payment.Amount}
}

// from yields an account's postings from one on, or none if that is zero. Each read is dear, and most callers want two lines.
func (r *refundReader) from(account charter.AccountID, seq uint64) iter.Seq[ledger.Posting] {
	return func(yield func(ledger.Posting) bool) {
		for atOnce := 2; seq > 0; atOnce = min(8*atOnce, order.MaxList) {
			page := r.lines.After(account, seq-1, atOnce)
			for _, p := range page {
				if !yield(p) {
					return
				}
			}
			if len(page) < atOnce {
				return
			}
			seq += uint64(atOnce)
		}
	}
}
