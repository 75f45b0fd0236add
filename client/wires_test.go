package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
)

func TestAClientBeginsOnHTTP2AndMovesToHTTP1OnceItIsBusy(t *testing.T) {
	var last atomic.Int64
	s := script(t, func(w http.ResponseWriter, r *http.Request) {
		if last.Swap(int64(r.ProtoMajor)) == 0 && r.ProtoMajor != 2 {
			t.Error("the first request did not share a connection")
		}
		accepts(w, r)
	})
	for last.Load() != 1 {
		if _, err := s.pay(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}
