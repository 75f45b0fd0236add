package web_test

import (
	"encoding/json"
	"strconv"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// loseAnswers has the page hear nothing of its orders until it is told to hearAnswers. It notes each one in `orders`.
func (b tab) loseAnswers(doTheyArrive bool) {
	b.Helper()
	b.await(`const real = fetch;
		Object.assign(window, { orders: new Set(), isDeaf: true });
		window.fetch = async (url, options) => {
			if (!url.includes("/v1/orders")) return real(url, options);
			orders.add(String(options.body));
			if (!isDeaf) return real(url, options);
			if (%s === "true") await untilTaken(real)(url, { ...options, signal: null });
			throw new TypeError();
		};
		return true`, strconv.FormatBool(doTheyArrive))
}

// sendAgain fails unless the only way on is the order that has had no answer.
func (b tab) sendAgain() {
	b.Helper()
	b.see("It may have been carried out")
	if buttons := b.read(`[...document.querySelectorAll("main button")].map((button) => button.innerText).join()`); buttons != "Send the same order again" {
		b.Fatalf("the page offers %q", buttons)
	}
	b.await(`window.isDeaf = false; return true`)
	b.press("Send the same order again")
}

func (b tab) hasSigned(want string) {
	b.Helper()
	if got := b.read(`String(orders.size)`); got != want {
		b.Errorf("the page has sent %s different orders, want %s", got, want)
	}
}

func TestOnePaymentWhoseAnswerIsLostIsMadeOnce(t *testing.T) {
	for name, arrives := range map[string]bool{"it arrived": true, "it did not": false} {
		t.Run(name, func(t *testing.T) {
			w := rough(t) // Another test's run would make its plan stale.
			ann, treasurer := w.openAccount(t, "Ann"), w.console(t, "skerry-treasurer")
			treasurer.see("Treasury")
			treasurer.reviewTreasuryPayment(ann.address, "7", "rope")
			treasurer.loseAnswers(arrives)
			treasurer.press("Pay 1 payment")
			treasurer.sendAgain()
			treasurer.see("Paid 7.00")
			treasurer.hasSigned("1")
			ann.holds(7_00)
		})
	}
}

func TestARequestForMoneyBackWhoseAnswerIsLostIsSentOnce(t *testing.T) {
	w := rough(t)
	ann, treasurer := w.openAccount(t, "Ann"), w.console(t, "skerry-treasurer")
	wrong := order.Pay{To: charter.Address{Region: w.skerry.ID, Account: ann.account}, Amount: 12_00, Memo: "for " + ann.address}
	must(w.skerry.Client().As(w.skerry.Treasurer).Send(t.Context(), charter.Treasury, order.NewID(), wrong))(t)
	treasurer.see("Treasury")
	treasurer.goTo("treasury")
	treasurer.await(`return [...document.querySelectorAll(".row")].find((row) => row.innerText.includes(%s)).querySelector("a").click() ?? true`, wrong.Memo)
	treasurer.loseAnswers(true)
	treasurer.press("Send the request")
	treasurer.sendAgain()
	treasurer.see("Asked.")
	treasurer.hasSigned("1")
	ann.holds(12_01)
}

func TestOnePaymentThatIsEnteredAnewAfterAReloadIsMadeOnce(t *testing.T) {
	for name, arrivesFirst := range map[string]bool{"it had arrived": true, "it arrives last": false} {
		t.Run(name, func(t *testing.T) {
			w := rough(t)
			ann, treasurer := w.openAccount(t, "Ann"), w.console(t, "skerry-treasurer")
			treasurer.see("Treasury")
			treasurer.reviewTreasuryPayment(ann.address, "7", "rope")
			treasurer.loseAnswers(arrivesFirst)
			treasurer.press("Pay 1 payment")
			treasurer.see("It may have been carried out")
			var sent []byte
			check(t, json.Unmarshal([]byte(treasurer.read(`"[" + [...orders][0] + "]"`)), &sent))
			treasurer.reload()
			treasurer.see("Treasury")
			treasurer.reviewTreasuryPayment(ann.address, "7", "rope")
			if arrivesFirst {
				treasurer.see("May have been paid")
				treasurer.lacks("Pay 1 payment")
			} else {
				treasurer.press("Pay 1 payment")
				treasurer.see("Paid 7.00")
				if _, err := w.skerry.Client().Submit(t.Context(), must(order.Parse(sent))(t)); client.CodeOf(err) != client.CodeAlreadyRun {
					t.Errorf("the first order gets %v", err)
				}
			}
			ann.holds(7_00)
		})
	}
}

func TestAPaymentThatMustWaitIsNotSaidToBeInDoubt(t *testing.T) {
	w := rough(t)
	ann, treasurer := w.openAccount(t, "Ann"), w.console(t, "skerry-treasurer")
	treasurer.see("Treasury")
	treasurer.reviewTreasuryPayment(ann.address, "7", "rope")
	treasurer.await(`const real = fetch, problem = { answer: "not_now", code: "unreconciled", detail: "the trustees must reconcile" };
		window.fetch = async (url, options) => url.includes("/v1/orders") && !window.isReconciled ? Response.json(problem, { status: 409 }) : real(url, options);
		return true`)
	treasurer.press("Pay 1 payment")
	treasurer.see("The trustees must reconcile. It has not been carried out so far")
	treasurer.await(`return (window.isReconciled = true)`)
	treasurer.press("Send the same order again")
	treasurer.see("Paid 7.00")
	ann.holds(7_00)
}
