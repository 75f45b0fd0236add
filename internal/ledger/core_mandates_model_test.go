package ledger_test

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A mandateModel is what the specification makes of each account. Unlike the ledger, it forgets nothing.
type mandateModel map[charter.AccountID]*modelPayer

type modelPayer struct {
	keys           []*charter.Secret
	frozen, closed bool
	version        int
	mandates       []modelMandate
	ever           []modelCollection // under any mandate, even one that has made room
	// dropped is the latest end of a period that was collected by a mandate that has made room.
	dropped charter.Time
}

type modelMandate struct {
	payee charter.AccountID
	name  string
	cap   charter.Amount
	every order.Interval
	key   charter.Key
	ended bool
	taken []ledger.Collection
	// floor is what its payer had dropped when it was first given.
	floor charter.Time
	// unlisted is set if it has made room before its last period was over.
	unlisted bool
}

type modelCollection struct {
	payee  charter.AccountID
	name   string
	period order.Period
}

func (all mandateModel) clone() mandateModel {
	copied := mandateModel{}
	for account, payer := range all {
		p := *payer
		p.keys, p.mandates, p.ever = slices.Clone(p.keys), slices.Clone(p.mandates), slices.Clone(p.ever)
		for i := range p.mandates {
			p.mandates[i].taken = slices.Clone(p.mandates[i].taken)
		}
		copied[account] = &p
	}
	return copied
}

func (p *modelPayer) holds(key charter.Key) bool {
	return slices.ContainsFunc(p.keys, func(held *charter.Secret) bool { return held.Key() == key })
}

func (p *modelPayer) find(payee charter.AccountID, name string) *modelMandate {
	for i := 0; p != nil && i < len(p.mandates); i++ {
		if m := &p.mandates[i]; m.payee == payee && m.name == name {
			return m
		}
	}
	return nil
}

func (p *modelPayer) isLive(m *modelMandate) bool { return m != nil && !m.ended && p.holds(m.key) }

func (p *modelPayer) end(end order.EndMandate) ledger.Refusal {
	p.version++
	m := p.find(end.Payee, end.Name)
	if !p.isLive(m) {
		return ledger.NoMandate
	}
	m.ended = true
	return ledger.Accepted
}

func lastEndOf(taken []ledger.Collection) (last charter.Time) {
	for _, c := range taken {
		last = max(last, c.Period.End())
	}
	return last
}

func (p *modelPayer) listed() []modelMandate {
	return slices.DeleteFunc(slices.Clone(p.mandates), func(m modelMandate) bool { return m.unlisted })
}

func (s *mandateSearch) judgeGive(o delayedOrder, give order.GiveMandate) ledger.Refusal {
	p, payee := s.model[o.signed.Account], s.model[give.Payee]
	was := p.find(give.Payee, give.Name)
	isNew := was == nil
	needsRoom := isNew || was.unlisted
	switch {
	case !o.signed.Seen.IsZero() && o.version != p.version:
		return ledger.Superseded
	case p.frozen:
		return ledger.AccountFrozen
	case p.closed:
		return ledger.AccountClosed
	case payee == nil || payee == p:
		return ledger.UnknownPayee
	case payee.closed:
		return ledger.PayeeClosed
	case needsRoom && len(p.listed()) == ledger.MaxMandates && !slices.ContainsFunc(p.listed(), func(m modelMandate) bool { return !p.isLive(&m) }):
		return ledger.TooManyMandates
	}
	if needsRoom {
		s.followRoom(o.signed.Account)
	}
	if isNew {
		p.mandates = append(p.mandates, modelMandate{payee: give.Payee, name: give.Name, floor: p.dropped})
	}
	m := p.find(give.Payee, give.Name)
	m.cap, m.every, m.key, m.ended = give.Cap, give.Every, o.signed.Signers[0].Key, false
	m.unlisted = false
	p.version++
	return ledger.Accepted
}

// followRoom lets the ledger choose which mandates make room, among those that may.
func (s *mandateSearch) followRoom(payer charter.AccountID) {
	p, kept := s.model[payer], s.real.View.Mandates(payer)
	var remembered []modelMandate
	for _, m := range p.mandates {
		switch {
		case m.unlisted || slices.ContainsFunc(kept, func(k ledger.Mandate) bool { return k.Payee == m.payee && k.Name == m.name }):
		case p.isLive(&m):
			s.fail("%+v may not make room", m)
		case lastEndOf(m.taken) > s.now():
			m.unlisted = true
		default:
			s.met["made room"], p.dropped = true, max(p.dropped, lastEndOf(m.taken))
			continue
		}
		remembered = append(remembered, m)
	}
	p.mandates = remembered
}

