package migrate_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/migrate"
	"kestrelsound.coop/islandline/internal/migrate/opening"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// history is region 1's: its treasury was issued 100 and sent 30 abroad, with an order that no release can read.
var history = []opening.Record{
	&opening.Line{Seq: 1, Time: 5, Kind: uint8(ledger.Issued), Amount: 100, Balance: 100},
	&opening.Order{Time: 5, Balance: 100, Signed: "of another form"},
	&opening.Line{Seq: 2, Time: 6, Kind: uint8(ledger.Exported), Amount: -30, Balance: 70, Counterparty: charter.Address{Region: 2}, Memo: "wool"},
}

// someBooks returns those of nodes 1 to 3 of region 1, and then of region 2, which has not heard of the export.
func someBooks(t *testing.T) (all []*opening.Books) {
	network := chartertest.New("migrated", 2)
	var events []byte
	for _, record := range history {
		events = opening.Append(events, record)
	}
	for _, region := range network.Charter.Regions {
		for _, node := range region.Nodes[:3] {
			books := &opening.Books{Charter: must(json.Marshal(network.Charter))(t), Term: 2, Index: 9, Trade: []opening.Trade{{Peer: 3 - region.ID}}}
			books.State = opening.State{Network: network.Charter.Network, Region: region.ID, Node: node.ID, Time: 6, Accounts: []opening.Account{{Name: "Treasury"}}}
			if region.ID == 1 {
				books.Issued, books.Accounts[0].Balance = 100, 70
				books.History = opening.History{Events: uint64(len(history)), Hash: sha256.Sum256(events)}
				books.Trade[0].Pending = []opening.Export{{Destination: 2, Amount: 30, Made: 6, Memo: "wool"}}
			}
			all = append(all, books)
		}
	}
	return all
}

func TestTheLogThatEndsInTheLatestTermIsUsed(t *testing.T) {
	all := someBooks(t)
	all[0].Index, all[2].Term = 50, 3
	if got := must(migrate.Prepare(all))(t).Regions[0].Node; got != all[2].Node {
		t.Errorf("the books of node %d were used", got)
	}
}

func TestBooksThatCannotGoOnTogetherAreRefused(t *testing.T) {
	for saying, spoil := range map[string]func(here, there *opening.Books){
		"books of 2 of its nodes": func(here, _ *opening.Books) { here.Node++ },
		"not in the charter":      func(_, there *opening.Books) { there.Network[0]++ },
		"still fenced":            func(here, _ *opening.Books) { here.Fenced = true },
		"halted":                  func(here, _ *opening.Books) { here.Trade[0].Halted = true },
		"has not heard":           func(_, there *opening.Books) { there.Trade[0].Generation++ },
		"different charters":      func(_, there *opening.Books) { there.Charter = append(there.Charter, ' ') },
		"differ from the supply":  func(here, _ *opening.Books) { here.Accounts[0].Balance++ },
		"the books disagree": func(_, there *opening.Books) {
			there.Trade[0].Received = []certificate.Interval{{End: 1}}
			there.Trade[0].Imported.Add(0, 31)
		},
	} {
		all := someBooks(t)
		spoil(all[0], all[3])
		if _, err := migrate.Prepare(all); err == nil || !strings.Contains(err.Error(), saying) {
			t.Errorf("got %v, want %q", err, saying)
		}
	}
}

func TestDamagedBooksAreNotRead(t *testing.T) {
	raw := someBooks(t)[0].Bytes()
	must(opening.ParseBooks(raw))(t)
	for name, damaged := range map[string][]byte{
		"a digit": bytes.Replace(raw, []byte(`"Balance":70`), []byte(`"Balance":71`), 1), "cut": raw[:len(raw)/2], "empty": nil,
	} {
		if _, err := opening.ParseBooks(damaged); err == nil {
			t.Errorf("%s: the books were read", name)
		}
	}
}

// open returns region 1's new books.
func open(t *testing.T, plan *migrate.Plan, document []byte) *store.Store {
	books := must(store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: plan.Charter, Region: 1, Memory: store.Small}))(t)
	t.Cleanup(func() { books.Close() })
	check(t, books.Apply(store.Position{Index: 1}, func(l *ledger.Ledger) {
		opener := ledger.Opener{Opening: &plan.Regions[0].Opening}
		opener.Begin(l, document, opening.Secret{1})
		for _, record := range history {
			opener.Carry(l, record)
		}
		opener.End(l)
	}))
	return books
}

