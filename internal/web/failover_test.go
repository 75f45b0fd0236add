package web_test

import (
	_ "embed"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/localnet"
)

//go:embed testdata/failover.js
var failoverPlayer string

func TestThePagesFailOverAsTheTableSays(t *testing.T) {
	w := calm(t)
	phone := newDevice(t)
	phone.beforeEachPage(failoverPlayer)
	phone.open(w.front(w.skerry) + "/style/mark.svg") // Nothing runs there that could take the player's clock for its own.
	table := json.RawMessage(must(os.ReadFile("../lab/drill/phone/testdata/failover.json"))(t))
	if faults := phone.await(`return (await playFailovers(%s)).join("\n") || "none"`, table); faults != "none" {
		t.Error(faults)
	}
}

// knowsLabels has each later page of a device use them, and remember no node.
func (b tab) knowsLabels() {
	b.beforeEachPage(`if (isSecureContext) localStorage["doors/skerry"] = JSON.stringify({ waits: [], labels: true })`)
}

func TestWalletsAndATillPayThroughTwoSilentNodes(t *testing.T) {
	w := rough(t)
	ada, bram, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Cora")
	ada.knowsLabels()
	ada.beforeEachPage(`Math.random = () => 0.5`) // So she tries the nodes in order, which is the worst.
	ada.noteRequests()
	till := bram.till()
	till.knowsLabels()
	till.reload()
	till.see("Live", "Takings")
	link := till.charge("5", "Oars")
	check(t, w.skerry.Nodes[0].Pause())
	check(t, w.skerry.Nodes[1].Pause())

	ada.open(link)
	ada.see("Check and pay", "Bram") // A name is given only for a good pass.
	ada.expect("each hedge named all that were silent", `String(sent.slice(0, 4).map(({ hostname }) => hostname.split("skerry")[0])) ===
		",tried-0.node1.,tried-0-1.node2.,tried-0-1-2.node3." && sent[3].beside === 3`)
	ada.press("Pay 5.00")
	ada.see("Paid 5.00")
	till.see("Paid 5.00")

	till.press("Next sale")
	cora.open(till.charge("7", "Rope"))
	cora.press("Pay 7.00")
	cora.see("Paid 7.00")
	till.see("Paid 7.00", "Live")
	ada.has(95_00)
	bram.has(112_00)
}

// A stall has a till, and a wallet that pays it through whatever befalls the nodes between its scan and its tap.
type stall struct {
	buyer, seller member
	till          tab
	sales         int
}

func (w *world) openStall(t *testing.T) *stall {
	m := &stall{buyer: w.enrol(t, w.skerry, "Ada"), seller: w.enrol(t, w.skerry, "Bram")}
	m.buyer.knowsLabels()
	m.till = m.seller.till()
	m.till.knowsLabels()
	m.till.reload()
	m.till.see("Live", "Takings")
	return m
}

func (m *stall) sell(meanwhile func()) {
	m.buyer.open(m.till.charge("5", "Oars"))
	m.buyer.see("Check and pay", "Bram")
	meanwhile()
	m.buyer.press("Pay 5.00")
	m.buyer.see("Paid 5.00")
	m.till.see("Paid 5.00", "Live")
	m.till.press("Next sale")
	m.sales++
}

func (m *stall) wantEachPaidOnce() {
	m.buyer.has(charter.Amount(100_00 - m.sales*5_00))
	m.seller.has(charter.Amount(100_00 + m.sales*5_00))
}

func restart(t *testing.T, nodes ...*localnet.Node) {
	for _, node := range nodes {
		check(t, node.Start())
	}
	for _, node := range nodes {
		check(t, node.WaitReady(t.Context()))
	}
}

func TestAWalletAndATillPayThroughARollingRestart(t *testing.T) {
	w := rough(t)
	m := w.openStall(t)
	for _, node := range w.skerry.Nodes {
		m.sell(func() { check(t, node.Stop()) })
		m.sell(func() { restart(t, node) })
	}
	m.wantEachPaidOnce()
}

func TestAWalletAndATillPayThroughTwoNodesLossAndReturn(t *testing.T) {
	w := rough(t)
	m, lost := w.openStall(t), w.skerry.Nodes[:2]
	m.sell(func() { check(t, errors.Join(lost[0].Pause(), lost[1].Pause())) })
	m.buyer.await(`const { headers } = await fetch(%s); return headers.get("Region-Absent") === "1 2"`, w.origin(w.skerry, w.skerry.Nodes[2])+"/readyz")
	m.sell(func() {})
	m.sell(func() { check(t, errors.Join(lost[0].Kill(), lost[1].Kill())) })
	m.sell(func() { restart(t, lost...) })
	m.sell(func() {})
	m.wantEachPaidOnce()
}

