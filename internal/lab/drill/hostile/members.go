package hostile

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// payroll is the largest order there is, some 157 KB. JSON writes each byte of its
// memos as six, so its lines make the largest pages too.
func payroll(to charter.AccountID, each charter.Amount) (p order.PayMany) {
	for i := range order.MaxList {
		memo := fmt.Sprintf("%04d", i) + strings.Repeat("<", order.MaxMemoBytes-4)
		p.Shares = append(p.Shares, order.Share{To: to, Amount: each, Memo: memo})
	}
	return p
}

// uncovered is a payroll that will be refused, and so costs its payer nothing.
func uncovered(to charter.AccountID) order.PayMany { return payroll(to, 1e9) }

// clashIDs has members with no money send small orders under the ids of their payrolls.
func clashIDs(ctx context.Context, r *raid) error {
	members, err := r.enlist(ctx, r.scaled(20), 0)
	if err != nil {
		return err
	}
	var batches [][]*order.Signed
	for _, m := range members {
		long := r.sign(m, uncovered(m.account), 1)
		if _, err := r.insist(ctx, long, client.CodeInsufficientFunds); err != nil {
			return err
		}
		short := r.draft(m.account, order.Pay{To: r.address(m.account), Amount: 1})
		short.ID = long[0].ID
		batches = append(batches, slices.Repeat([]*order.Signed{must(short.Sign(m.secret))}, 64))
	}
	r.repeat(40, func(ctx context.Context, turn int) {
		r.give(ctx, turn, batches[turn%len(batches)], client.CodeIDConflict)
	})
	return nil
}

// refundAmongPayrolls asks to refund too much of a payment that can be found only by
// walking back past 63 others, each of which lies beside a payroll.
func refundAmongPayrolls(ctx context.Context, r *raid) error {
	const walk = 64
	members, err := r.enlist(ctx, 1+r.scaled(9), walk)
	if err != nil {
		return err
	}
	payer := members[0]
	payees := members[1:]
	for range walk - 1 {
		var orders []*order.Signed
		for _, payee := range payees {
			orders = append(orders, r.sign(payee, order.Pay{To: r.address(payer.account), Amount: 1}, 1)...)
		}
		if _, err := r.insist(ctx, orders, accepted); err != nil {
			return err
		}
		if _, err := r.insist(ctx, r.sign(payer, uncovered(payer.account), 1), client.CodeInsufficientFunds); err != nil {
			return err
		}
	}
	r.repeat(20, func(ctx context.Context, turn int) {
		// The first line is the one that funded the account.
		r.give(ctx, turn, r.sign(payees[turn%len(payees)], order.Refund{Posting: 1, Amount: walk + 1}, 32), "refund_too_large")
	})
	return nil
}

// writePayrolls has one member pay itself, and overdraw, as fast as it is let.
func writePayrolls(ctx context.Context, r *raid) error {
	members, err := r.enlist(ctx, 1, order.MaxList)
	if err != nil {
		return err
	}
	m := members[0]
	covered := payroll(m.account, 1)
	refused := uncovered(m.account)
	r.repeat(10, func(ctx context.Context, turn int) {
		kept := r.give(ctx, turn, r.sign(m, covered, 1), accepted)
		kept += r.give(ctx, turn, r.sign(m, refused, 1), client.CodeInsufficientFunds)
		r.add("bytes_kept", kept)
	})
	return nil
}

// readLongPendingList reads the balance of an account with very many exports pending.
func readLongPendingList(ctx context.Context, r *raid) error {
	exports := r.scaled(200_000)
	members, err := r.enlist(ctx, 1, charter.Amount(exports))
	if err != nil {
		return err
	}
	m := members[0]
	export := order.Pay{To: charter.Address{Region: r.captured.ID, Account: 1}, Amount: 1}
	if err := r.insistSideBySide(ctx, m, export, exports); err != nil {
		return err
	}
	r.repeat(100, func(ctx context.Context, turn int) {
		account, err := r.at(turn).As(m.secret).Account(ctx, m.account)
		r.note(0, err, accepted)
		if err == nil && account.PendingCount != exports {
			r.fail("%d exports pending, and not %d", account.PendingCount, exports)
		}
	})
	return nil
}

func (r *raid) insistSideBySide(ctx context.Context, m *member, body order.Body, count int) error {
	const width, each = 8, 256
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(width)
	for left := count; left > 0; left -= each {
		group.Go(func() error {
			_, err := r.insist(ctx, r.sign(m, body, min(left, each)), accepted)
			return err
		})
	}
	return group.Wait()
}

// obstructOfficers has a registrar use up its budget on long orders that have expired,
// with a throwaway cosigner. It also takes the id of each order that the trustees
// draft. Their orders must be carried out all the same, and so must recoveries.
func obstructOfficers(ctx context.Context, r *raid) error {
	members, err := r.enlist(ctx, 1, 0)
	if err != nil {
		return err
	}
	rogue := r.home.Registrars[0]
	throwaway := charter.NewSecret()
	long := order.Open{Members: slices.Repeat([]order.Member{{Key: throwaway.Key(), Name: strings.Repeat("x", order.MaxMemoBytes)}}, order.MaxList)}
	r.repeat(5, func(ctx context.Context, turn int) {
		expired := r.draft(charter.Treasury, long)
		expired.NotAfter = 1
		r.add("bytes_kept", r.give(ctx, turn, []*order.Signed{must(expired.Sign(rogue, throwaway))}, client.CodeExpired))
	})
	var lastCap, lastRecovery order.ID
	r.every(time.Second, func(ctx context.Context, turn int) {
		decree := r.draft(charter.Treasury, order.SetCap{Source: r.neighbour.ID, Cap: charter.Amount(1 + turn), Replaces: lastCap})
		lastCap = decree.Digest()
		theft := r.draft(charter.Treasury, order.Freeze{Account: members[0].account})
		theft.ID = decree.ID
		theft.NotAfter = 1
		r.give(ctx, turn, []*order.Signed{must(theft.Sign(rogue))}, client.CodeExpired)
		r.officiate(ctx, must(decree.Sign(r.network.Trustees[:2]...)))

		members[0].secret = charter.NewSecret()
		recovery := r.draft(charter.Treasury, order.Recover{Account: members[0].account, Key: members[0].secret.Key(), Replaces: lastRecovery})
		lastRecovery = recovery.Digest()
		r.officiate(ctx, must(recovery.Sign(r.home.Registrars...)))
	})
	return nil
}

// officiate gives an honest order in the treasury's name.
func (r *raid) officiate(ctx context.Context, signed *order.Signed) {
	defer r.noteWait("longest_officers_wait_ms", time.Now())
	if _, err := r.insist(ctx, []*order.Signed{signed}, accepted); err != nil {
		r.fail("%v", err)
	}
}
