package web_test

import "testing"

func TestAFirstClosingNeedsNoArchive(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.pays(ada, bram, 12_40, "herring")
	// All but the newest line are of an earlier day, and a page that goes back to them meets an archive that is out of reach.
	till.await(`const real = fetch;
		let today;
		window.fetch = async (url, options) => {
			const query = new URL(url, location).searchParams;
			if (query.has("until")) {
				today = String(query.get("before") - 1);
				return real(url.replace(/&until=\d+/, "").replace(/&before=\d+/, "&before=" + today), options);
			}
			if (query.get("before") === today && query.get("limit") !== "1" && query.get("in_reach") !== "true")
				return Response.json({ answer: "not_now", code: "cannot", detail: "The archive is away." }, { status: 422 });
			return real(url, options);
		};
		return true`)
	till.press("Close the day")
	till.see("1 payment 12.40", "Opening balance 100.00")
	till.press("Close it now")
	till.see("Closing 1", "Takings 12.40")
}

func TestTodaysMistakeIsAskedBackAndReturnedWithoutTheArchive(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	w.pays(ann, bo, 30_00, "rent")
	for _, m := range []member{ann, bo} { // Whatever reaches back further than a month meets an archive that is away.
		m.beforeEachPage(`{ const real = fetch;
			window.fetch = async (url, options) => {
				const query = new URL(url, location).searchParams;
				if (!query.has("from") || Date.now() - query.get("from") < 30 * 864e5) return real(url, options);
				if (query.get("in_reach") !== "true") return Response.json({ answer: "not_now", code: "cannot", detail: "The archive is away." }, { status: 422 });
				const answer = await real(url, options);
				return answer.ok ? Response.json({ ...(await answer.json()), out_of_reach: true }, { headers: answer.headers }) : answer;
			} }`)
		m.reload()
	}
	ann.beginToAskBack("rent")
	ann.press("Send the request")
	bo.press("See the request")
	bo.press("Return it")
	bo.see("Returned 30.00")
}