func TestWhatAnOldRestoreVoidedStaysVoid(t *testing.T) {
	all, member := someBooks(t), charter.NewSecret()
	restored := chartertest.New("migrated", 2).Charter
	restored.Regions[0].Generation = 1
	for _, books := range all {
		books.Charter, books.Trade[0].Generation = must(json.Marshal(restored))(t), 1
		if books.Region == 1 {
			books.Restored, books.Numbering = 1, 1
			books.Trade[0].Pending[0].Index = certificate.Floor(1)
			books.Accounts = append(books.Accounts, opening.Account{ID: 1, Name: "Ada", Keys: []opening.Key{{Key: member.Key()}}})
		}
	}
	plan := must(migrate.Prepare(all))(t)
	check(t, open(t, plan, plan.Regions[0].Document).Apply(store.Position{Index: 2}, func(l *ledger.Ledger) {
		for generation, want := range []error{ledger.ErrBeforeRestore, nil, nil} {
			unsigned := order.Order{Network: restored.Network, Region: 1, Generation: uint32(generation), Account: 1, ID: order.NewID(), Body: order.AddKey{Key: charter.NewSecret().Key()}}
			if _, _, err := l.Apply(7, must(unsigned.Sign(member))(t)); !errors.Is(err, want) {
				t.Errorf("an order of generation %d gets %v, and should get %v", generation, err, want)
			}
		}
		if name := l.HistoryName(); name != "g1" {
			t.Errorf("the history is named %q, so cursors into the lost one would pass", name)
		}
	}))
}

// doctored are books whose keeper has changed their history.
type doctored struct {
	*store.View
	change func([]ledger.Event) []ledger.Event
}

func (d doctored) History() iter.Seq[ledger.Event] {
	return slices.Values(d.change(slices.Collect(d.View.History())))
}

func TestTheDeepAuditHoldsMigratedBooksToTheOpeningThatWasSigned(t *testing.T) {
	all := someBooks(t)
	all[0].Trade[0].Pending[0].Cancelled = true
	plan := must(migrate.Prepare(all))(t)
	region := plan.Regions[0]
	findings := func(document []byte, change func([]ledger.Event) []ledger.Event) (found []audit.Finding) {
		check(t, open(t, plan, document).View(func(view *store.View) error {
			report, err := audit.Deep(t.Context(), plan.Charter, doctored{view, change})
			found = report.Findings
			return err
		}))
		return found
	}
	asItIs := func(events []ledger.Event) []ledger.Event { return events }
	if found := findings(region.Document, asItIs); len(found) > 0 {
		t.Errorf("true books have %v", found)
	}
	if len(findings(append(slices.Clone(region.Document), ' '), asItIs)) == 0 {
		t.Error("another opening passed")
	}
	for line, name := range []string{"the first line", "the line after an unreadable order", "the return"} {
		if len(findings(region.Document, func(events []ledger.Event) []ledger.Event { events[line].Posting.Memo = "coal"; return events })) == 0 {
			t.Errorf("another memo on %s passed", name)
		}
	}
}

func TestATreasuryGoesOnAskingForItsTopUps(t *testing.T) {
	all := someBooks(t)
	for _, books := range all {
		if books.Region == 1 {
			books.Allowances = []opening.Allowance{{From: charter.Address{Region: 2}, Low: 70, High: 90}}
		} else {
			books.Standings = []opening.Standing{{Region: 1, Cap: 500, Low: 70, High: 90}}
		}
	}
	plan := must(migrate.Prepare(all))(t)
	if given := plan.Regions[0].Standings; !slices.Equal(given, []opening.Standing{{Region: 2}}) {
		t.Errorf("it asks only if it gives its payer an allowance, which must be of nothing, and it gives %v", given)
	}
	if given := plan.Regions[1].Standings; len(given) != 1 || given[0].Cap != 500 {
		t.Errorf("the payer gives %v", given)
	}
}

func TestAnAmendmentFromBeforeTheMigrationIsNoRival(t *testing.T) {
	all, old := someBooks(t), chartertest.New("migrated", 2).Charter
	for _, books := range all {
		books.Amendments, books.Former = 1, []opening.Hash{opening.Hash(old.Hash())}
	}
	migrated := must(migrate.Prepare(all))(t).Charter
	amendment := old.Next(charter.Amendment{Reason: "at sea"})
	if _, err := migrated.Preview(amendment); !errors.Is(err, charter.ErrAlreadyAmended) {
		t.Errorf("the old amendment gives %v", err)
	}
	amendment.Amends[0]++
	if _, err := migrated.Preview(amendment); !errors.Is(err, charter.ErrForked) {
		t.Errorf("one of an unknown charter gives %v", err)
	}
}
