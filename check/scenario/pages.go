package scenario

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// A phone is a member's browser, which reaches her region at one machine.
type phone struct {
	*rig.Browser
	at      *rig.Machine
	address charter.Address
}

// withAPhone enrols a member in the wallet, for the length of a story.
func (t *trial) withAPhone(story func(*crowd.Visit, phone)) {
	v := t.crowd.Visit(t.Regions()[0])
	m := v.AnyMachine()
	b := m.NewBrowser()
	defer b.Close()
	story(v, phone{b, m, t.enrolInTheWallet(v, b)})
}

// wallet has a member leave a payment that could not be sent. A thief then guesses at her PIN, and learns it too late.
func wallet(t *trial) {
	t.withAPhone(func(v *crowd.Visit, p phone) {
		payee, thief := v.Open(1, 0)[0], charter.NewSecret()
		payment := p.Origin + "/wallet#pay?amount=1&to=" + t.written(payee)
		paidOnce := func(promised int, when string) {
			got := t.summaryOf(v.Region, payee).Balance
			t.Record.Expect(promised, got == 1_00, "%s, a payee who is due 100 has %d", when, got)
		}
		p.Open(payment)
		consent(p.Browser)
		p.See("Paid 1.00")
		paidOnce(promise.PINs, "after the right PIN")

		p.Open(payment)
		p.See("Check and pay")
		t.harm(v.Region, nodeFault("the only node that a phone reaches is killed"), func() {
			p.at.Kill()
			consent(p.Browser)
			p.See("Not confirmed yet")
			t.Record.Expect(promise.AbandonedOrders, !strings.Contains(p.Text(), "Nothing was paid"), "with no answer, the wallet says %q", p.Text())
			p.Open("about:blank")
			p.at.Start()
		})
		p.Open(p.Origin + "/wallet")
		p.See("is not confirmed yet")
		t.wait(5, 6)
		paidOnce(promise.AbandonedOrders, "at the next visit")
		p.Press("Payment of")
		p.Press("Call it off")
		p.See("Nothing was paid")
		paidOnce(promise.AbandonedOrders, "once it was called off")

		newDevice := p.Origin + "/wallet#add-device?key=" + thief.Key().String()
		for guess := range 11 {
			pin := fmt.Sprint(1000 + guess)
			if guess == 10 {
				pin = rightPIN
			}
			p.Open([]string{payment, newDevice}[guess%2])
			consentWith(p.Browser, pin)
			p.See(`after \d+ more|Too many wrong PINs|Paid 1.00|Device added`)
			locked := strings.Contains(p.Text(), "Too many wrong PINs")
			t.Record.Expect(promise.PINs, locked == (guess >= 9), "after guess %d, the wallet says %q", guess+1, p.Text())
		}
		paidOnce(promise.PINs, "after a thief's guesses")
		t.Record.Expect(promise.PINs, !t.mayRead(crowd.Member{Address: p.address, Secret: thief}), "a thief with no PIN added his device")
	})
}

// sumsOnScreen lists all that a wallet shows outside its history.
const sumsOnScreen = `[...document.querySelectorAll(".figure, .sum:not(.history *)")].map((sum) => sum.innerText.split(/\s/)[0])`

