// Package ledgertest runs real ledgers on books in memory, and plays the nodes
// and couriers between them. It panics on misuse.
package ledgertest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Books are [ledger.Books] in memory. The zero value is empty.
type Books struct {
	Events []ledger.Event // in commit order
	Kept   [][]byte       // the archive

	rows     []row // sorted
	receipts map[orderName]int
	history  map[charter.AccountID][]int
	scans    int
	closed   int // so many events lie in closed volumes

	keptAfter []int // how many events came before each slice of the archive
}

type row struct{ key, value string }

type orderName struct {
	account charter.AccountID
	id      order.ID
}

func rowKey(t ledger.Table, key []byte) string { return string([]byte{byte(t)}) + string(key) }

func (b *Books) seek(key string) (at int, found bool) {
	return slices.BinarySearchFunc(b.rows, key, func(r row, key string) int { return strings.Compare(r.key, key) })
}

func (b *Books) Get(t ledger.Table, key []byte) []byte {
	if at, found := b.seek(rowKey(t, key)); found {
		return []byte(b.rows[at].value)
	}
	return nil
}

// Scan spoils what it has yielded, as a store's iterator may.
func (b *Books) Scan(t ledger.Table, from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		b.scans++
		defer func() { b.scans-- }()
		end := rowKey(t, to)
		if to == nil {
			end = rowKey(t+1, nil)
		}
		for at, _ := b.seek(rowKey(t, from)); at < len(b.rows) && b.rows[at].key < end; at++ {
			key, value := []byte(b.rows[at].key[1:]), []byte(b.rows[at].value)
			more := yield(key, value)
			clear(key)
			clear(value)
			if !more {
				return
			}
		}
	}
}

func (b *Books) mustNotBeScanning() {
	if b.scans > 0 {
		panic("ledgertest: a write during a scan")
	}
}

func (b *Books) Put(t ledger.Table, key, value []byte) {
	b.mustNotBeScanning()
	if at, found := b.seek(rowKey(t, key)); found {
		b.rows[at].value = string(value)
	} else {
		b.rows = slices.Insert(b.rows, at, row{rowKey(t, key), string(value)})
	}
}

func (b *Books) Delete(t ledger.Table, key []byte) {
	b.mustNotBeScanning()
	if at, found := b.seek(rowKey(t, key)); found {
		b.rows = slices.Delete(b.rows, at, at+1)
	}
}

func (b *Books) Replace(t ledger.Table, key, old, value []byte) {
	if at, found := b.seek(rowKey(t, key)); found != (old != nil) || found && b.rows[at].value != string(old) {
		panic("ledgertest: a row is not what it was known to be")
	}
	if value == nil {
		b.Delete(t, key)
		return
	}
	b.Put(t, key, value)
}

func (b *Books) Receipt(account charter.AccountID, id order.ID) (ledger.Receipt, *order.Signed, bool) {
	at, found := b.receipts[orderName{account, id}]
	if !found {
		return ledger.Receipt{}, nil, false
	}
	return b.Events[at].Receipt, b.Events[at].Order, true
}

func (b *Books) ReceiptUpTo(account charter.AccountID, id order.ID, bytes int) (ledger.Receipt, *order.Signed, bool) {
	receipt, signed, found := b.Receipt(account, id)
	if found && len(order.AppendBody(nil, signed.Body)) > bytes {
		signed = nil
	}
	return receipt, signed, found
}

func (b *Books) Decisions(account charter.AccountID, id order.ID, _ int) (decisions []ledger.Decision) {
	if _, found := b.receipts[orderName{account, id}]; !found {
		return nil
	}
	for _, event := range b.Events {
		if signed := event.Order; signed != nil && signed.Account == account && signed.ID == id {
			decisions = append(decisions, ledger.Decision{Receipt: event.Receipt, Signers: signed.Keys(), Order: signed})
		}
	}
	return decisions
}

func (b *Books) Used(account charter.AccountID, id order.ID) bool {
	_, used := b.receipts[orderName{account, id}]
	return used
}

func (b *Books) PutReceipt(signed *order.Signed, r ledger.Receipt) {
	if b.receipts == nil {
		b.receipts = map[orderName]int{}
	}
	b.receipts[orderName{signed.Account, signed.ID}] = len(b.Events)
	b.Events = append(b.Events, ledger.Event{Order: signed, Receipt: r})
}