func TestAWalletTakesToTheLabelsOnItsSecondVisitAndDoesWithoutThemIfTheyFail(t *testing.T) {
	w := calm(t)
	for fate, want := range map[string]string{"work": "skerry first.node skerry tried-0.node", "fail": "skerry first.node skerry skerry node"} {
		phone := w.pretendNodes(t)
		got := phone.await(`localStorage["doors/skerry"] = JSON.stringify({ waits: Array(5).fill(60000) });
			const names = [];
			const answer = (name) => (%s === "fail" && name.includes(".") ? reset() : Response.json({}, { headers: { "Region-Max-Level": 4 } }));
			for (let visit = 0; visit < 2; visit++) names.push(...(await scan((_, name) => answer(name))));
			localStorage["doors/skerry"] = JSON.stringify({ ...JSON.parse(localStorage["doors/skerry"]), since: 0 });
			names.push(...(await scan((n, name) => (n === 1 ? reset() : answer(name)))));
			return names.join(" ")`, fate)
		if got = strings.NewReplacer("1", "", "2", "", "3", "", "4", "", "5", "").Replace(got); got != want {
			t.Errorf("where labels %s, it dialled %s", fate, got)
		}
	}
}

// The drills' phones begin with what this one has learned.
func TestAWalletThatHasScannedOnceSinceEnrollingKnowsTheLabels(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	// So that no hedge beats the trial. The page that is open would write over this.
	ada.beforeEachPage(`if (isSecureContext) localStorage["doors/skerry"] = JSON.stringify({ ...JSON.parse(localStorage["doors/skerry"]), waits: Array(5).fill(60000) })`)
	ada.open(ada.linkToPay(bram.address))
	ada.see("Check and pay", "Bram")
	ada.expect("it knows that they work", `JSON.parse(localStorage["doors/skerry"]).labels === true`)
}

func TestATrialOfTheLabelsThatLosesToAHedgeIsMadeAgain(t *testing.T) {
	got := calm(t).pretendNodes(t).await(`localStorage["doors/skerry"] = JSON.stringify({ waits: [], lastTrial: 0 });
		const answer = (_, name) => (name.startsWith("first.") ? new Promise(() => {}) : Response.json({}, { headers: { "Region-Max-Level": 4 } }));
		return [(await scan(answer))[0], (await scan(answer))[0]].join(" ").replace(/\d/g, "")`)
	if got != "first.node first.node" {
		t.Errorf("two visits began at %s", got)
	}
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

func TestATillReliesOnItsStandbysOnlyWhileOneSpeaks(t *testing.T) {
	till := calm(t).pretendNodes(t)
	till.await(`const { relyOnStandbys } = await import("/lib/standbys.js");
		let now;
		Math.random = () => 0.5;
		performance.now = () => now;
		window.setTimeout = (then, delay) => ((now += delay), then());
		return (window.waits = async (heard) => ((now = 0), await relyOnStandbys(new Map(heard)), now))`)
	till.expect("with none open it returns at once", `(await waits([])) === 0`)
	till.expect("it returns when the last falls silent", `(await waits([["a", -2000], ["b", 0]])) === 3500`)
	till.expect("otherwise it returns after its pause", `(await waits([["a", 60000]])) === 5500`)
}

func TestAnOfficersPassIsNeverInAURL(t *testing.T) {
	desk := calm(t).pretendNodes(t)
	desk.await(`const { here } = await (await import("/lib/network.js")).Network.load();
		const key = await (await import("/lib/keys.js")).newKey();
		return (window.isInURL = async (office) => {
			Object.assign(here, { operators: [], treasurers: [], registrars: [], [office]: [key.id] });
			let asked;
			window.fetch = async (url) => ((asked = url), Response.json({}));
			await here.attempt("/v1/accounts/skerry-1-aaaa", { key, door: here.doors[1] });
			return asked.includes("pass=");
		})`)
	desk.expect("a member's is, at another origin", `await isInURL("members")`)
	for _, office := range []string{"operators", "treasurers", "registrars"} {
		desk.expect("that of "+office+" is not", `!(await isInURL("`+office+`"))`)
	}
}
