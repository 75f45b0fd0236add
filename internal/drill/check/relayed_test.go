package check

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/drill/record"
)

// relay has a till send Ann's order, and Ann read its receipt afterwards.
func (b *bank) relay(name string, amount charter.Amount) {
	c := b.content(ann, bob, amount)
	c.Relayed = true
	c.NotAfter = b.time() + 1e6
	whole := b.decide(name, c).Reply
	b.order(name).Balance = 0
	b.order(name).Withheld = true
	b.answer(name+", read", record.Content{Kind: record.Lookup, Payer: ann, ID: c.ID}, whole)
}

func TestARelayedOrderIsJudgedByWhatTheTillAndThePayerWereEachTold(t *testing.T) {
	relayed := func() *bank {
		b := newBank()
		b.relay("sale", 30)
		b.relay("overdraft", 71)
		return b.finish(true)
	}
	if result := Check(&relayed().Record); !result.OK() {
		t.Fatalf("an honest record fails: %+v", result.Verdicts)
	}
	for _, l := range []lie{
		{name: "a receipt shows the till the balance", breaks: Access, after: func(b *bank) { b.order("sale").Balance = 70 }},
		{name: "a refusal shows it", breaks: Access, after: func(b *bank) { b.order("overdraft").Reply = b.order("overdraft, read").Reply }},
		{name: "the payer is not shown it", breaks: Refusals, after: func(b *bank) { b.order("sale, read").Reply = b.order("sale").Reply }},
		{name: "the payer is shown a false one", breaks: Refusals, after: func(b *bank) { b.order("overdraft, read").Balance-- }},
		{name: "the payer is told another outcome", breaks: P2, after: func(b *bank) { b.order("sale, read").Reply = b.order("overdraft, read").Reply }},
		{name: "the payer never learns", breaks: Evidence, after: func(b *bank) { b.order("sale, read").Reply = record.Reply{} }},
	} {
		b := relayed()
		l.after(b)
		if Check(&b.Record).Verdicts[l.breaks].Broken == 0 {
			t.Errorf("%s, and %v holds", l.name, l.breaks)
		}
	}
}
