package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// The loop takes a plain request, and leaves to the Handler one that closes its connection.
var ways = map[string]string{"the loop": "Connection: keep-alive", "the Handler": "Connection: close"}

func TestEveryGenerationThatARequestNamesIsJudgedWhicheverWayItComes(t *testing.T) {
	r := start(t)
	for fields, want := range map[string]string{
		"Region-Generation: 0\r\nRegion-Generation: 9": `"left_behind":true`,
		"Region-Generation:":                           "is not a generation",
	} {
		for way, field := range ways {
			c := r.till(r.client.Nodes()[0])
			c.send(post(r.paymentText(), fields, field))
			if heard := c.hear(); !strings.Contains(heard, want) {
				t.Errorf("by %s, %q was answered %s", way, fields, heard)
			}
		}
	}
}

func TestAFeedTakesAParameterWithNoValueForAnEmptyOne(t *testing.T) {
	r := start(t)
	for _, query := range []string{"feed?after", "live?after=1&history"} {
		for way, field := range ways {
			var status int
			r.outwait(query, func() bool {
				c := r.till(r.client.Nodes()[0])
				defer c.NetConn().Close()
				c.send(fmt.Sprintf("GET /v1/accounts/%s/%s HTTP/1.1\r\nHost: r1\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n",
					r.address(alice), query, r.pass(r.Member(alice)), field))
				status = must(http.ReadResponse(c.in, nil))(t).StatusCode
				return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
			})
			if status != http.StatusOK {
				t.Errorf("by %s, %s was answered %d", way, query, status)
			}
		}
	}
}
