package judge

import (
	"cmp"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// collectsIn returns the payees' orders under which anything was collected. Their own lines look like any payment's.
func (j *judge) collectsIn(b *books) map[orderKey]bool {
	keys := map[orderKey]bool{}
	for _, a := range b.Accounts {
		for _, l := range a.Lines {
			if l.Kind == client.KindCollected {
				payee, _ := j.charter.ParseAddress(l.Counterparty)
				keys[orderKey{payee, l.Order}] = true
			}
		}
	}
	return keys
}

// collected returns both ends of each row whose payer has one of some lines. The order leaves the choice of rows to the ledger.
func collected(payee charter.Address, collect order.Collect, lines []*line) (all []posting) {
	for _, row := range collect.Rows {
		payer := charter.Address{Region: payee.Region, Account: row.From}
		if slices.ContainsFunc(lines, func(l *line) bool { return l.account.Address == payer }) {
			all = append(all, posting{payer, client.KindCollected, -row.Amount, payee, collect.Memo()}, posting{payee, client.KindReceived, row.Amount, payer, collect.Memo()})
		}
	}
	return all
}

// A mandate is known by these.
type mandate struct {
	payer, payee charter.Address
	name         string
}

// A term is an acknowledged order that gave a mandate, or ended it.
type term struct {
	order.GiveMandate // zero for an end
	key               charter.Key
	at                charter.Time
}

// mandates holds each collection to what its payer had signed, and each answer to a collect to the books.
func (j *judge) mandates(b *books) {
	terms := j.termsIn(b)
	for _, a := range b.accounts {
		revoked, taken := map[string]bool{}, map[posting]bool{}
		var frozen bool
		for _, l := range a.lines {
			switch l.Kind {
			case "key_revoked":
				revoked[l.Memo] = true
			case "frozen", "thawed":
				frozen = l.Kind == "frozen"
			case client.KindCollected:
				once := posting{other: l.other, memo: l.Memo}
				j.demand(promise.Mandates, !taken[once], "line %d of %s is a second collection of %q", l.Seq, j.name(a.Address), l.Memo)
				taken[once] = true
				name := l.Memo[:max(0, strings.LastIndex(l.Memo, " "))]
				allowed := slices.ContainsFunc(inForce(terms[mandate{a.Address, l.other, name}], l.Time), func(t term) bool {
					return -l.Amount <= t.Cap && !revoked[t.key.String()] && l.Memo == name+" "+t.Every.At(l.Time).String()
				})
				j.demand(promise.Mandates, allowed && !frozen, "%s was frozen, or had no mandate that allows %+v", j.name(a.Address), l.Line)
			}
		}
	}
	for _, s := range j.orders {
		if collect, ok := s.Body.(order.Collect); ok && s.Region == b.Region {
			j.collectAnswers(b, s, collect)
		}
	}
}

// termsIn needs every such order to have been sent until it was decided.
func (j *judge) termsIn(b *books) map[mandate][]term {
	terms := map[mandate][]term{}
	for _, s := range j.orders {
		i := slices.IndexFunc(s.Attempts, func(a record.Attempt) bool { return a.Ledger == b.id && a.Answer == record.Applied })
		if i < 0 {
			continue
		}
		add := func(payee charter.AccountID, name string, given order.GiveMandate) {
			m := mandate{s.from(), charter.Address{Region: s.Region, Account: payee}, name}
			terms[m] = append(terms[m], term{given, s.Signers[0].Key, s.Attempts[i].Receipt.Time})
			slices.SortStableFunc(terms[m], func(a, b term) int { return cmp.Compare(a.at, b.at) })
		}
		switch body := s.Body.(type) {
		case order.GiveMandate:
			add(body.Payee, body.Name, body)
		case order.EndMandate:
			add(body.Payee, body.Name, order.GiveMandate{})
		}
	}
	return terms
}

// inForce returns the last of some terms before a time, and any of that very millisecond.
func inForce(terms []term, at charter.Time) (may []term) {
	for _, t := range terms {
		if t.at < at {
			may = may[:0]
		}
		if t.at <= at {
			may = append(may, t)
		}
	}
	return may
}

func (j *judge) collectAnswers(b *books, s *sent, collect order.Collect) {
	first := b.accounts[charter.Address{Region: s.Region, Account: collect.Rows[0].From}]
	for _, a := range s.Attempts {
		switch {
		case a.Ledger != b.id || a.Receipt == nil:
		case a.Answer == record.Applied && !a.InBatch:
			rows := len(b.linesOf(s)) / 2
			j.demand(promise.Mandates, int(a.Receipt.Collected) == rows, "%s took %d rows, and its receipt says %d", j.describe(s), rows, a.Receipt.Collected)
		case a.Code == client.CodeAlreadyCollected:
			was := slices.ContainsFunc(first.lines, func(l *line) bool {
				return l.Kind == client.KindCollected && l.Memo == collect.Memo() && l.Time <= a.Receipt.Time
			})
			j.demand(promise.Mandates, was, "%s was refused as %s, which its first row was not", j.describe(s), a.Code)
		}
	}
}
