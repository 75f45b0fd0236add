package scenario

import (
	"fmt"
	"os"
	"strings"
	"testing/fstest"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
)

// The Arabic of a few texts, as a member reads them.
const (
	arabicUnconfirmed = "لم يتأكد بعد"
	arabicNothingPaid = "لم يُدفع شيء"
)

// languages has a member type sums in Arabic, and pay while her node dies. The nodes then start beside a
// catalogue that would hide the sum, one with markup, and one that is no JSON.
func languages(t *trial) {
	t.withAPhone(func(v *crowd.Visit, p phone) {
		payee := v.Open(1, 0)[0]
		t.trade(60)
		p.choose("ar")
		var due charter.Amount
		has := func(when string) {
			got := t.summaryOf(v.Region, payee).Balance
			t.Record.Expect(promise.Languages, got == due, "%s, a payee who is due %d has %d", when, due, got)
		}
		for _, sum := range []struct {
			typed, shown string
			amount       charter.Amount // zero if it must be refused
		}{
			{"١٢٫٤٠", "١٢٫٤٠", 12_40}, {"٠٫٠٥", "٠٫٠٥", 5}, {"۳٫۵", "٣٫٥٠", 3_50}, {"2,4", "٢٫٤٠", 2_40}, {"٧", "٧٫٠٠", 7_00},
			{typed: "١,٢٥٠"}, {typed: "١٫٢٥٥"}, {typed: "1٠"}, {typed: "-٥"},
		} {
			p.review(t.written(payee), sum.typed)
			offered := p.Await(`document.querySelector(".complaint:not(:empty)") ? "no" : document.querySelector("[name=consent]") && "yes"`) == "yes"
			if t.Record.Expect(promise.Languages, offered == (sum.amount > 0) && strings.Contains(p.Text(), sum.shown), "given %q, the wallet says %q", sum.typed, p.Text()) && offered {
				consentWith(p.Browser, "٢٥٨٠")
				p.Await(`document.querySelector(".verdict.good")`)
				due += sum.amount
			}
			has("after " + sum.typed)
		}

		p.review(t.written(payee), "١")
		p.Await(`document.querySelector("[name=consent]")`)
		t.harm(v.Region, nodeFault("the only node that a phone reaches is killed"), func() {
			p.at.Kill()
			consent(p.Browser)
			p.See(arabicUnconfirmed)
			t.Record.Expect(promise.Languages, !strings.Contains(p.Text(), arabicNothingPaid), "with no answer, the wallet says %q", p.Text())
			t.addCatalogues(p.at)
			p.at.Start()
		})
		p.Await(`document.querySelector(".verdict.good")`)
		due += 1_00
		has("after a payment that waited for its node")

		b := p.at.NewBrowser()
		defer b.Close()
		fresh := phone{b, p.at, t.enrolInTheWallet(v, b)}
		listed := fresh.Await(`[...document.querySelector("#language").options].map(({ value }) => value).sort()`)
		t.Record.Expect(promise.Languages, listed == "ar,en,sw", "beside one good catalogue and three bad ones, the wallet offers %s", listed)
		fresh.choose("sw")
		fresh.review(t.written(payee), "3")
		fresh.See("Lipa")
		t.Record.Expect(promise.Languages, strings.Contains(fresh.Text(), "Lipa 3.00"), "in the cooperative's own language, a payment of 3.00 is offered as %q", fresh.Text())
	})
}

func (p phone) choose(tag string) {
	p.Await(fmt.Sprintf(`((chooser) => (chooser.value = %q, chooser.dispatchEvent(new Event("change"))))(document.querySelector("#language:not([hidden])"))`, tag))
	p.Await(fmt.Sprintf(`document.documentElement.lang === %q`, tag))
}

// review fills in a new payment, in any language.
func (p phone) review(to, amount string) {
	p.Open(p.Origin + "/wallet#new-payment")
	p.Await(fmt.Sprintf(`(([to, amount]) => (amount.value = %q, to.value = %q, to.form.requestSubmit(), true))(document.querySelectorAll("form input"))`, amount, to))
}

func (t *trial) addCatalogues(m *rig.Machine) {
	const catalogue = `{"name": %[1]q, "locale": %[1]q, "direction": "ltr", "wallet": {"Pay {amount}": %q}}`
	rig.Must(os.CopyFS(m.Path("languages"), fstest.MapFS{
		"sw.json": {Data: fmt.Appendf(nil, catalogue, "sw", "Lipa {amount}")},
		"it.json": {Data: fmt.Appendf(nil, catalogue, "it", "Paga <s>{amount}</s>")},
		"fr.json": {Data: fmt.Appendf(nil, catalogue, "fr", "Payer")},
		"de.json": {Data: []byte("{")},
	}))
}
