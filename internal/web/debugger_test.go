package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"
)

func TestNoDebuggerIsAttachedToAServiceWorker(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	for _, found := range must(chromedp.Targets(ada.ctx))(t) {
		if found.Type == "service_worker" && found.Attached {
			t.Errorf("a debugger is attached to %s, so a reload can hang as the edition changes", found.URL)
		}
	}
}
