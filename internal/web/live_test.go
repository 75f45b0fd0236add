package web_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/order"
)

var credits = flag.Int("credits", 12_000, "how many times a flood credits one till")

// floodsMade counts the absent regions that have been used, since each has only one stream to Skerry.
var floodsMade atomic.Int32

// flood returns slices that credit a member of Skerry a hundredth, so many times.
func (w *world) flood(to member, count int) (slices [][]byte) {
	from := w.Regions[len(w.Regions)-int(floodsMade.Add(1))]
	keys := map[charter.NodeID]*charter.NodeKeys{}
	for _, node := range from.Nodes {
		keys[node.ID] = node.Keys
	}
	signers := &chartertest.Network{Charter: w.Charter, Regions: map[charter.RegionID]*chartertest.Region{from.ID: {Nodes: keys}}}
	source := certificatetest.NewSource(signers, from.ID, w.skerry.ID, certificate.Exports)
	for i := range count {
		source.Export(certificate.Export{Payer: 1, Payee: to.account, Amount: 1, Made: charter.TimeOf(time.Now()), Memo: fmt.Sprint("Wool #", i)})
	}
	checkpoint := source.Checkpoint(source.Size())
	for first := uint64(0); first < source.Size(); first += certificate.MaxRecords {
		slices = append(slices, source.SliceUnder(checkpoint, first, min(first+certificate.MaxRecords, source.Size())))
	}
	return slices
}

func (w *world) handIn(t *testing.T, slices [][]byte) {
	for _, slice := range slices {
		must(w.skerry.Client().HandIn(t.Context(), slice))(t)
	}
}

// spy has a page list its requests in `asked`. While `historyHeld`, reads of history wait.
func (b tab) spy() {
	b.await(`const real = fetch;
		window.asked = [];
		window.fetch = async (url, options) => {
			asked.push({ url, signal: options?.signal });
			while (window.historyHeld && url.includes("/history")) await new Promise((resolve) => setTimeout(resolve, 20));
			return real(url, options);
		};
		return true`)
}

func (b tab) setHidden(hidden bool) {
	b.await(`Object.defineProperty(document, "hidden", { value: %s, configurable: true });
		return document.dispatchEvent(new Event("visibilitychange"))`, json.RawMessage(strconv.FormatBool(hidden)))
}

func (b tab) mustDownloadEveryLineUpTo(last int) {
	b.Helper()
	rows := b.download()[1:]
	for i, row := range rows {
		if want := last - len(rows) + 1 + i; row[0] != strconv.Itoa(want) {
			b.Fatalf("row %d of the download is line %s, want %d", i, row[0], want)
		}
	}
	if eventsOfEnrolment := 3; len(rows) < last-eventsOfEnrolment {
		b.Errorf("the download has %d rows for %d lines", len(rows), last)
	}
}

// payments writes a count as the till does.
func payments(count int) string {
	digits := strconv.Itoa(count)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits + " payments"
}

func TestATillShowsASaleBeforeItHasReadAFloodAndEndsWithEveryLine(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	flood := w.flood(bram, *credits)
	till := bram.till()
	// Standbys open at random moments, and one that opened in the flood could not say that it skips only imports.
	till.beforeEachPage(`{ const real = fetch;
		window.fetch = async (url, options) => {
			while (window.historyHeld !== false && url.includes("/live?standby")) await new Promise((resolve) => setTimeout(resolve, 20));
			return real(url, options);
		} }`)
	till.reload()
	till.see("Live", "Takings")
	till.spy()
	// Nor could a feed that broke and was opened again. The test knows that it does, and says so for it.
	till.await(`const parse = JSON.parse;
		return (JSON.parse = (text) => {
			const data = parse(text), wasReopened = window.historyHeld && asked.some(({ url }) => url.includes("/live?quiet"));
			return wasReopened && data?.last && "after" in data ? { ...data, only_imports: true } : data;
		})`)
	sell := func(item string) {
		till.fill("Amount", "1")
		till.fill("For", item)
		till.press("Show the code")
		till.see("Waiting for payment")
		memo := till.memo()
		tapped := time.Now()
		w.pays(ada, bram, 1_00, memo)
		till.await(`return document.querySelector(".sale").textContent.includes("Paid")`)
		t.Logf("%s was shown as paid after %v", item, time.Since(tapped))
		till.press("Next sale")
	}
	till.await(`return (window.historyHeld = true)`)
	w.handIn(t, flood)
	sell("Herring")
	till.see("The newest payments may be missing")
	till.await(`return !(window.historyHeld = false)`)
	for _, item := range []string{"Oars", "Tar", "Rope"} {
		sell(item)
	}
	for read := 100_000; read < *credits; read += 100_000 { // A large flood takes longer than one wait.
		till.await(`return document.body.innerText.match(/([\d,]+) payments/)[1].replaceAll(",", "") >= %s`, json.RawMessage(strconv.Itoa(read)))
	}
	till.see(payments(*credits + 4))
	till.lacks("may be missing")
	till.mustDownloadEveryLineUpTo(int(must(bram.ledger.Account(t.Context(), bram.account))(t).Seq))

	bram.see("Rope")
	bram.await(`return document.querySelectorAll("li").length < 1000`) // The home screen gives up the rest.
}

