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
