package web_test

import "testing"

// Each step is kept for longer than an ordinary read is tried, and is then turned away.
func TestAMemberWhoHasPressedWaitsForABusyRegion(t *testing.T) {
	w := calm(t)
	phone := w.newDevice(t)
	phone.beforeEachPage(`{ const real = fetch, stalls = {};
		window.fetch = async (url, options) => {
			const [step] = /readyz|v1\/orders/.exec(url) ?? [];
			if (!step || sessionStorage[step]) return real(url, options);
			sessionStorage[step] = await (stalls[step] ??= new Promise((resolve) => setTimeout(resolve, 4500, true)));
			return Response.json({ answer: "busy", code: "busy", detail: "it is busy" }, { status: 503 });
		} }`)
	w.enrolOn(phone, w.skerry, w.front(w.skerry), "Ada").has(100_00)
}
