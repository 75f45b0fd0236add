package web_test

import "testing"

func TestAFirstClosingNeedsNoArchive(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	// The first two lines are of an earlier day, and a page that goes back to them meets an archive that is out of reach.
	till.beforeEachPage(`{
		const real = window.fetch;
		window.fetch = async (url, options) => {
			const query = new URL(url, location.href).searchParams;
			if (query.has("until")) return real(url.replace(/&before=\d+/, "").replace(/&until=\d+/, "&before=3"), options);
			if (query.get("before") === "3" && query.get("limit") !== "1" && query.get("in_reach") !== "true")
				return Response.json({ answer: "busy", code: "unavailable", archived: true }, { status: 503 });
			return real(url, options);
		};
	}`)
	till.reload()
	w.pays(ada, bram, 12_40, "herring")
	till.press("Close the day")
	till.see("1 payment 12.40", "Opening balance 100.00")
	till.press("Close it now")
	till.see("Closing 1", "Takings 12.40")
}
