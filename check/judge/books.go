package judge

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// books are one ledger's final histories, indexed.
type books struct {
	*record.Ledger
	id       record.LedgerID
	accounts map[charter.Address]*account
	// made has the lines that each order posted, at both ends.
	made   map[orderKey][]*line
	events []*event
}

type account struct {
	*record.Account
	lines []*line
	// home is whose purse it is, if it is one.
	home    charter.Address
	isPurse bool
}

type line struct {
	*client.Line
	account *account
	other   charter.Address
	event   *event
	// cause is the order that posted it, if the check sent one that fits.
	cause *sent
}

// An event is one step of the ledger, which posted one or more lines.
type event struct {
	lines []*line
	// The step happened no sooner than after, and no later than before.
	after, before record.Time
	// seen is the answer that fixed before.
	seen record.Call
}

// shownBy notes that an answer proves the event to have happened.
func (e *event) shownBy(call record.Call) {
	if call.End < e.before {
		e.before, e.seen = call.End, call
	}
}

// balanceAt returns the balance after so many lines.
func (a *account) balanceAt(seq int) charter.Amount {
	if seq == 0 {
		return 0
	}
	return a.lines[seq-1].Balance
}

func (j *judge) open(id record.LedgerID) *books {
	b := &books{Ledger: j.Ledgers[id], id: id, accounts: map[charter.Address]*account{}, made: map[orderKey][]*line{}}
	collects := j.collectsIn(b)
	for _, recorded := range b.Accounts {
		a := &account{Account: recorded, isPurse: recorded.Summary.Home != ""}
		a.home, _ = j.charter.ParseAddress(recorded.Summary.Home)
		b.accounts[a.Address] = a
		for i := range recorded.Lines {
			l := &line{Line: &recorded.Lines[i], account: a}
			l.other, _ = j.charter.ParseAddress(l.Counterparty)
			a.lines = append(a.lines, l)
			key, ordered := l.orderKey()
			if own := (orderKey{a.Address, l.Order}); l.Kind == client.KindReceived && collects[own] {
				key = own
			}
			ordered = ordered && j.reconciliations[l.Order] == nil // See reconciled.
			if ordered && len(b.made[key]) > 0 {
				l.event = b.made[key][0].event
			} else {
				l.event = &event{before: record.Never}
				b.events = append(b.events, l.event)
			}
			l.event.lines = append(l.event.lines, l)
			if ordered {
				b.made[key] = append(b.made[key], l)
			}
		}
	}
	return b
}

// orderKey says which order the line claims as its cause.
func (l *line) orderKey() (orderKey, bool) {
	if l.Order == (order.ID{}) {
		return orderKey{}, false
	}
	switch l.Kind {
	case client.KindReceived, client.KindRefundReceived, client.KindCollected:
		return orderKey{l.other, l.Order}, true
	case client.KindPaid, client.KindExported, client.KindRefundSent, client.KindIssued, "key_added", "key_revoked":
		return orderKey{l.account.Address, l.Order}, true
	case "frozen", "thawed", "closed":
		return orderKey{charter.Address{Region: l.account.Address.Region}, l.Order}, true
	}
	return orderKey{}, false // The trustees' corrections are given by command.
}

// histories judges the books by themselves, and finds the order behind each line.
func (j *judge) histories(b *books) {
	for _, a := range b.accounts {
		copies := slices.Compact(slices.Sorted(maps.Values(a.Digests)))
		if len(a.Digests) > 1 {
			j.demand(promise.OneOrder, len(copies) == 1, "the nodes of %s give different histories of %s: %v", b.Name, j.name(a.Address), a.Digests)
		}
		for i, l := range a.lines {
			j.demand(promise.History, l.Seq == uint64(i+1) && l.Balance == a.balanceAt(i)+l.Amount,
				"line %d of %s follows a balance of %d, and is %+v", i+1, j.name(a.Address), a.balanceAt(i), l.Line)
			if l.Balance < 0 {
				j.broke(of(promise.NoOverdraft, promise.OnePlace), "line %d leaves %s with %d", l.Seq, j.name(a.Address), l.Balance)
			}
		}
		last := len(a.lines)
		j.demand(promise.History, a.Summary.Seq == uint64(last) && a.Summary.Balance == a.balanceAt(last),
			"%s holds %d at line %d, and its history ends with %d at line %d", j.name(a.Address), a.Summary.Balance, a.Summary.Seq, a.balanceAt(last), last)
	}
	for key, lines := range b.made {
		j.cause(b, key, lines)
	}
	for _, a := range b.accounts {
		j.rights(a)
		j.refunds(a)
	}
}

