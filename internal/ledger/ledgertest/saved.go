package ledgertest

import (
	"encoding/gob"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// No ledger of today's can make books below the floor. So release 0.3 has played the beginning of each story that needs
// some, as far as the switch to level 3. Those beginnings are in internal/lab/released/testdata/generator/beginnings.

// savedFile belongs to the package under test.
const savedFile = "testdata/beginnings.gob.zst"

// A Beginning is a network at level 3 that was founded below it. Its regions' Member finds those who have accounts already.
type Beginning struct {
	*Network
	// Backups and Numbers are whatever else the story kept.
	Backups []*Books
	Numbers []int64
}

type savedBeginning struct {
	Founding         []byte
	Amendments       [][]byte
	Now              charter.Time
	Orders           uint64
	Caps             capMinutes
	Regions, Backups []savedBooks
	Numbers          []int64
}

type savedBooks struct {
	Rows   [][2]string
	Events []savedEvent
	Kept   [][]byte
	Closed int
}

type savedEvent struct {
	Posting ledger.Posting
	Order   []byte
	Receipt ledger.Receipt
}

var savedBeginnings = sync.OnceValue(func() (all map[string]savedBeginning) {
	file := must(os.Open(savedFile))
	defer file.Close()
	packed := must(zstd.NewReader(file))
	defer packed.Close()
	err := gob.NewDecoder(packed).Decode(&all)
	return must(all, err)
})

// SavedNames returns the names of the beginnings that have a prefix. There must be some.
func SavedNames(prefix string) []string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(savedBeginnings())), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	if len(names) == 0 {
		panic("ledgertest: no beginning is named " + prefix)
	}
	return names
}

// Saved returns a copy of a beginning.
func Saved(name string) Beginning {
	saved, found := savedBeginnings()[name]
	if !found {
		panic("ledgertest: no beginning is named " + name)
	}
	founding := must(charter.Read(saved.Founding))
	n := &Network{Network: chartertest.New("ledger", len(founding.Regions)), Founding: founding, Now: saved.Now, orders: saved.Orders, caps: saved.Caps, saved: true}
	n.Charter = founding
	for _, amendment := range saved.Amendments {
		n.Charter = must(n.Charter.Amend(amendment))
	}
	for i, books := range saved.Regions {
		region := n.Charter.Regions[i]
		for epoch := range region.Epoch {
			for node, keys := range n.Regions[region.ID].Nodes {
				keys.Checkpoint = append(keys.Checkpoint, n.Secret("rotated", region.ID, node, epoch))
			}
		}
		n.Ledgers = append(n.Ledgers, n.Open(region.ID, books.open()))
	}
	beginning := Beginning{Network: n, Numbers: saved.Numbers}
	for _, books := range saved.Backups {
		beginning.Backups = append(beginning.Backups, books.open())
	}
	return beginning
}

func (s savedBooks) open() *Books {
	b := &Books{Kept: slices.Clone(s.Kept), closed: s.Closed}
	for _, r := range s.Rows {
		b.rows = append(b.rows, row{r[0], r[1]})
	}
	for _, event := range s.Events {
		if event.Order != nil {
			b.PutReceipt(must(order.Parse(event.Order)), event.Receipt)
		} else {
			b.Post(&event.Posting)
		}
	}
	return b
}

// savedMember finds an account that a beginning has opened.
func (r *Region) savedMember(name string, secret *charter.Secret) (member Member, found bool) {
	if r.network.saved {
		for _, account := range r.View.EverHeldBy(secret.Key()) {
			if account.Name == name {
				return Member{r, account.ID, secret}, true
			}
		}
	}
	return member, false
}
