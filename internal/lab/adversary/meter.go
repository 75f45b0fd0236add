package adversary

import (
	"iter"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// What an entry may read and write, in bytes. The aim is to catch work that grows with
// what came before, so the limits are generous; the store's own tests hold tighter ones.
const (
	workPerEntry = 64 << 10
	workPerByte  = 64 // of the entry's size
	// bytesPerItem is added to a slice's size for each record, or export that it
	// settles, since those pack tightly.
	bytesPerItem = 64
	// workPerRow is added for each row or line, so that many tiny ones are not cheap.
	workPerRow = 64
	// archivePerEntry lets any entry open a few full slices, to compare them with its own.
	archivePerEntry = 2 << 20
)

// A meter counts what one entry at a time does to the books. It ends the story as soon
// as that is too much, since the entry might never finish.
type meter struct {
	*ledgertest.Books
	entry                   string // empty between entries
	size                    int
	read, written, reopened int
}

func (m *meter) begin(entry string, size int) { *m = meter{Books: m.Books, entry: entry, size: size} }

func (m *meter) end() (written int) {
	m.entry = ""
	return m.written
}

func (m *meter) count(total *int, bytes int) {
	*total += workPerRow + bytes
	evidence := min(m.reopened, m.written, certificate.MaxSliceBytes) // A halt keeps a copy of the slice that was contradicted.
	work := m.read + m.written - evidence + max(0, m.reopened-archivePerEntry)
	if m.entry != "" && work > workPerEntry+workPerByte*m.size {
		fail("%s, of size %d, has read %d bytes, reopened %d of the archive and written %d", m.entry, m.size, m.read, m.reopened, m.written)
	}
}

func (m *meter) Get(t ledger.Table, key []byte) []byte {
	value := m.Books.Get(t, key)
	m.count(&m.read, len(value))
	return value
}

func (m *meter) Scan(t ledger.Table, from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range m.Books.Scan(t, from, to) {
			m.count(&m.read, len(value))
			if !yield(key, value) {
				return
			}
		}
	}
}

func (m *meter) ReceiptUpTo(account charter.AccountID, id order.ID, bytes int) (ledger.Receipt, *order.Signed, bool) {
	receipt, original, known := m.Books.ReceiptUpTo(account, id, bytes)
	if original != nil {
		m.count(&m.read, original.Size())
	}
	return receipt, original, known
}

func (m *meter) Archived(number uint64) []byte {
	raw := m.Books.Archived(number)
	m.count(&m.reopened, len(raw))
	return raw
}

func (m *meter) Put(t ledger.Table, key, value []byte) {
	m.count(&m.written, len(value))
	m.Books.Put(t, key, value)
}

func (m *meter) Replace(t ledger.Table, key, old, value []byte) {
	m.count(&m.written, len(value))
	m.Books.Replace(t, key, old, value)
}

func (m *meter) Delete(t ledger.Table, key []byte) {
	m.count(&m.written, 0)
	m.Books.Delete(t, key)
}

func (m *meter) Post(line *ledger.Posting) {
	m.count(&m.written, len(line.Memo))
	m.Books.Post(line)
}

func (m *meter) PostImports(imports *ledger.Imports) {
	for _, line := range imports.Postings() {
		m.Post(line)
	}
}

func (m *meter) PutReceipt(signed *order.Signed, receipt ledger.Receipt) {
	m.count(&m.written, signed.Size())
	m.Books.PutReceipt(signed, receipt)
}

func (m *meter) Archive(number uint64, raw []byte) {
	m.count(&m.written, len(raw))
	m.Books.Archive(number, raw)
}