// cause demands that the lines under one id are exactly those of one order.
func (j *judge) cause(b *books, key orderKey, lines []*line) {
	j.tried(promise.Once, promise.History)
	if len(j.byID[key]) == 0 && j.areErrands(lines) {
		return // Whether there are too many is for [judge.errands].
	}
	var cause *sent
	for _, s := range j.byID[key] {
		// Of several that fit, as when two keys sign one order, any honest one that got through will do.
		if times(s, lines) > 0 && (cause == nil || s.Flaw == record.Sound && j.firstChance(b, s) < j.firstChance(b, cause) || cause.Flaw != record.Sound) {
			cause = s
		}
	}
	if cause == nil {
		blamed := of(promise.History, promise.Once)
		if candidates := j.byID[key]; len(candidates) > 1 {
			blamed = append(blamed, promise.IDs)
		} else if len(candidates) == 1 && candidates[0].Body.Kind() == order.KindPayMany {
			blamed = append(blamed, promise.PayrollsAndRefunds)
		}
		j.broke(blamed, "no one order %v of %s explains these %d lines, the first of which is %+v", key.id, j.name(key.account), len(lines), lines[0].Line)
		return
	}
	for _, l := range lines {
		l.cause = cause
	}
	if n := times(cause, lines); n > 1 {
		j.wrong(cause.Attempts[len(cause.Attempts)-1].Call, of(promise.Once), "%s was applied %d times", j.describe(cause), n)
	}
	if cause.Body.Kind() == order.KindPayMany {
		j.tried(promise.PayrollsAndRefunds)
	}
	if cause.NotAfter != 0 && lines[0].Time > cause.NotAfter {
		j.broke(of(promise.Deadlines), "%s was applied %d ms after its last time", j.describe(cause), lines[0].Time-cause.NotAfter)
	}
	lines[0].event.after = j.firstChance(b, cause)
	if lines[0].event.after == record.Never {
		lines[0].event.after = 0
		first := cause.Attempts[0]
		blamed := promise.BusyDidNothing
		if slices.ContainsFunc(cause.Attempts, record.Attempt.Decided) {
			blamed = promise.RefusalsFinal
		}
		j.wrong(first.Call, of(blamed), "%s was applied, though every attempt was turned away; the first was told %s: %s", j.describe(cause), first.Answer, first.Code)
	}
}

// firstChance is when the first attempt began that may have put an order in the books.
func (j *judge) firstChance(b *books, s *sent) record.Time {
	first := record.Never
	for _, a := range s.Attempts {
		if a.MayHaveActed() && (a.Ledger == b.id || b.Restore != nil && a.Ledger == b.Restore.From) {
			first = min(first, a.Start)
		}
	}
	return first
}

// A posting is the part of a line that its order decides.
type posting struct {
	account charter.Address
	kind    string
	amount  charter.Amount
	other   charter.Address
	memo    string
}

// times returns how many times over the lines are those that an order calls for.
func times(s *sent, lines []*line) int {
	wanted := postings(s, lines)
	if len(wanted) == 0 || len(lines)%len(wanted) != 0 {
		return 0
	}
	n := len(lines) / len(wanted)
	left := map[posting]int{}
	for _, p := range wanted {
		left[p] += n
	}
	for _, l := range lines {
		p := posting{l.account.Address, l.Kind, l.Amount, l.other, l.Memo}
		if l.Amount == 0 || l.Kind == client.KindIssued {
			p.other = charter.Address{}
		}
		if left[p]--; left[p] < 0 {
			return 0
		}
	}
	return n
}

