package payroll

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A file is paid in parts: up to 1,024 local rows together, and each row for another region alone. A part's id follows
// from the file, whatever its order of rows and whoever runs it. So an order that is in doubt and the one that is sent
// in its place have one id, and the ledger carries out only one. An id is
//
//	mark  7 bytes: a payroll's, or a draft's
//	run   5 bytes, of a hash of the rows
//	part  3 bytes
//	try   1 byte, which is raised once the last has been decided
const (
	partAt = order.DraftBytes + 5
	tryAt  = partAt + 3
)

// A Part is one order.
type Part struct {
	ID   order.ID
	Body order.Body
	Rows []int // their places in [Payroll.Rows]
}

// DraftID is the id under which the part is proposed.
func (p Part) DraftID() order.ID { return p.ID.AsDraft(p.Body.Kind()) }

// runOf returns what the ids of one file's parts have in common.
func runOf(id order.ID) order.ID {
	if id.IsPayroll() {
		id = id.AsPayroll()
		clear(id[partAt:])
	}
	return id
}

func (p *Payroll) sorted() []payment {
	return slices.SortedFunc(maps.Keys(p.rowOf), func(a, b payment) int {
		return cmp.Or(cmp.Compare(a.to.Region, b.to.Region), cmp.Compare(a.to.Account, b.to.Account), cmp.Compare(a.amount, b.amount), strings.Compare(a.memo, b.memo))
	})
}

// Divide returns the parts of the whole file, with no ids. It does not matter which rows have been paid.
func (p *Payroll) Divide(here charter.RegionID) []Part { return p.divide(here, true) }

func (p *Payroll) divide(here charter.RegionID, inFileOrder bool) (parts []Part) {
	var local, abroad []int
	for _, row := range p.sorted() {
		if row.to.Region == here {
			local = append(local, p.rowOf[row])
		} else {
			abroad = append(abroad, p.rowOf[row])
		}
	}
	for rows := range slices.Chunk(local, order.MaxList) {
		if inFileOrder {
			slices.Sort(rows)
		}
		parts = append(parts, p.partOf(rows, here))
	}
	for rows := range slices.Chunk(abroad, 1) {
		parts = append(parts, p.partOf(rows, here))
	}
	return parts
}

func (p *Payroll) partOf(rows []int, here charter.RegionID) Part {
	if first := p.Rows[rows[0]]; first.to.Region != here {
		return Part{Body: order.Pay{To: first.to, Amount: first.Amount, Memo: first.Memo}, Rows: rows}
	}
	var body order.PayMany
	for _, at := range rows {
		body.Shares = append(body.Shares, order.Share{To: p.Rows[at].to.Account, Amount: p.Rows[at].Amount, Memo: p.Rows[at].Memo})
	}
	return Part{Body: body, Rows: rows}
}

// firstID is salted since payees see the id, and could otherwise test guesses at each other's pay.
// The account's first line serves, as all its readers know it, and only they and its first payer.
// Every release must arrive at the same id, or it could pay beside another's order that is in doubt.
func (p *Payroll) firstID(ctx context.Context, books Books, secret []byte) (id order.ID, err error) {
	first, err := books.History(ctx, client.HistoryQuery{Limit: 1})
	hash := sha256.New()
	fmt.Fprintf(hash, "islandline payroll id v2\n%x\n", secret)
	for _, line := range first.Lines {
		fmt.Fprintln(hash, line.Time, line.Order, line.Amount)
	}
	for _, row := range p.sorted() {
		fmt.Fprintln(hash, row.to.Region, row.to.Account, row.amount, row.memo)
	}
	copy(id[order.DraftBytes:partAt], hash.Sum(nil))
	return id.AsPayroll(), err
}

// name gives each part the first of its ids that has not been decided.
func (p *Payroll) name(ctx context.Context, books Books, from Payer, parts []Part) error {
	id, err := p.firstID(ctx, books, from.Secret)
	p.run = runOf(id)
	var open []*Part
	for i := range parts {
		binary.BigEndian.PutUint32(id[partAt:], uint32(i)<<8)
		parts[i].ID = id
		open = append(open, &parts[i])
	}
	for try := 0; err == nil && len(open) > 0; try++ {
		if try > math.MaxUint8 {
			return errors.New("this file has been tried too often: give it another period")
		}
		for _, part := range open {
			part.ID[tryAt] = byte(try)
		}
		open, err = decided(ctx, books, open, from.Address.Account == charter.Treasury)
	}
	return err
}

func decided(ctx context.Context, books Books, parts []*Part, mayBeProposed bool) (taken []*Part, err error) {
	var ids []order.ID
	for _, part := range parts {
		if ids = append(ids, part.ID); mayBeProposed {
			ids = append(ids, part.DraftID())
		}
	}
	used, err := books.Used(ctx, ids)
	if err != nil {
		return nil, err
	}
	each := len(ids) / len(parts)
	for i, part := range parts {
		if slices.Contains(used[i*each:][:each], true) {
			taken = append(taken, part)
		}
	}
	return taken, nil
}
