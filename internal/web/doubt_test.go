package web_test

import (
	"os"
	"testing"
)

// An outbox also sends cancellations, so every earlier attempt of a page's shares only the id.
func TestThePagesEndDoubtAsTheVectorsSay(t *testing.T) {
	w := calm(t)
	wrong := w.enrol(t, w.skerry, "Ada").await(`const { outcome } = await import("/lib/attempt.js"), { Problem } = await import("/lib/problem.js");
		const rows = JSON.parse(%s).rows.filter(({ earlier }) => earlier !== "same bytes");
		return JSON.stringify([rows.length > 0, rows.filter(({ earlier, answer, code, receipt, verdict }) => {
			const reply = new Problem({ answer, code, detail: code, receipt: receipt && { id: "1", refusal: code } });
			const isSure = ["refused", "declined"].includes(outcome(reply, earlier !== "none").state);
			// A browser repeats a request unseen, so a page can never know that a busy attempt was the first.
			return isSure !== (verdict === "not applied" && answer !== "busy");
		})])`, string(must(os.ReadFile("../../client/testdata/doubt.json"))(t)))
	if wrong != "[true,[]]" {
		t.Errorf("whether there are rows, and those that the pages judge otherwise: %s", wrong)
	}
}