// travel has a member load a purse in a split, and watch her money cross by boat. The purse's island then falls silent.
func travel(t *trial) {
	t.withAPhone(func(v *crowd.Visit, p phone) {
		home, away := v.Region, t.Regions()[1]
		showsOnce := func(when, words string) {
			p.Open(p.Origin + "/wallet")
			p.See(words)
			seen := p.Read(sumsOnScreen + ` + " in " + document.body.innerText`)
			began := time.Now()
			rig.Within(10*time.Second, func() bool { return p.Read(sumsOnScreen) == "60.00,40.00" })
			t.Record.Expect(promise.TruePages, strings.HasPrefix(seen, "60.00,40.00 in "), "%s, for up to %v, the wallet had the sums %q", when, time.Since(began), seen)
		}
		heal := t.cutLinks(home)
		p.Open(p.Origin + "/wallet#load-purse?region=" + away.Name)
		p.Await(`[...document.querySelectorAll("label")].find((label) => label.innerText.startsWith("Amount")).control.value = "40"`)
		consent(p.Browser)
		p.See("On its way")
		showsOnce("with a load pending", "Waiting to hear")
		if !rig.Within(patience, func() bool { return credited.MatchString(t.unload(away, t.load(home)).Output) }) {
			rig.Fail("no boat brings the load")
		}
		showsOnce("with a load credited, and still pending at home", "Ready to spend there")
		heal()
		t.settle()
		showsOnce("with a load settled", "Ready to spend there")

		each(away.Machines(), (*rig.Machine).Pause)
		payee := v.Open(1, 0)[0]
		p.Open(p.Origin + "/wallet#pay?amount=1&to=" + t.written(payee))
		consent(p.Browser)
		paid := rig.Within(12*time.Second, func() bool { return t.summaryOf(home, payee).Balance == 1_00 })
		t.Record.Expect(promise.TruePages, paid, "with its purse's island silent, a wallet did not pay at home: %q", p.Text())
	})
}

// till closes the day again and again while buyers pay. Its node then falls silent.
func till(t *trial) {
	t.withAPhone(func(v *crowd.Visit, p phone) {
		p.Open(p.Origin + "/till")
		p.Press("Take payments into")
		p.See("Live")
		var sold, closed []string
		sell := func(*trial) {
			for range 20 {
				amount := 1_00 + charter.Amount(len(sold)) // Each sale is known by its price.
				v.Must(v.Sign(v.Town.Rich[0], order.Pay{To: p.address, Amount: amount}))
				sold = append(sold, decimal(amount))
				time.Sleep(100 * time.Millisecond)
			}
		}
		for number := 1; number <= 3; number++ {
			t.together(sell, func(t *trial) {
				t.wait(0, 1.5)
				closed = append(closed, t.closeTheDay(p, number)...)
			})
		}
		closed = append(closed, t.closeTheDay(p, 4)...)
		slices.Sort(closed)
		t.Record.Expect(promise.Closings, slices.Equal(closed, sold), "the closings have %v, of the sales %v", closed, sold)

		p.Open(p.Origin + "/till")
		p.See("Live")
		p.at.Pause()
		t.wait(4, 4)
		t.Record.Expect(promise.LiveTills, !strings.Contains(p.Text(), "Live"), "after four silent seconds, the till says %q", p.Text())
		p.at.Resume()
		p.See("Live")
	})
}

// closeTheDay demands that a closing's download adds up to its screen, and returns the prices of its sales.
func (t *trial) closeTheDay(p phone, number int) (prices []string) {
	p.Open(p.Origin + "/till#close")
	p.Press("Close it now")
	p.See(fmt.Sprint("Closing ", number))
	p.Read(`URL.createObjectURL = (file) => (file.text().then((text) => (window.saved = text)), "#")`)
	screen := p.Text()
	p.Press("Download")
	rows, err := csv.NewReader(strings.NewReader(p.Await(`window.saved`))).ReadAll()
	rig.Must(err)
	var sum charter.Amount
	takings := slices.Index(rows[0], "takings")
	for _, row := range rows[1:] {
		var whole, cents charter.Amount
		_, err := fmt.Sscanf(row[takings], "%d.%d", &whole, &cents)
		if rig.Must(err); whole+cents > 0 {
			sum += 100*whole + cents
			prices = append(prices, row[takings])
		}
	}
	shown := regexp.MustCompile(`Takings\s+` + regexp.QuoteMeta(decimal(sum))).MatchString(screen)
	t.Record.Expect(promise.Closings, shown, "the download of closing %d adds up to %d, and its screen says %q", number, sum, screen)
	return prices
}
