package phone

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A stage is two pretend nodes, and a log of what a page asked them and was told.
type stage struct {
	device *Device
	mu     sync.Mutex
	log    []string
}

func (s *stage) note(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.log = append(s.log, fmt.Sprintf(format, args...))
}

func (s *stage) Read(Reading)                           {}
func (s *stage) Line(line client.Line)                  { s.note("line %d", line.Seq) }
func (s *stage) Dropped(node int, _ time.Time, _ error) { s.note("dropped by %d", node) }

func (s *stage) mustHave(t *testing.T, want ...string) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.log, want) {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(s.log, "\n"), strings.Join(want, "\n"))
	}
}

var member = charter.Address{Region: 1, Account: 1}

func newStage(t *testing.T, protocol string, answer func(node int, w http.ResponseWriter, r *http.Request)) *stage {
	key, err1 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{DNSNames: []string{"skerry.test", "*.skerry.test"}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err2 := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	network := &charter.Charter{
		Authority: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		Regions:   []charter.Region{{ID: 1, Name: "skerry", Hostname: "skerry.test", Nodes: []charter.Node{{ID: 1}, {ID: 2}}}},
	}
	s := new(stage)
	var addresses []string
	for node := range 2 {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.TLS.NegotiatedProtocol != protocol || r.TLS.DidResume {
				t.Errorf("a request came by %s, resumed %t", r.Proto, r.TLS.DidResume)
			}
			if strings.HasPrefix(r.URL.Path, "/v1/") {
				s.note("%d %s %s", node, r.Method, strings.Replace(r.URL.RequestURI(), network.FormatAddress(member), "A", 1))
			}
			if strings.HasPrefix(r.URL.Path, "/v1/") && r.Method != http.MethodOptions {
				answer(node, w, r)
			}
		}))
		server.EnableHTTP2 = protocol == "h2"
		server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
		server.StartTLS()
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	s.device = NewSite(network, 1, addresses).NewDevice(member, charter.NewSecret(), 0, s)
	return s
}

func inBothProtocols(t *testing.T, test func(t *testing.T, protocol string)) {
	for _, protocol := range []string{"h2", "http/1.1"} {
		t.Run(protocol, func(t *testing.T) { test(t, protocol) })
	}
}

func sayBusy(w http.ResponseWriter) {
	problem := client.NewProblem(client.CodeUnavailable, "busy")
	w.WriteHeader(problem.Status)
	_ = json.NewEncoder(w).Encode(problem)
}

func anOrder(t *testing.T) *order.Signed {
	signed, err := order.Order{Region: 1, Account: 1, ID: order.NewID(), Body: order.Pay{To: member, Amount: 1}}.Sign(charter.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestABusyNodeSendsAPhoneFromDoorToDoorAndItStaysAtTheOneThatAnswers(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		s := newStage(t, protocol, func(node int, w http.ResponseWriter, _ *http.Request) {
			if node == 0 {
				sayBusy(w)
				return
			}
			fmt.Fprint(w, "{}")
		})
		scanning := s.device.Scan(t.Context(), member)
		_, paying := s.device.Pay(t.Context(), anOrder(t))
		if err := errors.Join(scanning, paying); err != nil {
			t.Fatal(err)
		}
		s.mustHave(t, "0 GET /v1/charter", "0 GET /v1/payees/A",
			"0 OPTIONS /v1/payees/A", "0 GET /v1/payees/A", "1 OPTIONS /v1/payees/A", "1 GET /v1/payees/A", "1 POST /v1/orders")
		if trips := s.device.RoundTrips(); trips < 7+2*3 {
			t.Errorf("seven requests on three connections took %d round trips", trips)
		}
	})
}

func TestAnOrderThatOnceGotNoAnswerIsNeverCalledBusy(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		s := newStage(t, protocol, func(node int, w http.ResponseWriter, _ *http.Request) {
			if node == 0 {
				panic(http.ErrAbortHandler)
			}
			sayBusy(w)
			time.AfterFunc(firstBackOff/2, giveUp)
		})
		if _, err := s.device.Pay(ctx, anOrder(t)); !errors.Is(err, client.ErrUnknown) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestAFeedThatEndsIsTakenUpAfterTheLastLineThatWasInTurn(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		s := newStage(t, protocol, func(_ int, w http.ResponseWriter, r *http.Request) {
			switch r.URL.Query().Get("after") {
			case "":
				fmt.Fprint(w, `{"seq": 9, "lines": [{"seq": 1}]}`)
			case "1":
				fmt.Fprint(w, "data: {\"seq\": 2}\n\ndata: {\"seq\": 4}\n\n")
			default:
				leave()
			}
		})
		s.device.Home(ctx, func() {})
		s.mustHave(t, "0 GET /v1/accounts/A", "0 GET /v1/accounts/A/history?newest_first=true&limit=50&before=0&history=",
			"0 GET /v1/accounts/A/feed?after=1&history=", "line 2", "line 4", "dropped by 0",
			"0 GET /v1/accounts/A", "0 GET /v1/accounts/A/feed?after=2&history=")
	})
}
