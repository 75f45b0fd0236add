package httpd

import (
	"strings"
	"testing"
)

func TestAFaultyHeadIsRefusedByTheLoopAndTheHandlerAlike(t *testing.T) {
	inEveryWay(t, func(t *testing.T, p pair) {
		for _, fields := range []string{"Host: a:x", "Host: [x", "Host: a@b", "Host: a\r\nTransfer-Encoding: identity"} {
			for _, more := range []string{"", "\r\nConnection: close"} {
				c := p.dial(p.ours)
				c.send("GET /pay HTTP/1.1\r\n" + fields + more + "\r\n\r\n")
				if answer := c.hear(); !strings.HasPrefix(answer, "400") {
					t.Errorf("with %q: %s", fields+more, answer)
				}
			}
		}
	})
}
