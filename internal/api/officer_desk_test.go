package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func (r *region) search(text string) client.Found {
	r.t.Helper()
	registrar := r.officers.Registrars[0]
	return must(r.client.As(registrar).Found(r.ctx, r.decree(order.Note{Errand: order.Search, Text: text}, registrar).ID))(r.t)
}

// enlist opens accounts with cards. One name in five has accents, and a few are very common.
func (r *region) enlist(count int) {
	given := []string{"Anna", "Magnus", "Anna", "Ingrid", "Sigríður", "John", "Anna", "Kirsten", "John", "Bjørn"}
	registrar := r.officers.Registrars[0]
	for from := 0; from < count; from += order.MaxList {
		var open order.Open
		var filed order.FileCards
		for i := from; i < min(count, from+order.MaxList); i++ {
			open.Members = append(open.Members, order.Member{Key: charter.Key{1, byte(i), byte(i >> 8), byte(i >> 16)}, Name: fmt.Sprintf("%s Isbister%d", given[i%len(given)], i)})
		}
		first := must(r.Network.Charter.ParseAddress(r.decree(open, registrar).Opened))(r.t).Account
		for i := range open.Members {
			filed.Cards = append(filed.Cards, order.Card{Account: first + charter.AccountID(i), Number: fmt.Sprintf("M-%06d", from+i), Phone: fmt.Sprintf("+44 7700 %06d", 999_999-from-i)})
		}
		r.decree(filed, registrar)
	}
}

func TestASearchMissesNobodyAndListsTheWholeMatchFirst(t *testing.T) {
	r := start(t)
	r.enlist(4200)
	for _, i := range []int{0, 2043, 2044, 4091, 4092, 4199} { // These begin and end its turns.
		for _, text := range []string{fmt.Sprint("m", i), fmt.Sprint("07700 ", 999_999-i)} {
			if found := r.search(text); found.Count != 1 || found.Members[0].Number != fmt.Sprintf("M-%06d", i) {
				t.Errorf("%q finds %+v", text, found)
			}
		}
	}
	r.decree(order.Open{Members: []order.Member{{Key: charter.Key{2}, Name: "Björn"}}}, r.officers.Registrars[0])
	if found := r.search("bjorn"); found.Count != 421 || len(found.Members) != client.MostFound || found.Members[0].Name != "Björn" {
		t.Errorf("%d are found, and the first of %d is %+v", found.Count, len(found.Members), found.Members[0])
	}
}

func TestNothingIsShownToARegistrarThatSheHasNotPutOnRecord(t *testing.T) {
	r := start(t)
	one, other := r.officers.Registrars[0], r.officers.Registrars[1]
	searched := r.decree(order.Note{Errand: order.Search, Account: alice, Text: r.address(alice)}, one)
	refused(r.client.As(other).Found(r.ctx, searched.ID))(t, client.CodeNotFound)
	refused(r.client.As(one).Found(r.ctx, order.NewID()))(t, client.CodeNotFound)
	refused(r.client.As(one).Account(r.ctx, alice))(t, client.CodeForbidden)
	for _, outsider := range []*charter.Secret{r.Member(alice), r.officers.Treasurer, r.officers.Operator} {
		r.turnsAway(client.CodeNotEntitled, func() (client.Receipt, error) {
			return r.client.Once().Send(r.ctx, charter.Treasury, order.NewID(), order.Note{Errand: order.Statement, Account: bob}, outsider)
		})
	}
	refused(r.client.Send(r.ctx, charter.Treasury, order.NewID(), order.Note{Errand: order.Statement}, one))(t, "not_for_treasury")

	read := r.decree(order.Note{Errand: order.Statement, Account: alice, Text: "asked"}, one)
	lines := must(r.client.As(one).History(r.ctx, alice, client.HistoryQuery{}))(t).Lines
	if last := lines[len(lines)-1]; last.Kind != "inspected" || last.Memo != "asked" || last.Balance != opening {
		t.Errorf("the history ends with %+v", last)
	}
	refused(r.client.As(one).Found(r.ctx, read.ID))(t, client.CodeNotFound)
	refused(r.client.As(one).Account(r.ctx, bob))(t, client.CodeForbidden)
	refused(r.client.As(other).Account(r.ctx, alice))(t, client.CodeForbidden)
	for _, feed := range []string{"feed", "live"} {
		if got := r.request("GET /v1/accounts/"+r.address(alice)+"/"+feed, r.pass(one), nil); got.problem.Code != client.CodeForbidden {
			t.Errorf("a statement opens the %s: %s", feed, got.Status)
		}
	}
	notes := must(r.client.As(r.officers.Treasurer).Notes(r.ctx, 0))(t).Notes
	earlier := must(r.client.As(other).Notes(r.ctx, notes[0].Number))(t).Notes
	if len(notes) != 2 || notes[0].Address != r.address(alice) || notes[0].By != one.Key() || !slices.Equal(earlier, notes[1:]) {
		t.Errorf("the record has %+v, and before the newest, %+v", notes, earlier)
	}
}

