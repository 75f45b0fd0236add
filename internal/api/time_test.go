package api_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

func TestEveryAnswerTellsTheRegionsTime(t *testing.T) {
	r := start(t)
	const origin = "Origin: https://r2.example"
	began := charter.TimeOf(time.Now().Add(-time.Minute))
	express := r.expressTill(r.client.Nodes()[0])
	express.send(post(r.paymentText()), post("{}"))
	answers := map[string]http.Header{
		"a read":         r.request("GET /v1/charter", "", nil).Header,
		"a missing pass": r.request("GET /v1/accounts", "", nil).Header,
		"a missing page": r.request("GET /v1/nothing", "", nil).Header,
		"a page's call":  r.request("GET /readyz", "", nil, origin).Header,
	}
	for _, name := range []string{"a payment on the fast path", "an error on the fast path"} {
		answer := must(http.ReadResponse(express.in, nil))(t)
		answer.Body.Close()
		answers[name] = answer.Header
	}
	ended := charter.TimeOf(time.Now().Add(time.Minute))
	for name, header := range answers {
		told, _ := strconv.ParseInt(header.Get(client.TimeHeader), 10, 64)
		if charter.Time(told) < began || charter.Time(told) > ended {
			t.Errorf("%s was answered with the time %q", name, header.Get(client.TimeHeader))
		}
	}
	if exposed := answers["a page's call"].Get("Access-Control-Expose-Headers"); exposed != client.TimeHeader {
		t.Errorf("a page of another origin may read only %q", exposed)
	}
}
