package store

import (
	"encoding/binary"
	"flag"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

var keyed = flag.Bool("keyed", false, "benchmark the rival layout of history: a key for each posting")

// keyedBooks keep each posting under (account, seq). They stop short of
// recovery, which would only add to their cost.
type keyedBooks struct{ *books }

func useKeys(s *Store) {
	s.books.ledger = check(ledger.Open(keyedBooks{s.books}, network.Charter, home, nil))
}

func postingKey(account charter.AccountID, seq uint64) []byte {
	key := binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), 'H'), uint32(account))
	return binary.BigEndian.AppendUint64(key, seq)
}

func (k keyedBooks) Post(p *ledger.Posting) {
	chain := k.growTo(p.Account)
	chain.count, chain.balance = chain.count+1, p.Balance
	row := (&cause{p.Time, p.Order, p.Memo}).append(k.scratch[:0])
	row = binary.AppendVarint(append(row, byte(p.Kind)), int64(p.Amount))
	row = binary.AppendUvarint(row, uint64(p.Balance))
	k.scratch = binary.AppendUvarint(appendAddress(row, p.Counterparty), p.Index)
	k.insert(postingKey(p.Account, chain.count), k.scratch)
}

func (k keyedBooks) Posting(account charter.AccountID, seq uint64) (ledger.Posting, bool) {
	if row := k.rows.get(postingKey(account, seq), nil); row != nil {
		return readKeyed(postingKey(account, seq), row), true
	}
	return ledger.Posting{}, false
}

func readKeyed(key, row []byte) ledger.Posting {
	r := wire.NewReader(row)
	c := readCause(r, r.Byte())
	return ledger.Posting{
		Account: charter.AccountID(binary.BigEndian.Uint32(key[1:])), Seq: binary.BigEndian.Uint64(key[5:]),
		Time: c.time, Order: c.order, Memo: c.memo, Kind: ledger.PostingKind(r.Byte()),
		Amount: charter.Amount(r.Varint()), Balance: charter.Amount(r.Uvarint()), Counterparty: readAddress(r), Index: r.Uvarint(),
	}
}

func keyedAfter(v *View, account charter.AccountID, seq uint64, limit int) (page []ledger.Posting) {
	for key, row := range scan(v.frozen, postingKey(account, seq+1), postingKey(account, math.MaxUint64)) {
		if page = append(page, readKeyed(key, row)); len(page) == limit {
			break
		}
	}
	return page
}

func keyedNewest(v *View, account charter.AccountID, limit int) (page []ledger.Posting) {
	cursor := check(v.frozen.newIter(&pebble.IterOptions{LowerBound: postingKey(account, 1), UpperBound: postingKey(account, math.MaxUint64)}))
	defer cursor.Close()
	for cursor.Last(); cursor.Valid() && len(page) < limit; cursor.Prev() {
		page = append(page, readKeyed(cursor.Key(), cursor.Value()))
	}
	return page
}

func TestKeyedLayoutKeepsTheSameHistory(t *testing.T) {
	st, s := newStory(t, 1, 30, 500), open(t, vfs.NewMem())
	useKeys(s)
	st.mustPlay(t, s, 500)
	view(t, s, func(v *View) {
		for account := range charter.AccountID(31) {
			backwards := keyedNewest(v, account, math.MaxInt)
			slices.Reverse(backwards)
			if want := st.history(account); !slices.Equal(keyedAfter(v, account, 0, -1), want) || !slices.Equal(backwards, want) {
				t.Errorf("the history of account %d differs", account)
			}
		}
	})
}