func (s *mandateSearch) judgeCollect(signed *order.Signed, collect order.Collect, receipt ledger.Receipt, linesBefore int) (first ledger.Refusal) {
	switch payee := s.model[signed.Account]; {
	case payee.frozen:
		return ledger.AccountFrozen
	case payee.closed:
		return ledger.PayeeClosed
	case collect.Period != collect.Period.Every.At(s.now()):
		return ledger.WrongPeriod
	}
	var taken []order.Charge
	for i, row := range collect.Rows {
		answer := s.judgeRow(signed, collect, row)
		s.met["row "+answer.Code()] = true
		if s.tell("  row %d should be %s", i, answer.Code()); answer == ledger.Accepted {
			taken = append(taken, row)
		} else if i == 0 {
			first = answer
		}
	}
	if receipt.Number != uint64(len(taken)) {
		s.fail("the receipt counts %d rows, and %d were due", receipt.Number, len(taken))
	}
	if events := len(s.real.Books.Events) - linesBefore; events != 2*len(taken)+1 {
		s.fail("the history has %d more entries, for a receipt and %d rows", events, len(taken))
	}
	for _, row := range taken {
		lines := s.real.Books.Postings(row.From)
		if last := lines[len(lines)-1]; last.Kind != ledger.Collected || last.Amount != -row.Amount || last.Order != signed.ID || last.Counterparty.Account != signed.Account {
			s.fail("the payer's line is %+v", last)
		}
	}
	if len(taken) > 0 {
		return ledger.Accepted
	}
	return first
}

func (s *mandateSearch) judgeRow(signed *order.Signed, collect order.Collect, row order.Charge) ledger.Refusal {
	p := s.model[row.From]
	m, this := p.find(signed.Account, collect.Name), modelCollection{signed.Account, collect.Name, collect.Period}
	switch {
	case m != nil && m.hasCollected(collect.Period):
		return ledger.AlreadyCollected
	case p == nil || !p.isLive(m):
		return ledger.NoMandate
	case m.every != collect.Period.Every:
		return ledger.WrongPeriod
	case row.Amount > m.cap:
		return ledger.OverMandate
	case p.closed:
		return ledger.AccountClosed
	case p.frozen:
		return ledger.AccountFrozen
	}
	to := charter.Address{Region: s.twin.ID, Account: signed.Account}
	if refusal := s.twin.Order(row.From, order.Pay{To: to, Amount: row.Amount}, p.keys[0]).Refusal; refusal != ledger.Accepted {
		return refusal
	}
	if slices.Contains(p.ever, this) {
		s.fail("the specification lets %+v be collected twice", this)
	}
	p.ever = append(p.ever, this)
	m.taken = append(m.taken, ledger.Collection{Period: collect.Period, Amount: row.Amount, Time: s.now(), Order: signed.ID})
	return ledger.Accepted
}

func (m *modelMandate) forgotten() int { return max(0, len(m.taken)-ledger.KeptCollections) }

func (m *modelMandate) hasCollected(period order.Period) bool {
	return period.End() <= max(m.floor, lastEndOf(m.taken[:m.forgotten()])) ||
		slices.ContainsFunc(m.taken, func(c ledger.Collection) bool { return c.Period == period })
}

// compare holds each balance to the twin's, and what a member is shown to the model.
func (s *mandateSearch) compare() {
	for account, p := range s.model {
		if got, want := s.real.Balance(account), s.twin.Balance(account); got != want {
			s.fail("account %d has %d, and should have %d", account, got, want)
		}
		shown := s.real.View.Mandates(account)
		if len(shown) != len(p.listed()) {
			s.fail("account %d is shown %d mandates, and has %d", account, len(shown), len(p.listed()))
		}
		for _, got := range shown {
			if m := p.find(got.Payee, got.Name); m == nil || got.Payer != account || got.Ended == p.isLive(m) || !m.isShownAs(got) {
				s.fail("account %d is shown %+v, and has %+v", account, got, m)
			}
		}
	}
}

func (m *modelMandate) isShownAs(shown ledger.Mandate) bool {
	var total charter.Amount
	for _, c := range m.taken {
		total += c.Amount
	}
	return shown.Cap == m.cap && shown.Every == m.every && shown.Total == total && slices.Equal(shown.Taken, m.taken[m.forgotten():])
}
