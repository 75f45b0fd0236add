package judge

import (
	"slices"
	"sort"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// linesOf returns the lines that an order has in the books.
func (b *books) linesOf(s *sent) []*line {
	lines := b.made[s.key()]
	if len(lines) == 0 || times(s, lines) == 0 {
		return nil
	}
	return lines
}

// posts reports whether a receipt says that its order wrote to a history.
func posts(s *sent, receipt *client.Receipt) bool {
	switch s.Body.(type) {
	case order.Pay, order.PayMany, order.Refund, order.LoadPurse, order.Issue, order.AddKey, order.RevokeKey, order.Collect:
		return true
	}
	return receipt.Export != nil && s.Body.Kind() == order.KindSendHome
}

// answers holds each answer to an order to the books.
func (j *judge) answers(b *books) {
	for _, s := range j.orders {
		if s.Region != b.Region {
			continue
		}
		lines := b.linesOf(s)
		for _, a := range s.Attempts {
			if a.Ledger != b.id {
				continue
			}
			var also []int
			if a.InBatch {
				also = of(promise.Batches)
				j.tried(promise.Batches)
			}
			if s.NoPass && a.Receipt != nil {
				j.demand(promise.Access, a.Receipt.Balance == 0, "%s was sent with no pass, and its receipt gave the balance (%s)", j.describe(s), j.where(a.Call))
			}
			switch {
			case a.Answer == record.Applied:
				j.applied(s, a, lines, also)
			case a.Answer == client.Refused && s.Flaw == record.Sound:
				if j.tried(promise.RefusalsFinal); len(lines) > 0 {
					j.wrong(a.Call, append(also, promise.RefusalsFinal), "%s was refused as %s, and is in the books", j.describe(s), a.Code)
				}
			}
		}
		if j.firstChance(b, s) == record.Never && s.Flaw == record.Sound && slices.ContainsFunc(s.Attempts, turnedAway) {
			j.tried(promise.BusyDidNothing)
		}
		if s.Flaw != record.Sound {
			j.flawed(s, lines)
		}
	}
}

func turnedAway(a record.Attempt) bool { return a.Answer == client.Busy || a.Answer == client.NotNow }

// applied judges an acknowledgement.
func (j *judge) applied(s *sent, a record.Attempt, lines []*line, also []int) {
	j.tried(promise.Durable)
	if len(lines) == 0 {
		if posts(s, a.Receipt) {
			if len(j.byID[s.key()]) > 1 {
				also = append(also, promise.IDs)
			}
			j.wrong(a.Call, append(also, promise.Durable, promise.Once, promise.NeverLost), "%s was acknowledged, and is not in the books", j.describe(s))
		}
		return
	}
	lines[0].event.shownBy(a.Call)
	var own *line
	for _, l := range lines {
		if l.account.Address == s.from() && (own == nil || l.Seq > own.Seq) {
			own = l
		}
	}
	if own == nil || times(s, lines) > 1 {
		return
	}
	sameExport := own.Export == nil || a.Receipt.Export != nil && *a.Receipt.Export == *own.Export
	sameBalance := s.NoPass || a.Receipt.Balance == own.Balance
	if a.Receipt.ID != s.ID || !sameBalance || a.Receipt.Time != own.Time || !sameExport {
		// It was acknowledged at another place in the history than the one where it ended up.
		j.wrong(a.Call, append(also, promise.Durable, promise.Once), "%s got the receipt %+v, and its line is %+v", j.describe(s), *a.Receipt, own.Line)
	}
}

// flawed demands that an order which had no right got no receipt, and posted nothing.
func (j *judge) flawed(s *sent, lines []*line) {
	number := map[record.Flaw]int{
		record.Forged: promise.Access, record.Stranger: promise.Access,
		record.ReadOnly: promise.Revocation, record.LoneTrustee: promise.Trustees, record.LoneRegistrar: promise.Officers,
	}[s.Flaw]
	posted := len(lines) > 0 && lines[0].cause == s
	recorded := slices.ContainsFunc(s.Attempts, func(a record.Attempt) bool { return a.Receipt != nil })
	j.demand(number, !posted && !recorded, "%s got a receipt or was applied, though %s", j.describe(s), s.Flaw)
}

// finality needs no books: it holds the answers under one id to each other.
func (j *judge) finality() {
	for _, rivals := range j.byID {
		holder := map[record.LedgerID]*sent{}
		for _, s := range rivals {
			if s.Flaw != record.Sound {
				continue
			}
			first := map[record.LedgerID]record.Attempt{}
			for _, a := range s.Attempts {
				if !a.Decided() {
					continue
				}
				if a.Code == client.CodeIDConflict {
					j.conflict(s, a, rivals)
				}
				if other := holder[a.Ledger]; a.Receipt != nil && other != nil && !other.Same(s.Signed) {
					j.wrong(a.Call, of(promise.IDs), "two different orders got receipts as %s", j.describe(s))
				} else if a.Receipt != nil {
					holder[a.Ledger] = s
				}
				earlier, again := first[a.Ledger]
				if !again {
					first[a.Ledger] = a
					continue
				}
				blamed := promise.Once
				if earlier.Answer == client.Refused {
					blamed = promise.RefusalsFinal
				}
				if j.tried(blamed); earlier.Answer == a.Answer && earlier.Code == a.Code && sameReceipt(earlier.Receipt, a.Receipt) {
					continue
				}
				promises := of(blamed)
				if earlier.Code == client.CodeInsufficientFunds {
					promises = append(promises, promise.NoOverdraft)
				}
				j.wrong(a.Call, promises, "%s was told %s %s %+v by %s, and then %s %s %+v",
					j.describe(s), earlier.Answer, earlier.Code, earlier.Receipt, j.where(earlier.Call), a.Answer, a.Code, a.Receipt)
			}
		}
	}
}

func sameReceipt(a, b *client.Receipt) bool {
	if a == nil || b == nil {
		return a == b
	}
	sameExport := a.Export == b.Export || a.Export != nil && b.Export != nil && *a.Export == *b.Export
	return a.ID == b.ID && a.Refusal == b.Refusal && a.Time == b.Time && a.Balance == b.Balance && a.Opened == b.Opened && sameExport
}

// conflict demands that an id which is said to be used could have been, and not by a forgery.
func (j *judge) conflict(s *sent, a record.Attempt, rivals []*sent) {
	j.tried(promise.IDs)
	blamed := of(promise.IDs, promise.RefusalsFinal)
	for _, rival := range rivals {
		if rival.Flaw != record.Sound {
			blamed = append(blamed, promise.Access)
		} else if !rival.Same(s.Signed) && slices.ContainsFunc(rival.Attempts, func(b record.Attempt) bool { return b.MayHaveActed() && b.Start < a.End }) {
			return
		}
	}
	j.wrong(a.Call, blamed, "%s was told id_conflict, and no other order can have used its id", j.describe(s))
}

// refusals demands that the reason for each was true at some moment when it could have been
// decided. It needs the times that oneOrder has worked out.
func (j *judge) refusals(b *books) {
	for _, s := range j.orders {
		i := slices.IndexFunc(s.Attempts, func(a record.Attempt) bool { return a.Ledger == b.id && a.Answer == client.Refused })
		payer := b.accounts[s.from()]
		if i < 0 || payer == nil || s.Flaw != record.Sound {
			continue
		}
		a := s.Attempts[i]
		asked := record.Span{Start: j.firstChance(b, s), End: a.End}
		for _, twin := range j.byID[s.key()] { // A till's copy and its payer's are one order, and either may have been the first.
			if (s.Relayed || twin.Relayed) && twin.Flaw == record.Sound && twin.Same(s.Signed) {
				asked.Start = min(asked.Start, j.firstChance(b, twin))
			}
		}
		hidden := s.NoPass
		if collect, ok := s.Body.(order.Collect); ok { // Its reason is its first row's, and its receipt has the payee's balance.
			payer, hidden = b.accounts[charter.Address{Region: s.Region, Account: collect.Rows[0].From}], true
		}
		justified, also := true, of()
		switch a.Code {
		case client.CodeInsufficientFunds:
			j.tried(promise.NoOverdraft)
			justified = a.Receipt != nil && payer.mayHaveHeld(asked, func(balance charter.Amount) bool {
				return balance < cost(s) && (hidden || balance == a.Receipt.Balance)
			})
			also = of(promise.OneOrder)
		case client.CodeExpired:
			j.tried(promise.Deadlines)
			justified = a.Receipt != nil && s.NotAfter != 0 && a.Receipt.Time > s.NotAfter
		case client.CodeUnknownPayee:
			j.tried(promise.ClosedAccounts)
			justified = slices.ContainsFunc(payees(s), func(to charter.Address) bool { return b.accounts[to] == nil })
		case "payee_closed":
			j.tried(promise.ClosedAccounts)
			justified = slices.ContainsFunc(payees(s), func(to charter.Address) bool { return b.accounts[to].mayHave("closed", a.End) })
		case "account_frozen":
			justified = payer.mayHave("frozen", a.End)
		case client.CodeBadSignature, client.CodeMalformed, client.CodeBadAddress, "stream_halted", "overflow", "unknown_region":
			justified = false // No scenario gives cause for these.
		}
		if !justified {
			j.wrong(a.Call, append(also, promise.RefusalsFinal), "%s for %d was refused as %s with %+v, which was not so", j.describe(s), cost(s), a.Code, a.Receipt)
		}
	}
}

// mayHaveHeld reports whether the account can have had a balance that fits at some time in a span.
func (a *account) mayHaveHeld(span record.Span, fits func(charter.Amount) bool) bool {
	seq := sort.Search(len(a.lines), func(i int) bool { return a.lines[i].event.before >= span.Start })
	for ; seq <= len(a.lines) && (seq == 0 || a.lines[seq-1].event.after <= span.End); seq++ {
		if fits(a.balanceAt(seq)) {
			return true
		}
	}
	return false
}

// mayHave reports whether the account can have had a line of some kind by a time.
func (a *account) mayHave(kind string, by record.Time) bool {
	return a != nil && slices.ContainsFunc(a.lines, func(l *line) bool { return l.Kind == kind && l.event.after <= by })
}

func cost(s *sent) (total charter.Amount) {
	switch body := s.Body.(type) {
	case order.Pay:
		return body.Amount
	case order.Refund:
		return body.Amount
	case order.LoadPurse:
		return body.Amount
	case order.SendHome:
		return 1
	case order.Collect:
		return body.Rows[0].Amount
	case order.PayMany:
		for _, share := range body.Shares {
			total += share.Amount
		}
	}
	return total
}

func payees(s *sent) (all []charter.Address) {
	switch body := s.Body.(type) {
	case order.Pay:
		all = append(all, body.To)
	case order.PayMany:
		for _, share := range body.Shares {
			all = append(all, charter.Address{Region: s.Region, Account: share.To})
		}
	}
	return all
}
