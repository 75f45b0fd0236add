package web_test

import "testing"

func TestPastSalesAreNotShownUnderOtherDates(t *testing.T) {
	w := calm(t)
	bram := w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.open(bram.origin + "/till#past")
	till.see("Download as CSV", "Closing balance")
	till.await(`const day = document.querySelector("[name=first]"); day.value = "2020-01-01"; return day.dispatchEvent(new Event("input", { bubbles: true }))`)
	till.lacks("Download as CSV", "Closing balance")
}