func TestAHiddenTillHangsUpAndThenFindsASaleThatAFloodHasBuried(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	flood := w.flood(bram, 2*certificate.MaxRecords)
	till := bram.till()
	till.spy()
	till.setHidden(true)
	till.setHidden(false)
	till.charge("1", "Herring")
	memo := till.memo()
	till.setHidden(true)
	till.await(`return asked.length > 0 && asked.every(({ url, signal }) => !url.includes("/live") || signal.aborted)`)

	w.handIn(t, flood[:1])
	w.pays(ada, bram, 1_00, memo)
	w.handIn(t, flood[1:])
	till.await(`return (window.historyHeld = true)`)
	till.setHidden(false)
	till.see("Live", "cannot see payments just now")
	till.await(`return !(window.historyHeld = false)`)
	till.see("Paid 1.00 KSD", payments(2*certificate.MaxRecords+1))
}

func TestAPlainLineCostsAScreenNoRequest(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	bram.reload()
	bram.see("History")
	bram.spy()
	w.pays(ada, bram, 1_00, "Oars")
	bram.see("101.00 KSD", "Oars")
	bram.linger(2 * time.Second)
	if asked := bram.await(`return JSON.stringify(asked.map(({ url }) => url).filter((url) => !url.includes("/live")))`); asked != "[]" {
		t.Errorf("the home screen asked for %s", asked)
	}
	bram.flakyNetwork()
	bram.beforeEachPage(`window.network = "down"`)
	bram.reload()
	bram.see("101.00 KSD", "As of")
}

func TestATillWhoseFeedBreaksOffTriesAnotherDoorFirst(t *testing.T) {
	w := calm(t)
	till := w.enrol(t, w.skerry, "Bram").till()
	till.spy()
	till.await(`const real = fetch;
		window.fetch = async (url, options) => {
			const response = await real(url, options);
			if (!url.includes("/live")) return response;
			function transform(piece, out) {
				window.broken ??= { door: new URL(url).origin, asked: asked.length };
				out.error(new TypeError());
			}
			return new Response(response.body.pipeThrough(new TransformStream({ transform })), response);
		};
		return true`)
	till.setHidden(true)
	till.setHidden(false)
	verdict := till.await(`const next = window.broken && asked[broken.asked];
		return next && (new URL(next.url).origin === broken.door ? "the same" : "another")`)
	if verdict != "another" {
		t.Errorf("it tried %s door", verdict)
	}
}

func TestATillShowsEachSaleOnceThoughTwoOfItsNodesOnlyBeat(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	// Once they are cut off, the main feed and those of one other node only beat.
	till.await(`const real = fetch;
		window.feeds = new Set();
		window.fetch = async (url, options) => {
			const response = await real(url, options);
			if (!url.includes("/live") || !response.ok) return response;
			const feed = { node: response.headers.get("Region-Node").split(" ")[0], standby: url.includes("standby") };
			feeds.add(feed);
			options.signal.addEventListener("abort", () => feeds.delete(feed));
			function transform(piece, out) {
				const isCut = window.cutOff && (!feed.standby || feed.node === cutOff);
				out.enqueue(isCut ? new TextEncoder().encode(":\n\n") : piece);
			}
			return new Response(response.body.pipeThrough(new TransformStream({ transform })), response);
		};
		return true`)
	till.setHidden(true)
	till.setHidden(false)
	till.await(`return feeds.size === 3 && new Set([...feeds].map(({ node }) => node)).size === 3`)
	var rush []*order.Signed
	for i := range 64 {
		pay := order.Pay{To: charter.Address{Region: w.skerry.ID, Account: bram.account}, Amount: 1, Memo: fmt.Sprint("Rush #", i)}
		unsigned := order.Order{Network: w.Charter.Network, Region: w.skerry.ID, Account: ada.account, ID: order.NewID(), Body: pay}
		rush = append(rush, must(unsigned.Sign(ada.secret))(t))
	}
	ada.ledger.SubmitBatch(t.Context(), rush)
	till.see(payments(len(rush)) + ": 0.64")
	till.await(`return (window.cutOff = [...feeds].find(({ standby }) => standby).node)`)
	w.pays(ada, bram, 1, "")
	till.see(payments(len(rush)+1) + ": 0.65")
}
