package client_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"kestrelsound.coop/islandline/client"
)

// The TypeScript client and the pages run the same vectors.
func TestDoubtEndsAsTheVectorsSay(t *testing.T) {
	var vectors struct {
		Rows []struct {
			Earlier client.Earlier
			Answer  client.Answer
			Code    client.Code
			Receipt bool
			Verdict string
		}
	}
	text, err := os.ReadFile("testdata/doubt.json")
	if err := errors.Join(err, json.Unmarshal(text, &vectors)); err != nil || len(vectors.Rows) == 0 {
		t.Fatal("no vectors:", err)
	}
	for _, row := range vectors.Rows {
		problem := client.NewProblem(row.Code, "")
		if row.Receipt {
			problem.Receipt = &client.Receipt{Refusal: row.Code}
		}
		if doubt := problem.LeavesDoubt(row.Earlier); problem.Answer != row.Answer || doubt != (row.Verdict == "unknown") {
			t.Errorf("%+v: the answer is %s, and doubt is %t", row, problem.Answer, doubt)
		}
	}
}
