package web_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/localnet"
)

// neverHedge has each later page believe that answers usually take a minute, so that a test
// which counts the requests to one node gets the same count on a slow machine.
func (b tab) neverHedge() {
	b.beforeEachPage(`if (isSecureContext) localStorage["doors/skerry"] = JSON.stringify({ waits: Array(5).fill(60000), labels: true })`)
}

// noteRequests gives each later page a list, `sent`, of its requests. `beside` counts those that
// were still unanswered as one left.
func (b tab) noteRequests() {
	b.beforeEachPage(`{ const real = fetch;
		window.sent = [];
		window.fetch = (url, options = {}) => {
			const { port, hostname, pathname } = new URL(url, location);
			const beside = sent.filter(({ open }) => open).length;
			const request = { port, hostname, pathname, beside, open: true, preflighted: Boolean(options.headers) };
			sent.push(request);
			return real(url, options).finally(() => (request.open = false));
		} }`)
}

// favourite returns the node that a member's device will ask first.
func (w *world) favourite(m member) *localnet.Node {
	id := must(strconv.Atoi(m.await(`return JSON.parse(localStorage["doors/skerry"]).favourite`)))(m.T)
	return w.skerry.Nodes[id-1]
}

func (b tab) expect(what, expression string) {
	b.Helper()
	if b.await(`return (`+expression+`) ? %s : "no"`, "yes") != "yes" {
		b.Errorf("it is not so that %s. The page sent %s", what, b.await(`return JSON.stringify(window.sent ?? [])`))
	}
}

func TestAScanAndATapAreAnsweredWhileTheirNodesAreStillFrozen(t *testing.T) {
	w := rough(t)
	ada := w.enrol(t, w.skerry, "Ada")
	link := ada.linkToPay(w.enrol(t, w.skerry, "Bram").address)
	ada.noteRequests()
	ada.open(ada.origin + "/style/mark.svg")
	ada.await(`localStorage.removeItem("doors/skerry"); return true`)

	check(t, w.skerry.Nodes[0].Pause())
	ada.open(link)
	ada.see("Check and pay", "Bram") // A name is given only for a good pass.
	ada.expect("the front door was asked first", `sent[0].hostname === location.hostname`)
	ada.expect("another was asked before that gave up", `sent[1].beside === 1`)
	ada.expect("no hedge needed a preflight", `!sent.slice(1).some(({ preflighted }) => preflighted)`)

	ada.await(`sent = []; return true`)
	check(t, w.favourite(ada).Pause())
	ada.press("Pay 5.00")
	ada.see("Paid 5.00")
	ada.expect("the order was hedged", `sent[1].pathname === "/v1/orders" && sent[1].beside === 1`)

	good := w.favourite(ada)
	ada.open(link)
	ada.see("Check and pay")
	if first := ada.await(`return sent[0].port`); !strings.HasSuffix(good.URL(), first) {
		t.Errorf("the next scan began at port %s, and not at %s", first, good.URL())
	}
	ada.has(95_00)
}

func TestOneCopyTurnedAwayDoesNotSayThatAHedgedOrderFailed(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.open(ada.linkToPay(bram.address))
	ada.see("Check and pay")
	// The first copy is carried out. Its connection breaks only after the hedge has been turned away.
	ada.await(`const real = fetch;
		const fenced = () => Response.json({ answer: "not_now", code: "fenced", detail: "it is read-only" }, { status: 409 });
		let breakFirst;
		return (window.fetch = async (url, options) => {
			if (!options.body) return real(url, options);
			if (breakFirst) return setTimeout(breakFirst, 100), fenced();
			const broken = new Promise((resolve) => (breakFirst = resolve));
			await Promise.all([untilTaken(real)(url, { ...options, signal: null }), broken]);
			throw new TypeError();
		})`)
	ada.press("Pay 5.00")
	bram.see("105.00 KSD")
	ada.see("It is read-only")
	ada.lacks("Nothing was paid", "Not accepted")
}

// Chromium sends a request again, and tells no page, if a connection that it had used before breaks without an answer.
func TestABusyAnswerToTheBrowsersOwnRepeatDoesNotSayThatAnOrderFailed(t *testing.T) {
	w := calm(t)
	tap := w.tap(t, w.skerry.Nodes[0])
	ada, bram := w.enrolBehind(t, tap, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.open(ada.linkToPay(bram.address))
	ada.see("Check and pay")
	var copies atomic.Int32
	tap.intercept(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.Method != http.MethodPost {
			node.ServeHTTP(w, r)
			return
		}
		code := client.CodeFenced
		switch copies.Add(1) {
		case 1:
			node.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		case 2:
			code = client.CodeBusy
		}
		problem := client.NewProblem(code, "the answer is "+string(code))
		w.WriteHeader(problem.Status)
		json.NewEncoder(w).Encode(problem)
	})
	// On a slow machine the page might go round the tap.
	ada.await(`const real = fetch;
		return (window.fetch = (url, options) => real(options.body ? "/v1/orders" : url, options))`)
	ada.press("Pay 5.00")
	ada.see("The answer is fenced")
	ada.lacks("Nothing was paid", "Not accepted")
	tap.intercept(passOn)
	ada.see("Paid 5.00")
	bram.has(105_00)
}

// pretendNodes gives the page `scan(answer)`. That asks for a payee as a page that had just opened
// would, of nodes that answer as it says, and returns each door that was asked.
func (w *world) pretendNodes(t *testing.T) tab {
	phone := newDevice(t)
	phone.open(w.front(w.skerry) + "/")
	phone.await(`const { Network } = await import("/lib/network.js");
		await Network.load();
		window.reset = () => Promise.reject(new TypeError());
		return (window.scan = async (answer) => {
			const asked = [];
			window.fetch = async (url) => {
				const name = new URL(url).hostname.replace(/\.skerry\..*|\.islandline\..*/, "");
				return answer(asked.push(name), name);
			};
			await (await Network.load()).here.ask("/v1/payees/skerry-1-aaaa", { patient: true }).catch(() => {});
			return (window.sent = asked);
		})`)
	return phone
}

func TestATillKeepsTwoStandbys(t *testing.T) {
	till := calm(t).pretendNodes(t)
	till.await(`const { keepStandbys } = await import("/lib/standbys.js");
		return (window.standbys = () => {
			const region = { nodes: [{ id: 1 }, { id: 2 }, { id: 3 }], doors: [0, 1, 2, 3].map((n) => "https://node" + n + ".test") };
			const screen = new AbortController();
			let opened = 0;
			keepStandbys(region, screen.signal, () => 1, async () => opened++);
			screen.abort();
			return opened;
		})`)
	till.expect("it keeps two", `standbys() === 2`)
}
