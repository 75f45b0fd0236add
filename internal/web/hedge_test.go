package web_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/localnet"
)

// neverHedge has each later page believe that answers usually take a minute, so that a test
// which counts the requests to one node gets the same count on a slow machine.
func (b tab) neverHedge() {
	b.beforeEachPage(`if (isSecureContext) localStorage["doors/skerry"] = JSON.stringify({ waits: Array(5).fill(60000) })`)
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
	port := m.await(`return new URL(JSON.parse(localStorage["doors/skerry"]).door).port`)
	has := func(node *localnet.Node) bool { return strings.HasSuffix(node.URL(), ":"+port) }
	return w.skerry.Nodes[slices.IndexFunc(w.skerry.Nodes, has)]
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
	ada.open(ada.origin + "/")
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

	ada.beforeEachPage(`{ const now = Date.now; Date.now = () => now() + 6 * 60e3 }`)
	ada.open(link)
	ada.see("Check and pay")
	ada.expect("after some minutes it tries the front door again", `sent[0].hostname === location.hostname`)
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
		// A real body is read in a later task, which a hedge's timer could overtake.
		const turnAway = (code) => Object.assign(new Response(null, { status: 503 }), { json: async () => ({ answer: "busy", code, detail: code }) });
		window.busy = () => turnAway("busy");
		window.unavailable = () => turnAway("unavailable");
		window.reset = () => Promise.reject(new TypeError());
		window.after = (wait, { signal }) => new Promise((resolve, reject) => {
			setTimeout(() => resolve(Response.json({})), wait);
			signal.addEventListener("abort", reject);
		});
		return (window.scan = async (answer, patient = true) => {
			const asked = [];
			window.fetch = async (url, options) => answer(asked.push(new URL(url).hostname.split(".")[0]), options);
			await (await Network.load()).here.ask("/v1/payees/skerry-1-aaaa", { patient }).catch(() => {});
			return (window.sent = asked);
		})`)
	return phone
}

func TestAPhoneStaysOnItsConnectionThroughABusyAnswerOrTwo(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.expect("it moved on at the third", `await scan((n) => (n <= 3 ? busy() : Response.json({}))),
		/^skerry,skerry,skerry,node\d$/.test(sent)`)
}

func TestAPhoneLeavesTwoUnavailableNodesAtOnceButNotAThird(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.await(`const { prototype } = (await import("/lib/backoff.js")).Backoff;
		const { after } = prototype;
		window.pausedAfter = [];
		prototype.after = function (problem) {
			pausedAfter.push(asked);
			return after.call(this, problem);
		};
		return (localStorage["doors/skerry"] = JSON.stringify({ waits: Array(5).fill(60000) }))`)
	phone.expect("it moved on at each", `await scan((n) => ((window.asked = n) <= 3 ? unavailable() : Response.json({}))),
		sent[0] === "skerry" && sent.length === 4 && new Set(sent).size === 4`)
	phone.expect("it paused only after the third", `String(pausedAfter) === "3"`)
}

func TestAScanThatAnUnavailableNodeSendsOnAsksEveryCrowdedOneInItsFirstAttempt(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.await(`return ((await import("/lib/backoff.js")).Backoff.prototype.after = () => Infinity)`)
	phone.await(`return scan((n) => (n === 1 ? unavailable() : n < 6 ? reset() : Response.json({})))`)
	phone.expect("it reached the last", `new Set(sent).size === 6`)
}

func TestPhonesThatLeaveANodeSpreadOverTheOthers(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	// Twenty fair draws from five are all alike once in 10^13.
	phone.await(`window.chosen = new Set();
		for (let i = 0; i < 20; i++) {
			localStorage.removeItem("doors/skerry");
			chosen.add((await scan((n) => (n === 1 ? reset() : Response.json({}))))[1]);
		}
		return true`)
	phone.expect("they chose different nodes", `chosen.size > 1`)
}

func TestAScanThatIsTurnedAwayEverywhereEndsAfterAFewAttempts(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.expect("resets bring at most seven attempts", `(await scan(reset)).length <= 7`)
	phone.expect("so do busy answers", `(await scan(busy)).length <= 7`)
}

func TestAScansLastAttemptIsAtTheFrontDoorOrIfItHadAPlaceAtTheLastMoment(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.await(`(await import("/lib/backoff.js")).Backoff.prototype.after = () => 0;
		const real = setTimeout;
		Object.assign(window, { now: 0, pauses: [], setTimeout: (then, pause) => (pauses.push(pause), real(then, pause)) });
		return (performance.now = () => now)`)
	phone.expect("one that was never kept went back", `await scan(reset), sent.lastIndexOf("skerry") === 5`)
	phone.await(`return scan(() => ((now = 28877), reset()))`)
	phone.expect("one that was dropped waited until 29 s", `sent.length === 6 && sent.lastIndexOf("skerry") === 0 && pauses.includes(123)`)
}

func TestNoMoreThanThreeNodesAreAskedByNameWhenEveryNodeIsSilent(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.await(`const signals = [];
		window.givenUp = 0;
		return scan((_, options) => {
			signals.push(options.signal);
			givenUp += signals.filter(({ aborted }) => aborted).length;
			return after(60000, options);
		}, false)`)
	phone.expect("three were beside the front door, and then the read ended", `sent.length === 4 && sent[0] === "skerry"`)
	phone.expect("none lost its place in a queue to a later one", `givenUp === 0`)
}

func TestAScanKeepsItsFirstCopyThroughAStallOfTenSeconds(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.await(`return scan((n, options) => after(n === 1 ? 11000 : 60000, options).then((answer) => ((window.answered = n), answer)))`)
	phone.expect("the first was answered", `window.answered === 1`)
}

func TestAScanGoesOnThoughOnlySilentNodesAreLeftInFlight(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.await(`return scan((n, options) => (n <= 2 ? after(60000, options) : n <= 6 ? busy() : Response.json({})))`)
	phone.expect("a node that had been busy was asked again", `sent.length === 7 && sent.slice(2, 6).includes(sent[6])`)
}

func TestAPhoneWhoseFirstNodeIsSilentAsksCrowdedOnesAgainOneAtATime(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.await(`return scan((n, options) => {
		if (n === 1) return after(60000, options);
		if (n === 2) setTimeout(() => (window.isOver = true), 4000);
		return window.isOver ? Response.json({}) : reset();
	})`)
	phone.expect("it backed off, and was let in while its first copy waited", `sent.length <= 7 && sent.lastIndexOf("skerry") === 0`)
}

// At the front door it would look new, and go before all who had come since.
func TestAPhoneThatLosesItsPlaceComesBackByName(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	phone.await(`let evict;
		return scan((n) => {
			if (n === 1) return new Promise((_, reject) => (evict = reject));
			if (n === 4) setTimeout(evict, 0, new TypeError());
			return n <= 4 ? reset() : Response.json({});
		})`)
	phone.expect("it asked a node by name", `sent.length === 5 && sent[4] !== "skerry"`)
}

func TestAPhoneOnASlowLinkLearnsNotToHedge(t *testing.T) {
	phone := calm(t).pretendNodes(t)
	// A handshake and a request, at 300 ms a round trip. The page's timers fire in order, however slow the machine.
	const slowly = `(await scan((_, options) => after(900, options))).length`
	phone.expect("it hedges at first", slowly+` > 1`)
	phone.expect("the next scan asks one node", slowly+` === 1`)
	phone.await(`return scan(() => Response.json({}))`)
	phone.expect("one quick answer does not undo that", slowly+` === 1`)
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