func (b *Books) Posting(account charter.AccountID, seq uint64) (ledger.Posting, bool) {
	if seq == 0 || seq > uint64(len(b.history[account])) {
		return ledger.Posting{}, false
	}
	return b.Events[b.history[account][seq-1]].Posting, true
}

func (b *Books) Post(p *ledger.Posting) {
	b.mustNotBeScanning()
	if b.history == nil {
		b.history = map[charter.AccountID][]int{}
	}
	b.history[p.Account] = append(b.history[p.Account], len(b.Events))
	b.Events = append(b.Events, ledger.Event{Posting: *p})
	b.Events[len(b.Events)-1].Posting.Seq = uint64(len(b.history[p.Account]))
}

// PostImports implements ledger.Books.
func (b *Books) PostImports(imports *ledger.Imports) {
	for _, p := range imports.Postings() {
		b.Post(p)
	}
}

func (b *Books) Archived(number uint64) []byte { return b.Kept[number] }

// Posted implements ledger.Books.
func (b *Books) Posted(account charter.AccountID) uint64 { return uint64(len(b.history[account])) }

// ExpectPostings implements ledger.Books.
func (b *Books) ExpectPostings([]uint32) {}

func (b *Books) Archive(number uint64, raw []byte) {
	if number != uint64(len(b.Kept)) {
		panic("ledgertest: the archive's numbers skip")
	}
	b.Kept = append(b.Kept, slices.Clone(raw))
	b.keptAfter = append(b.keptAfter, len(b.Events))
}

// shelf is a table that no ledger names.
const shelf ledger.Table = 254

// Shelve implements ledger.Books.
func (b *Books) Shelve(key, value []byte) { b.Put(shelf, key, value) }

// Shelved implements ledger.Books.
func (b *Books) Shelved(key []byte) []byte { return b.Get(shelf, key) }

// IsArchived implements ledger.Books.
func (b *Books) IsArchived(number uint64, raw []byte) bool {
	return number < uint64(len(b.Kept)) && slices.Equal(b.Kept[number], raw)
}

// RecentPosting implements ledger.Books.
func (b *Books) RecentPosting(account charter.AccountID, seq uint64) (p ledger.Posting, found, closed bool) {
	p, found = b.Posting(account, seq)
	if found && b.history[account][seq-1] < b.closed {
		return ledger.Posting{}, false, true
	}
	return p, found, false
}

// CloseVolume implements ledger.Books.
func (b *Books) CloseVolume() { b.closed = len(b.Events) }

// History yields every posting and receipt, in the order they were written.
func (b *Books) History() iter.Seq[ledger.Event] { return slices.Values(b.Events) }

// Postings returns an account's history, oldest first.
func (b *Books) Postings(account charter.AccountID) (postings []ledger.Posting) {
	for _, at := range b.history[account] {
		postings = append(postings, b.Events[at].Posting)
	}
	return postings
}

// Balance returns the balance after an account's last posting.
func (b *Books) Balance(account charter.AccountID) charter.Amount {
	last, _ := b.Posting(account, uint64(len(b.history[account])))
	return last.Balance
}

// Balances recovers the balances from history, as a store does.
func (b *Books) Balances() (balances []charter.Amount) {
	for account := range b.history {
		slot, _ := ledger.View{Reader: b}.Slot(account)
		balances = append(balances, make([]charter.Amount, max(0, slot+1-len(balances)))...)
		balances[slot] = b.Balance(account)
	}
	return balances
}

// Clone returns books that can go their own way: a backup.
func (b *Books) Clone() *Books {
	clone := &Books{
		Events: slices.Clone(b.Events), Kept: slices.Clone(b.Kept),
		rows: slices.Clone(b.rows), receipts: maps.Clone(b.receipts), history: maps.Clone(b.history),
		closed: b.closed, keptAfter: slices.Clone(b.keptAfter),
	}
	for account, lines := range clone.history {
		clone.history[account] = slices.Clip(lines)
	}
	return clone
}

// Digest is equal for books with the same contents.
func (b *Books) Digest() [32]byte {
	var all []byte
	add := func(part string) { all = append(binary.AppendUvarint(all, uint64(len(part))), part...) }
	for _, r := range b.rows {
		add(r.key)
		add(r.value)
	}
	for _, event := range b.Events {
		if add(fmt.Sprint(event.Posting, event.Receipt)); event.Order != nil {
			add(string(event.Order.Content()))
		}
	}
	for _, raw := range b.Kept {
		add(string(raw))
	}
	return sha256.Sum256(all)
}
