package ledger

import (
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const (
	mandateTable     Table = 130 // payee, name, payer: a [Mandate]. So one file's rows lie together
	mandateListTable Table = 131 // payer: a [mandateList]
)

const (
	// MaxMandates is several times a household's rent, dues, water, power and school.
	MaxMandates = 32
	// KeptCollections is a year of months.
	KeptCollections = 12
)

// A Mandate is one that is live, or has ended and is not yet forgotten.
type Mandate struct {
	Payer, Payee charter.AccountID
	Name         string
	Cap          charter.Amount
	Every        order.Interval
	Given        charter.Time
	Ended        bool           // by an order, or with its key
	Total        charter.Amount // all that it has collected
	Taken        []Collection   // the latest, in the order of taking
	// Missed is the last row that the payer could not meet, unless one has been taken since. Why is Accepted if there is none.
	Missed Collection
	Why    Refusal

	giver     charter.Key
	forgotten charter.Time // a period that ends no later may have been collected
}

// A Collection is one period's.
type Collection struct {
	Period order.Period
	Amount charter.Amount
	Time   charter.Time
	Order  order.ID // the payee's
}

func (m *Mandate) code(c *coder) {
	number(c, &m.Payer, &m.Payee)
	c.text(&m.Name)
	number(c, &m.Cap, &m.Total)
	number(c, &m.Every)
	number(c, &m.Given, &m.forgotten)
	c.flag(&m.Ended)
	c.fixed(m.giver[:])
	list(c, &m.Taken, func(taken *Collection) { taken.code(c) })
	if c.more(m.Why != Accepted) {
		number(c, &m.Why)
		m.Missed.code(c)
	}
}

func (t *Collection) code(c *coder) {
	number(c, &t.Period.Every)
	number(c, &t.Period.Number)
	number(c, &t.Amount)
	number(c, &t.Time)
	c.fixed(t.Order[:])
}

// A mandateList names an account's mandates, oldest first.
type mandateList struct {
	names     []mandateName
	forgotten charter.Time // the end of the latest period that was collected by one which has made room
}

type mandateName struct {
	payee charter.AccountID
	name  string
}

func (given *mandateList) code(c *coder) {
	number(c, &given.forgotten)
	list(c, &given.names, func(n *mandateName) {
		number(c, &n.payee)
		c.text(&n.name)
	})
}

// mandatesKey ends a name with a zero, which no text has.
func mandatesKey(payee charter.AccountID, name string) []byte {
	return append(append(key(uint64(payee)), name...), 0)
}

func (m *Mandate) key() []byte { return appendKey(mandatesKey(m.Payee, m.Name), uint64(m.Payer)) }

func (l *Ledger) putMandate(m *Mandate) { l.put(mandateTable, m.key(), m) }

func (v View) mandateList(payer charter.AccountID) (given mandateList) {
	v.get(mandateListTable, key(uint64(payer)), &given)
	return given
}

// Mandate returns one that an account has given, even if it has ended and left her list.
func (v View) Mandate(payer, payee charter.AccountID, name string) (Mandate, bool) {
	m := Mandate{Payer: payer, Payee: payee, Name: name}
	if !v.get(mandateTable, m.key(), &m) {
		return Mandate{}, false
	}
	v.followKey(&m)
	return m, true
}

// followKey spares a revocation any work: the mandate is found to have ended whenever it is read. A revoked key never returns.
func (v View) followKey(m *Mandate) (payer Account) {
	payer, _ = v.Account(m.Payer)
	m.Ended = m.Ended || !payer.spends(m.giver)
	return payer
}

// Mandates returns those that an account has given, oldest first.
func (v View) Mandates(payer charter.AccountID) (all []Mandate) {
	for _, named := range v.mandateList(payer).names {
		m, _ := v.Mandate(payer, named.payee, named.name)
		all = append(all, m)
	}
	return all
}

// MandatesTo yields a payee's mandates of one name, each with its payer's name. They come by payer, from some payer on.
func (v View) MandatesTo(payee charter.AccountID, name string, from charter.AccountID) iter.Seq2[Mandate, string] {
	return func(yield func(Mandate, string) bool) {
		for m := range rows[Mandate](v, mandateTable, appendKey(mandatesKey(payee, name), uint64(from)), after(mandatesKey(payee, name))) {
			if payer := v.followKey(&m); !yield(m, payer.Name) {
				return
			}
		}
	}
}

// MandateNames returns the first so many names that a payee's mandates have.
func (v View) MandateNames(payee charter.AccountID, most int) (names []string) {
	all := key(uint64(payee))
	for from := all; len(names) < most; {
		m, found := first(rows[Mandate](v, mandateTable, from, after(all)))
		if !found {
			break
		}
		names, from = append(names, m.Name), after(mandatesKey(payee, m.Name))
	}
	return names
}

// MandateRows counts the rows of both tables, so that an audit can tell that none was added.
func (v View) MandateRows() (rows int) {
	for _, table := range []Table{mandateTable, mandateListTable} {
		for range v.Scan(table, nil, nil) {
			rows++
		}
	}
	return rows
}
