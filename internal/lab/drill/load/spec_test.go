package load

import (
	"math"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

const members = 1000

func crowd(t *testing.T) *Crowd {
	t.Helper()
	c := NewCrowd(chartertest.New("load", 1).Charter, new(record.Recorder))
	if err := c.Join(1, members, nil); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

var usual = Spec{Region: 1, Seed: 7, Rate: 4000, For: 5 * time.Second, MaxAmount: 100, Reads: 0.1, Retries: 0.01, Overdrafts: 0.01}

// schedule returns a run's moves without sending any.
func schedule(t *testing.T, c *Crowd, spec Spec) (moves []move) {
	for promise := range c.Prepare(t.Context(), spec).stretches {
		moves = append(moves, <-promise...)
	}
	return moves
}

func TestTheScheduleHasTheMixThatWasAskedFor(t *testing.T) {
	c := crowd(t)
	moves, counts, payments := schedule(t, c, usual), map[string]float64{}, map[record.Content]bool{}
	for _, m := range moves {
		if m.act == pay {
			payments[m.content] = true
		}
	}
	for _, m := range moves {
		switch {
		case !payments[m.content]:
			t.Fatalf("%v is about no payment of the run", m.content)
		case m.act == retry:
			counts["retries"]++
		case m.act != pay:
			counts["reads"]++
		case m.content.Amount > usual.MaxAmount:
			counts["overdrafts"]++
		case m.content.Payee == c.Popular(1, 0):
			counts["to the most popular"]++
		}
	}
	if len(payments) != 20_000 || moves[len(moves)-1].at > usual.For {
		t.Errorf("%d distinct payments, the last at %v", len(payments), moves[len(moves)-1].at)
	}
	// Among 1,000 accounts, Zipf's law with exponent 1.1 gives the first 17.9%.
	for what, want := range map[string]float64{"retries": 200, "reads": 2000, "overdrafts": 200, "to the most popular": 3550} {
		if math.Abs(counts[what]-want) > 4*math.Sqrt(want) {
			t.Errorf("%s: %g, want about %g", what, counts[what], want)
		}
	}
	if !slices.IsSortedFunc(moves, func(a, b move) int { return int(a.at - b.at) }) {
		t.Error("the moves are out of order")
	}
}

func TestOneSeedGivesOneScheduleHoweverFarAheadItIsSigned(t *testing.T) {
	c, long := crowd(t), usual
	long.Rate, long.For = 10, 3*signAhead
	var want []move
	for first := 0; first < 1800; first += stretchPayments {
		want = append(want, c.newDealer(long).stretch(first, min(first+stretchPayments, 1800))...)
	}
	if !slices.Equal(schedule(t, c, long), want) {
		t.Error("the schedules differ")
	}
}

func TestEachFlawIsTheOnlyThingWrongWithItsOrder(t *testing.T) {
	c := crowd(t)
	content := c.newDealer(usual).payment(0)
	for flaw, want := range map[record.Flaw][3]bool{
		record.Sound: {true, true, true}, record.Forged: {false, true, true},
		record.Stranger: {true, false, true}, record.Foreign: {true, true, false},
	} {
		content.Flaw = flaw
		signed := c.signed(content, c.sign(content))
		byPayer := slices.Equal(signed.Keys(), []charter.Key{c.secret(content.Payer).Key()})
		if got := [3]bool{signed.Verify() == nil, byPayer, signed.CheckFor(c.charter.Network, 1) == nil}; got != want {
			t.Errorf("a %vpayment: genuine, the payer's, for here = %v", flaw, got)
		}
	}
}

func TestAPhonePaysASaleUnderTheIDThatTheWalletWould(t *testing.T) {
	c, spec := crowd(t), usual
	spec.Phones = new(Phones)
	dealer, sales := c.newDealer(spec), 0
	for n := range 200 {
		p := dealer.payment(n)
		var want order.ID
		if reference := sale.NamedBy(p.Memo.Text()); reference != "" {
			scanned := sale.Sale{To: p.Payee, Amount: p.Amount}
			if err := scanned.Reference.UnmarshalText([]byte(reference)); err != nil {
				t.Fatal(err)
			}
			want = scanned.ID(c.charter, p.Payer, 0)
			sales++
		}
		if p.ID.Sale() != want.Sale() || want.Sale() != 0 && p.ID != want {
			t.Errorf("the payment with the memo %q has the id %v, want %v", p.Memo.Text(), p.ID, want)
		}
	}
	if sales < 50 {
		t.Errorf("only %d of 200 payments are sales", sales)
	}
}
