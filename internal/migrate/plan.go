package migrate

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/migrate/opening"
)

// A Plan is a network as it will begin again.
type Plan struct {
	// Charter is the old one in force, as a founding charter of the newest level. It lacks what only the trustees can choose.
	Charter *charter.Charter
	Regions []*Region // in the charter's order
}

// A Region is one region's part of a Plan.
type Region struct {
	Name string
	// Books are those of its node whose log ends latest. Only that node's history file fits the opening.
	Books *opening.Books
	opening.Opening
	// Document is the opening, as the charter names it.
	Document []byte

	slots map[charter.AccountID]int
}

// Prepare takes the books of at least three nodes of every region. It changes those that it uses.
func Prepare(all []*opening.Books) (*Plan, error) {
	if len(all) == 0 {
		return nil, errors.New("there are no books")
	}
	newest := slices.MaxFunc(all, func(a, b *opening.Books) int { return cmp.Compare(a.Amendments, b.Amendments) })
	p := &Plan{Charter: new(charter.Charter)}
	if err := json.Unmarshal(newest.Charter, p.Charter); err != nil {
		return nil, fmt.Errorf("the charter in the books: %w", err)
	}
	for _, books := range all {
		if books.Network != p.Charter.Network || p.Charter.Region(books.Region) == nil {
			return nil, fmt.Errorf("some books are of region %d of network %s, which is not in the charter of %s", books.Region, books.Network, p.Charter.Network)
		}
	}
	var problems []error
	for i := range p.Charter.Regions {
		region, err := latest(&p.Charter.Regions[i], all)
		p.Regions, problems = append(p.Regions, region), append(problems, err)
	}
	if err := errors.Join(problems...); err != nil {
		return nil, err
	}
	if err := errors.Join(p.eachPair(p.checkStreams), p.checkCharters()); err != nil {
		return nil, err
	}
	if err := p.eachPair(p.settleExports); err != nil {
		return nil, err
	}
	if err := p.checkSupply(); err != nil {
		return nil, err
	}
	p.carryPurses()
	p.carryTreasuryAllowances()
	for _, hash := range newest.Former {
		p.Charter.Former = append(p.Charter.Former, charter.Hash(hash))
	}
	p.refound()
	return p, nil
}

// latest picks among a region's books as Raft picks a leader, so those it picks hold every payment that was acknowledged.
func latest(entry *charter.Region, all []*opening.Books) (*Region, error) {
	var own []*opening.Books
	nodes := map[charter.NodeID]bool{}
	for _, books := range all {
		if books.Region == entry.ID && entry.Node(books.Node) != nil {
			own, nodes[books.Node] = append(own, books), true
		}
	}
	if len(nodes) < charter.Majority {
		return nil, fmt.Errorf("%s has the books of %d of its nodes, and needs %d: the others could go on paying, or hold later payments", entry.Name, len(nodes), charter.Majority)
	}
	books := slices.MaxFunc(own, func(a, b *opening.Books) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index), cmp.Compare(b.Node, a.Node),
			cmp.Compare(a.History.File.String(), b.History.File.String()))
	})
	if books.Fenced {
		return nil, fmt.Errorf("%s was restored from a backup and is still fenced: reconcile it under its own release", entry.Name)
	}
	r := &Region{Name: entry.Name, Books: books, Opening: opening.Opening{State: books.State}, slots: map[charter.AccountID]int{}}
	for slot, account := range r.Accounts {
		r.slots[account.ID] = slot
	}
	return r, nil
}

// account returns one of the region's, or nil.
func (r *Region) account(id charter.AccountID) *opening.Account {
	if slot, found := r.slots[id]; found {
		return &r.Accounts[slot]
	}
	return nil
}

// tradeWith is empty for a peer that the region had yet to hear of.
func (r *Region) tradeWith(peer *Region) *opening.Trade {
	if at := slices.IndexFunc(r.Books.Trade, func(t opening.Trade) bool { return t.Peer == peer.Region }); at >= 0 {
		return &r.Books.Trade[at]
	}
	return &opening.Trade{Peer: peer.Region}
}

func (p *Plan) region(id charter.RegionID) *Region {
	return p.Regions[slices.IndexFunc(p.Regions, func(r *Region) bool { return r.Region == id })]
}

// eachPair gathers every problem, since each round of them costs a trip between islands.
func (p *Plan) eachPair(do func(source, destination *Region) error) error {
	var problems []error
	for _, source := range p.Regions {
		for _, destination := range p.Regions {
			if source != destination {
				problems = append(problems, do(source, destination))
			}
		}
	}
	return errors.Join(problems...)
}

// checkCharters refuses a fork. A region may lack later amendments.
func (p *Plan) checkCharters() error {
	byNumber := map[uint64]*Region{}
	for _, r := range p.Regions {
		if other := byNumber[r.Books.Amendments]; other != nil && !slices.Equal(other.Books.Charter, r.Books.Charter) {
			return fmt.Errorf("%s and %s hold different charters after %d amendments: mend that under their own release", other.Name, r.Name, r.Books.Amendments)
		}
		byNumber[r.Books.Amendments] = r
	}
	return nil
}

func (p *Plan) checkSupply() error {
	var difference charter.Amount
	for _, r := range p.Regions {
		difference += r.Issued - r.Loss - r.Holdings()
	}
	if difference != 0 {
		return fmt.Errorf("the books differ from the supply issued by %s: reconcile that under their own release", p.Charter.Currency.Format(difference))
	}
	return nil
}

// Holdings returns the balances with which the region begins, and the exports that it sends again.
func (r *Region) Holdings() (sum charter.Amount) {
	for _, account := range r.Accounts {
		sum += account.Balance
	}
	for _, e := range slices.Concat(r.Closed, r.Resent) {
		if e.Settled == 0 || e.Verdict.Refused() {
			sum += e.Amount
		}
	}
	return sum
}

// refound raises every generation, so that no new export or account has an old one's number.
func (p *Plan) refound() {
	p.Charter.Level = charter.NewestLevel
	p.Charter.Openings = map[charter.RegionID]charter.Hash{}
	for i, r := range p.Regions {
		p.Charter.Regions[i].Generation++
		r.Document = r.Bytes()
		p.Charter.Openings[r.Region] = sha256.Sum256(r.Document)
	}
}