func TestANoteOpensNothingOnceItIsStale(t *testing.T) {
	r := start(t)
	one := r.officers.Registrars[0]
	searched := r.decree(order.Note{Errand: order.Search, Text: "anna"}, one)
	r.decree(order.Note{Errand: order.Statement, Account: alice}, one)
	must(r.client.As(one).Account(r.ctx, alice))(t)
	r.setClocks(2*time.Hour, "time_jumped")
	refused(r.client.As(one).Found(r.ctx, searched.ID))(t, client.CodeNotFound)
	refused(r.client.As(one).Account(r.ctx, alice))(t, client.CodeForbidden)
}

func TestOnlyARecoveryThatIsJustWhatItsNoteSaysAwaitsASecondRegistrar(t *testing.T) {
	r := start(t)
	one, other := r.officers.Registrars[0], r.officers.Registrars[1]
	key, week := charter.NewSecret().Key(), charter.TimeOf(time.Now().Add(order.ProposalLife))
	offered := func(body order.Body, notAfter charter.Time, signer *charter.Secret) *client.Handover {
		draft := order.Order{Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(body.Kind()), NotAfter: notAfter, Body: body}
		r.decree(order.Note{Errand: order.Recovery, Account: alice, Draft: must(draft.Sign(signer))(t).Bytes()}, one)
		return must(r.client.As(other).Registry(r.ctx, alice))(t).Handover
	}
	recovery := order.Recover{Account: alice, Key: key}
	for trick, got := range map[string]*client.Handover{
		"another account": offered(order.Recover{Account: bob, Key: key}, week, one),
		"a payment":       offered(order.Pay{To: r.at(alice), Amount: 1}, week, one),
		"a later one":     offered(order.Recover{Account: alice, Key: key, Replaces: order.ID{1}}, week, one),
		"another signer":  offered(recovery, week, r.officers.Treasurer),
		"one that lapsed": offered(recovery, 1, one),
	} {
		if got != nil {
			t.Errorf("%s is offered for signing", trick)
		}
	}
	if got := offered(recovery, week, one); got == nil || got.Key != key || got.By != one.Key() {
		t.Fatalf("the recovery is offered as %+v", got)
	}
	r.decree(order.Recover{Account: alice, Key: charter.NewSecret().Key()}, one, other)
	if got := must(r.client.As(other).Registry(r.ctx, alice))(t).Handover; got != nil {
		t.Errorf("after another recovery, %+v is still offered", got)
	}
}

func TestAFirstSignatureThatWasReplacedCannotBeCountersigned(t *testing.T) {
	r := start(t)
	one, other := r.officers.Registrars[0], r.officers.Registrars[1]
	signFirst := func() order.Order {
		draft := order.Order{
			Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(order.KindRecover),
			NotAfter: charter.TimeOf(time.Now().Add(order.ProposalLife)), Body: order.Recover{Account: alice, Key: charter.NewSecret().Key()},
		}
		r.decree(order.Note{Errand: order.Recovery, Account: alice, Draft: must(draft.Sign(one))(t).Bytes()}, one)
		return draft
	}
	mistaken := signFirst()
	signFirst()
	if _, err := r.client.Submit(r.ctx, must(mistaken.Sign(one, other))(t)); err == nil {
		t.Error("the account went to the key that was replaced")
	}
}

// BenchmarkSearch times the note and the answer, through five nodes in one process.
func BenchmarkSearch(b *testing.B) {
	r := start(b)
	r.enlist(300_000)
	for text, want := range map[string]int{"sigridur isbister299994": 1, "anna": 90_000, "m123456": 1, "07700 700000": 1} {
		b.Run(text, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if found := r.search(text); found.Count != want {
					b.Fatalf("%d are found, want %d", found.Count, want)
				}
			}
		})
	}
}