// postings returns the lines that an order calls for. What the order leaves to the
// ledger is taken from its lines, and judged elsewhere.
func postings(s *sent, lines []*line) []posting {
	from, nobody, sample := s.from(), charter.Address{}, lines[0]
	local := func(id charter.AccountID) charter.Address { return charter.Address{Region: s.Region, Account: id} }
	transfer := func(out, in string, to charter.Address, amount charter.Amount, memo string) []posting {
		return []posting{{from, out, -amount, to, memo}, {to, in, amount, from, memo}}
	}
	switch body := s.Body.(type) {
	case order.Pay:
		if body.To.Region != s.Region {
			return []posting{{from, client.KindExported, -body.Amount, body.To, body.Memo}}
		}
		return transfer(client.KindPaid, client.KindReceived, body.To, body.Amount, body.Memo)
	case order.PayMany:
		var all []posting
		for _, share := range body.Shares {
			all = append(all, transfer(client.KindPaid, client.KindReceived, local(share.To), share.Amount, share.Memo)...)
		}
		return all
	case order.Collect:
		return collected(from, body, lines)
	case order.Refund:
		if a := sample.account; a.Address == from && body.Posting > 0 && body.Posting < sample.Seq {
			if payment := a.lines[body.Posting-1]; payment.Kind == client.KindImported {
				return []posting{{from, client.KindExported, -body.Amount, payment.other, body.Memo}}
			}
		}
		payee := sample.other
		if payee == from {
			payee = sample.account.Address
		}
		return transfer(client.KindRefundSent, client.KindRefundReceived, payee, body.Amount, body.Memo)
	case order.LoadPurse:
		return []posting{{from, client.KindExported, -body.Amount, charter.Address{Region: body.Region}, sample.Memo}}
	case order.SendHome:
		return []posting{{from, client.KindExported, sample.Amount, sample.account.home, sample.Memo}}
	case order.Issue:
		return []posting{{from, client.KindIssued, body.Amount, nobody, sample.Memo}}
	case order.AddKey:
		return []posting{{from, "key_added", 0, nobody, body.Key.String()}}
	case order.RevokeKey:
		return []posting{{from, "key_revoked", 0, nobody, body.Key.String()}}
	case order.Freeze:
		return []posting{{local(body.Account), map[bool]string{true: "frozen", false: "thawed"}[body.Frozen], 0, nobody, sample.Memo}}
	case order.Close:
		return []posting{{local(body.Account), "closed", 0, nobody, sample.Memo}}
	}
	return nil
}

// rights follows a member's keys and state through the history, and holds each line to them.
func (j *judge) rights(a *account) {
	first, isMember := j.FirstKeys[a.Address]
	if !isMember {
		return
	}
	maySpend := map[string]bool{first.String(): true}
	var frozen, closed bool
	for _, l := range a.lines {
		switch l.Kind {
		case "key_added":
			maySpend[l.Memo] = l.cause == nil || !l.cause.Body.(order.AddKey).ReadOnly
		case "key_revoked":
			delete(maySpend, l.Memo)
			j.tried(promise.Revocation)
		case "recovered":
			maySpend = map[string]bool{l.Memo: true}
		case "frozen", "thawed":
			frozen = l.Kind == "frozen"
		case "closed":
			closed = true
		case client.KindReceived, client.KindImported:
			if closed {
				j.broke(of(promise.ClosedAccounts), "%s was paid at line %d, after it was closed", j.name(a.Address), l.Seq)
			}
		case client.KindPaid, client.KindExported, client.KindRefundSent:
			if l.cause != nil && (frozen || !maySpend[l.cause.Signers[0].Key.String()]) {
				j.broke(of(promise.Revocation), "%s spent at line %d, when its key had no right or the account was frozen", j.describe(l.cause), l.Seq)
			} else if frozen && j.errandOf(l) != nil {
				j.broke(of(promise.Revocation), "a program spent from %s at line %d, when it was frozen", j.name(a.Address), l.Seq)
			}
		}
	}
}

// refunds demands that each goes to the payer of the line that it names, within that payment.
func (j *judge) refunds(a *account) {
	refunded := map[uint64]charter.Amount{}
	abroad := map[client.ExportID]uint64{} // the line that each refund to another region is of
	for _, l := range a.lines {
		named := l.Refunds
		switch {
		case l.Kind == client.KindRefundSent:
		case l.Kind == client.KindExported && l.cause != nil && l.cause.Body.Kind() == order.KindRefund:
			named = l.cause.Body.(order.Refund).Posting
			abroad[*l.Export] = named
		case l.Kind == client.KindReturned && abroad[*l.Export] != 0:
			refunded[abroad[*l.Export]] -= l.Amount
			continue
		default:
			continue
		}
		refunded[named] -= l.Amount
		sound := named > 0 && named < l.Seq && int(named) <= len(a.lines)
		if sound {
			payment := a.lines[named-1]
			sound = payment.other == l.other && refunded[named] <= payment.Amount
		}
		j.demand(promise.PayrollsAndRefunds, sound, "line %d of %s brings the refunds of line %d to %d", l.Seq, j.name(a.Address), named, refunded[named])
	}
}
