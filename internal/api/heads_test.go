package api

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
)

const payments = "POST /v1/payments HTTP/1.1\r\nHost: r1\r\n"

func FuzzAPaymentIsCutWhereNetHTTPWouldCutIt(f *testing.F) {
	f.Add([]byte(payments + "Content-Length: 2\r\n\r\n{}GET"))
	f.Add([]byte(payments + "Content-Length: 3\r\n\r\n{}"))
	f.Add([]byte(payments + "Content-Length: 2\n\n{}\r\n\r\n{}"))
	f.Add([]byte(payments + "Content-Length: 2\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"))
	var known heads
	f.Fuzz(func(t *testing.T, arrived []byte) {
		body, size := known.cutPayment(arrived)
		if size == 0 {
			return
		}
		in := bufio.NewReader(bytes.NewReader(arrived))
		r, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		want, err := io.ReadAll(r.Body)
		if rest, _ := io.ReadAll(in); err != nil || !bytes.Equal(body, want) || !bytes.Equal(arrived[size:], rest) {
			t.Errorf("cut %q at %d; the body is %q, %v", body, size, want, err)
		}
	})
}

func TestHeadsThatAllDifferAreNotAllKept(t *testing.T) {
	var known heads
	for i := range 2 * headsKept {
		if body, _ := known.cutPayment(fmt.Appendf(nil, "%sTrace: %d\r\nContent-Length: 2\r\n\r\n{}", payments, i)); string(body) != "{}" {
			t.Fatalf("the body is %q", body)
		}
	}
	if len(known.bodyBytes) > headsKept {
		t.Errorf("%d are kept", len(known.bodyBytes))
	}
}
