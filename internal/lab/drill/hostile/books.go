package hostile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A member is one of the gang's accounts.
type member struct {
	account charter.AccountID
	secret  *charter.Secret
}

// A position is what an account must show. An order that was applied twice, or
// though it was refused or told "busy", would move it.
type position struct {
	balance charter.Amount
	lines   uint64
	pending int
}

// books hold each member's position, as it follows from the receipts.
type books struct {
	mu        sync.Mutex
	positions map[charter.AccountID]position
	// doubtful orders had no answer, and may have been applied.
	doubtful map[charter.AccountID][]*order.Signed
}

// post books lines that together move an account by an amount.
func (b *books) post(account charter.AccountID, amount charter.Amount, lines, pending int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.positions == nil {
		b.positions = map[charter.AccountID]position{}
	}
	was := b.positions[account]
	b.positions[account] = position{was.balance + amount, was.lines + uint64(lines), was.pending + pending}
}

// apply books an order that was carried out. The kinds left out make no line.
func (b *books) apply(signed *order.Signed) {
	switch body := signed.Body.(type) {
	case order.Pay:
		if body.To.Region != signed.Region {
			b.post(signed.Account, -body.Amount, 1, 1)
			return
		}
		b.post(signed.Account, -body.Amount, 1, 0)
		b.post(body.To.Account, body.Amount, 1, 0)
	case order.PayMany:
		for _, share := range body.Shares {
			b.post(signed.Account, -share.Amount, 1, 0)
			b.post(share.To, share.Amount, 1, 0)
		}
	case order.AddKey:
		b.post(signed.Account, 0, 1, 0)
	case order.Recover:
		b.post(body.Account, 0, 1, 0)
	}
}

func (b *books) doubt(signed *order.Signed) {
	if signed.Body.Kind() == order.KindStanding {
		return // It moves no position, and there may be very many to look up.
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.doubtful == nil {
		b.doubtful = map[charter.AccountID][]*order.Signed{}
	}
	b.doubtful[signed.Account] = append(b.doubtful[signed.Account], signed)
}

// enlist opens so many accounts, each with a balance.
func (r *raid) enlist(ctx context.Context, count int, balance charter.Amount) (members []*member, err error) {
	var keys []charter.Key
	for i := range count {
		members = append(members, &member{secret: charter.NewSecret()})
		keys = append(keys, members[i].secret.Key())
	}
	first, err := r.home.Populate(ctx, keys, balance)
	for i, m := range members {
		m.account = first + charter.AccountID(i)
		if balance > 0 {
			r.books.post(m.account, balance, 1, 0)
		}
	}
	r.members = append(r.members, members...)
	return members, err
}

func (g *Gang) draft(account charter.AccountID, body order.Body) order.Order {
	return order.Order{Network: g.network.Charter.Network, Region: g.home.ID, Account: account, ID: order.NewID(), Body: body}
}

// sign returns so many orders with one body, each under an id of its own.
func (g *Gang) sign(m *member, body order.Body, count int) (orders []*order.Signed) {
	for range count {
		orders = append(orders, must(g.draft(m.account, body).Sign(m.secret)))
	}
	return orders
}

// give makes one attempt with a batch, all of whose orders deserve one answer.
func (r *raid) give(ctx context.Context, turn int, orders []*order.Signed, want client.Code) (decidedBytes int) {
	for i, result := range r.at(turn).SubmitBatch(ctx, orders) {
		r.note(orders[i].Size(), result.Err, want)
		if result.Err == nil || result.Receipt.Refusal != "" {
			decidedBytes += orders[i].Size()
		}
		if result.Err == nil {
			r.books.apply(orders[i])
		} else if want == accepted && errors.Is(result.Err, client.ErrUnknown) {
			r.books.doubt(orders[i])
		}
	}
	return decidedBytes
}

// insist sends orders until each has its answer, and returns the last receipt. They
// are not counted, since they only prepare an attack or are an honest party's.
func (r *raid) insist(ctx context.Context, orders []*order.Signed, want client.Code) (last client.Receipt, err error) {
	const batchOrders = 256 // within one payer's room at a node
	for batch := range slices.Chunk(orders, batchOrders) {
		for i, result := range r.client.SubmitBatch(ctx, batch) {
			last = result.Receipt
			if result.Err == nil {
				r.books.apply(batch[i])
			}
			if (result.Err == nil) != (want == accepted) || result.Err != nil && client.CodeOf(result.Err) != want {
				return last, fmt.Errorf("a %v order got %v, and not %s", batch[i].Body.Kind(), result.Err, want)
			}
		}
	}
	return last, nil
}

// compare reads an account, and records it beside the books. An order in doubt may be
// applied at any moment, so a read counts only if none turns up just after it.
func (r *raid) compare(ctx context.Context, m *member) {
	for {
		account, err := r.client.As(m.secret).Account(ctx, m.account)
		if err == nil && r.resolve(ctx, m) > 0 {
			continue
		}
		saw := position{account.Balance, account.Seq, account.PendingCount}
		r.expect(m.account, "the account in the end", []any{saw, err}, []any{r.books.positions[m.account], nil})
		return
	}
}

// resolve books those of a member's doubtful orders that were applied, and counts them.
func (r *raid) resolve(ctx context.Context, m *member) (found int) {
	var left []*order.Signed
	for _, signed := range r.books.doubtful[m.account] {
		receipt, err := r.client.As(m.secret).Order(ctx, m.account, signed.ID)
		if err == nil && receipt.Refusal == "" {
			r.books.apply(signed)
			found++
		} else {
			left = append(left, signed)
		}
	}
	if found > 0 {
		r.books.doubtful[m.account] = left
	}
	return found
}
