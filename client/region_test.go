package client_test

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A scripted region is servers that misbehave on cue. Real nodes are met in the
// tests of the API.
type scripted struct {
	*client.Client
	network *chartertest.Network
	servers []*httptest.Server

	mu       sync.Mutex
	attempts []client.Attempt
}

var payer = charter.SecretFromSeed([32]byte{1})

func script(t *testing.T, nodes ...http.HandlerFunc) *scripted {
	t.Helper()
	s := &scripted{network: chartertest.New("client", 2)}
	var addresses []string
	for _, node := range nodes {
		server := httptest.NewUnstartedServer(node)
		server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
		server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 8192}
		server.StartTLS()
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		s.servers, addresses = append(s.servers, server), append(addresses, server.URL)
	}
	s.network.Charter.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.servers[0].Certificate().Raw}))
	region, err := client.New(client.Config{Charter: s.network.Charter, Region: 1, Nodes: addresses, Observe: func(a client.Attempt) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.attempts = append(s.attempts, a)
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(region.Close)
	s.Client = region.As(payer)
	return s
}

func (s *scripted) attemptsAt(node int) (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, attempt := range s.attempts {
		if attempt.Node == node {
			count++
		}
	}
	return count
}

var herring = order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1240, Memo: "herring"}

func (s *scripted) pay(ctx context.Context) (client.Receipt, error) {
	return s.Send(ctx, 1, order.NewID(), herring)
}

// payUntil pays, and gives up once that many attempts have ended.
func (s *scripted) payUntil(t *testing.T, attempts int) error {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	ended := make(chan bool, 100)
	_, err := s.Observing(func(client.Attempt) {
		if ended <- true; len(ended) == attempts {
			giveUp()
		}
	}).Send(ctx, 1, order.NewID(), herring)
	return err
}

func accepts(w http.ResponseWriter, r *http.Request) {
	var payment client.Payment
	json.NewDecoder(r.Body).Decode(&payment)
	json.NewEncoder(w).Encode(client.Receipt{ID: payment.ID, Balance: 7, Time: charter.TimeOf(time.Now())})
}

func says(answer client.Answer, code client.Code) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusUnprocessableEntity)
		json.NewEncoder(w).Encode(client.Problem{Answer: answer, Code: code})
	}
}

func hangs(_ http.ResponseWriter, r *http.Request) {
	io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func dies(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

// inTurn plays each part once, and the last for ever. Probes are not counted.
func inTurn(parts ...http.HandlerFunc) http.HandlerFunc {
	var mu sync.Mutex
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			return
		}
		mu.Lock()
		part := parts[0]
		if len(parts) > 1 {
			parts = parts[1:]
		}
		mu.Unlock()
		part(w, r)
	}
}
