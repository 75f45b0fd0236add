package client_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAnHTTP1ConnectionBringsEitherPaymentsOrTheRest(t *testing.T) {
	var methods sync.Map // by connection
	var payments, reads atomic.Int64
	s := script(t, func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 1 {
			if first, _ := methods.LoadOrStore(r.RemoteAddr, r.Method); first != r.Method {
				t.Errorf("a %s follows a %s", r.Method, first)
			}
			map[string]*atomic.Int64{"POST": &payments, "GET": &reads}[r.Method].Add(1)
		}
		accepts(w, r)
	})
	for payments.Load() < 10 || reads.Load() < 10 {
		receipt, err := s.pay(t.Context())
		if err == nil {
			_, err = s.Order(t.Context(), 1, receipt.ID)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
