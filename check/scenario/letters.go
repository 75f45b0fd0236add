package scenario

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// letters has a restore forget a payment to each of two regions. One confirms over a link, and the other by a boat that calls at the first.
func letters(t *trial) {
	const linked, remote charter.Amount = 300, 400
	lost, holm, voe := t.Regions()[0], t.Regions()[1], t.Regions()[2]
	v := t.crowd.Visit(lost)
	payer, memo := v.Open(1, float)[0], fmt.Sprintf("private %x", t.Uint64())
	t.cutLinks(voe)
	restored := t.forget(lost, func() {
		for r, amount := range map[*rig.Region]charter.Amount{holm: linked, voe: remote} {
			away := t.crowd.Visit(r)
			t.byHand(v, away, payer, order.Pay{To: away.Town.Rich[0].Address, Amount: amount, Memo: memo})
		}
	})
	asker, bystander, witness := t.officeOf(restored), t.officeOf(holm), t.officeOf(voe)
	charged := func(want charter.Amount, how string) {
		var last any
		booked := rig.Within(patience, func() bool {
			draft := t.NewFile("corrections")
			last = asker.Start("corrections", lost.Name, "-o", draft, "--timeout", "5s").Wait()
			if _, err := os.Stat(draft); err == nil {
				t.Sign(draft)
				t.Do("submit", draft)
			}
			return t.summaryOf(restored, payer).Balance == float-want
		})
		t.Record.Expect(promise.Letters, booked, "a confirmation %s did not bring the charges to %d: %v", how, want, last)
	}
	each(voe.Machines(), kill)
	charged(linked, "over a link")

	out, back := t.EmptyDesk().Path(""), t.EmptyDesk().Path("")
	succeed(asker, "courier", "load", out)
	each(voe.Machines(), start)
	t.heals(voe, "a restart")
	succeed(witness, "courier", "unload", out)
	succeed(witness, "courier", "load", back)
	each(voe.Machines(), kill)

	copied := t.NewFile("drive")
	rig.Copy(back, copied)
	answers, _ := filepath.Glob(fmt.Sprintf("%s/islandline/*/letters/to-%03d-*", copied, lost.ID))
	if len(answers) == 0 {
		rig.Fail("the boat carries no answer")
	}
	for _, answer := range answers {
		letter := contents(answer)
		t.Record.Expect(promise.Letters, !bytes.Contains(letter, []byte(memo)) && bytes.HasPrefix(letter, []byte("age-encryption.org/")), "%s is not encrypted", answer)
		rig.Must(os.Rename(answer, strings.Replace(answer, fmt.Sprintf("to-%03d", lost.ID), fmt.Sprintf("to-%03d", holm.ID), 1)))
	}
	for _, drive := range []string{back, copied} {
		command := runToAnAnswer(bystander, "courier", "unload", drive)
		kept, _ := filepath.Glob(bystander.Path("letters/*-from-*"))
		t.Record.Expect(promise.Letters, len(kept) == 0, "a third region has %v: %v", kept, command)
	}
	succeed(asker, "courier", "unload", back)
	if kept, _ := filepath.Glob(asker.Path("letters/*-from-*")); len(kept) == 0 {
		rig.Fail("not even the asker keeps a confirmation, so that the third region has none shows nothing")
	}
	charged(linked+remote, "by boat")
}

// officeOf returns a computer with the charter, and only a region's operator's key.
func (t *trial) officeOf(r *rig.Region) *rig.Desk {
	desk := t.EmptyDesk()
	rig.Must(os.Mkdir(desk.Path("keys"), 0o700))
	rig.Copy(t.Office().Path("charter"), desk.Path(""))
	rig.Copy(t.Office().Path("keys/"+r.Name+"-operator.key"), desk.Path("keys"))
	return desk
}
