package web_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func (b tab) askToSuspend(treasurer charter.Key, button string) {
	b.Helper()
	digits := treasurer.String()
	b.press("Suspend " + digits[:4] + " " + digits[4:8])
	b.see("Only the trustees can undo that")
	b.look("suspend")
	b.press(button)
}

func TestTwoRegistrarsSuspendATreasurerFromTheirConsolesAndAgainAfterARestore(t *testing.T) {
	w := must(newWorld())(t) // No other test could share a world with no treasurer.
	t.Cleanup(func() { w.Close() })
	treasurer := w.skerry.Treasurer
	w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")
	first, second := w.console(t, "skerry-registrar-1"), w.console(t, "skerry-registrar-2")

	first.press("Officers")
	first.askToSuspend(treasurer.Key(), "Ask for its suspension")
	first.see("Still serves", "It takes a second officer")
	second.see("Suspension asked for")
	second.goTo("officers")
	second.askToSuspend(treasurer.Key(), "Suspend it now")
	second.see("Suspended", "suspension 1 of this key")
	second.look("suspended")
	_, err := w.skerry.Client().As(treasurer).Send(t.Context(), charter.Treasury, order.NewID(), order.SetLimit{Daily: 1})
	if client.CodeOf(err) != client.CodeNotEntitled {
		t.Fatalf("the suspended treasurer's order got %v", err)
	}
	w.console(t, "skerry-operator").see("has been suspended since")

	w.decree(t, "amend", "skerry", "--restart", "--fence", w.restoreSkerry(t, "backup"), "--destroyed")
	for _, console := range []tab{first, second} {
		console.reload()
		console.see("is not suspended, though that was asked for here")
	}
	first.askToSuspend(treasurer.Key(), "Ask for its suspension")
	first.see("Still serves")
	second.askToSuspend(treasurer.Key(), "Suspend it now")
	second.see("suspension 1 of this key")
	second.lacks("is not suspended")
}
