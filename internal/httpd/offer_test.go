package httpd

import (
	"strings"
	"testing"
)

func TestTheLoopOffersOnlyOneWholePlainRequest(t *testing.T) {
	heads, whole := newHeadReader(), post("money", "Trace: 1")
	unusual := []string{
		whole + "x", whole + whole, post(strings.Repeat("x", SmallBody+1)),
		post("money", "Connection: close"), post("money", "Expect: 100-continue"), post("money", "Content-Length: 5"),
		post("", strings.Repeat("A: b\r\n", maxFields)+"A: b"), post("", "A: "+strings.Repeat("b", maxHeadBytes)),
		strings.Replace(whole, "1.1", "1.0", 1), strings.Replace(whole, "POST", "PUT", 1), strings.Replace(whole, "r1", "r 1", 1),
		"POST /pay HTTP/1.1\r\nHost: r1\r\nTransfer-Encoding: chunked\r\n\r\n",
		strings.Replace(whole, "r1", "r1:x", 1), strings.Replace(whole, "r1", "[r1", 1), get("/payees/.."), get("/payees/./feed"), get("/\x7f"),
		"GET / HTTP/1.1\r\nHost: r1\r\ntransfer-encoding: identity\r\n\r\n",
	}
	for cut := range len(whole) {
		unusual = append(unusual, whole[:cut])
	}
	for _, data := range unusual {
		if heads.read([]byte(data)) != nil {
			t.Errorf("it offers %.200q", data)
		}
		r := heads.read([]byte(whole))
		if r == nil || r.Method != "POST" || string(r.Target) != "/pay" || string(r.Header("Trace")) != "1" || string(r.Body) != "money" {
			t.Fatalf("after %.200q it read %+v", data, r)
		}
		if r = heads.read([]byte(get("/"))); r == nil || r.Header("Trace") != nil || len(r.Body) > 0 {
			t.Fatalf("the next request was read as %+v", r)
		}
	}
}
