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
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A stage is two pretend nodes, and a log of what a page asked them and was told.
type stage struct {
	device *Device
	onLine func(client.Line)
	mu     sync.Mutex
	log    []string
}

func (s *stage) note(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.log = append(s.log, fmt.Sprintf(format, args...))
}

func (s *stage) Read(Reading)                           {}
func (s *stage) Dropped(node int, _ time.Time, _ error) { s.note("dropped by %d", node) }

func (s *stage) Line(line client.Line, _ time.Time) {
	s.note("line %d", line.Seq)
	if s.onLine != nil {
		s.onLine(line)
	}
}

func (s *stage) hedgeAfter(wait time.Duration) {
	s.device.doors.waits = slices.Repeat([]time.Duration{wait}, waitsKept)
}

func (s *stage) mustHave(t *testing.T, want ...string) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.log, want) {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(s.log, "\n"), strings.Join(want, "\n"))
	}
}

var passInURL = regexp.MustCompile(`pass=[\w.]+`)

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
				s.note("%d %s %s", node, r.Method, strings.Replace(passInURL.ReplaceAllString(r.URL.RequestURI(), "pass"), network.FormatAddress(member), "A", 1))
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
	s.device.doors.queue = []door{front, 2, 1}
	s.hedgeAfter(time.Minute) // Or a slow machine would add to the log.
	return s
}

func inBothProtocols(t *testing.T, test func(t *testing.T, protocol string)) {
	for _, protocol := range []string{"h2", "http/1.1"} {
		t.Run(protocol, func(t *testing.T) { test(t, protocol) })
	}
}

func say(w http.ResponseWriter, code client.Code) {
	problem := client.NewProblem(code, "not now")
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

func TestAPhoneLeavesANodeThatStaysBusyForAnotherAndStaysThere(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		s := newStage(t, protocol, func(node int, w http.ResponseWriter, _ *http.Request) {
			if node == 0 {
				say(w, client.CodeBusy)
				return
			}
			fmt.Fprint(w, "{}")
		})
		if err := s.device.Scan(t.Context(), member); err != nil {
			t.Fatal(err)
		}
		if _, err := s.device.Pay(t.Context(), anOrder(t)); err != nil {
			t.Fatal(err)
		}
		s.mustHave(t, "0 GET /v1/payees/A?recent=true", "0 GET /v1/payees/A?recent=true", "0 GET /v1/payees/A?recent=true", "1 GET /v1/payees/A?recent=true&pass", "1 POST /v1/orders?pass")
		if trips := s.device.RoundTrips(); trips < 5+2*2 {
			t.Errorf("five requests on two connections took %d round trips", trips)
		}
	})
}

func TestAPhoneIsAnsweredByOneNodeWhileAnotherHangs(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		s := newStage(t, protocol, func(node int, w http.ResponseWriter, r *http.Request) {
			if node == 0 {
				<-r.Context().Done()
				return
			}
			fmt.Fprint(w, "{}")
		})
		s.hedgeAfter(0)
		// Without a hedge, the one attempt would last until its deadline, and the scan would end there.
		if err := s.device.Scan(t.Context(), member); err != nil {
			t.Fatal(err)
		}
	})
}

// The stall ends the moment that the phone first hangs up, however long that takes.
func TestAScanIsAnsweredAfterAStallOfUnderTenSeconds(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	s := newStage(t, "http/1.1", func(_ int, w http.ResponseWriter, r *http.Request) {
		if !over.Load() {
			<-r.Context().Done()
			over.Store(true)
			panic(http.ErrAbortHandler)
		}
		fmt.Fprint(w, "{}")
	})
	s.hedgeAfter(time.Minute)
	if err := s.device.Scan(t.Context(), member); err != nil {
		t.Errorf("the scan gave up: %v", err)
	}
}

func TestAHedgedOrderIsInDoubtIfOneCopyIsDeclinedAndAnotherUnknown(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	declined := make(chan struct{})
	decline := sync.OnceFunc(func() { close(declined) })
	var orders atomic.Int32
	s := newStage(t, "http/1.1", func(_ int, w http.ResponseWriter, _ *http.Request) {
		switch orders.Add(1) {
		case 1:
			<-declined
			say(w, client.CodeUnknown)
			return
		case 4: // There are three doors, so this is of a second attempt.
			giveUp()
		}
		say(w, client.CodeFenced)
		decline()
	})
	s.hedgeAfter(0)
	if _, err := s.device.Pay(ctx, anOrder(t)); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAnOrderThatOnceGotNoAnswerIsNeverCalledBusy(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		s := newStage(t, protocol, func(node int, w http.ResponseWriter, _ *http.Request) {
			if node == 0 {
				panic(http.ErrAbortHandler)
			}
			say(w, client.CodeUnavailable)
			time.AfterFunc(firstPause/2, giveUp)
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
			if r.URL.Query().Has("after") {
				leave()
				return
			}
			fmt.Fprint(w, "event: account\ndata: {\"seq\": 1}\n\ndata: {\"seq\": 1}\n\n:\n\n")
			fmt.Fprint(w, "data: {\"seq\": 2}\n\ndata: {\"seq\": 4}\n\n")
		})
		s.device.Home(ctx, func() {})
		s.mustHave(t, "0 GET /v1/accounts/A/live?quiet=true", "line 2", "line 4", "dropped by 0",
			"0 GET /v1/accounts/A/live?quiet=true&after=2&history=")
	})
}

func TestLinesThatAFeedSkipsAreReadAndToldInOrder(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		s := newStage(t, protocol, func(_ int, w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/history") {
				fmt.Fprint(w, `{"lines": [{"seq": 3}, {"seq": 2}, {"seq": 1}]}`)
				return
			}
			fmt.Fprint(w, "event: account\ndata: {}\n\n:\n\n")
			fmt.Fprint(w, "event: skip\ndata: {\"last\": 2, \"only_imports\": true}\n\ndata: {\"seq\": 3, \"kind\": \"received\"}\n\n:\n\n")
			w.(http.Flusher).Flush()
			<-ctx.Done()
		})
		s.onLine = func(line client.Line) {
			if line.Seq == 3 {
				leave()
			}
		}
		s.device.Home(ctx, func() {})
		s.mustHave(t, "0 GET /v1/accounts/A/live?quiet=true",
			"0 GET /v1/accounts/A/history?newest_first=true&limit=3&before=4&history=&in_reach=true", "line 1", "line 2", "line 3")
	})
}

func TestAFeedThatBreaksOffIsTakenUpAtAnotherNode(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		s := newStage(t, protocol, func(_ int, w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("after") {
				leave()
				return
			}
			fmt.Fprint(w, "event: account\ndata: {\"seq\": 1}\n\ndata: {\"seq\": 1}\n\n:\n\n")
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		})
		s.device.Home(ctx, func() {})
		if last := s.log[len(s.log)-1]; !strings.HasPrefix(last, "1 GET /v1/accounts/A/live?quiet=true&after=1") {
			t.Errorf("it went on with %q", last)
		}
	})
}

func TestATillWhoseNodeOnlyBeatsIsToldOfASaleByAnother(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		ctx, leave := context.WithTimeout(t.Context(), time.Minute)
		defer leave()
		s := newStage(t, protocol, func(node int, w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, "event: account\ndata: {}\n\n:\n\n")
			if node == 1 {
				fmt.Fprint(w, "data: {\"seq\": 1, \"kind\": \"received\"}\n\n")
			}
			for sleep(r.Context(), longestSilence/50) {
				fmt.Fprint(w, ":\n\n")
				w.(http.Flusher).Flush()
			}
		})
		s.onLine = func(client.Line) { leave() }
		s.device.Till(ctx, func() {})
		s.mustHave(t, "0 GET /v1/accounts/A/live?quiet=true", "1 GET /v1/accounts/A/live?standby=true&after=0&history=&pass", "line 1")
	})
}

func TestALineThatTwoFeedsBringIsToldOnce(t *testing.T) {
	s := new(stage)
	held := lines{witness: s}
	held.skip(client.Skip{Last: 2, OnlyImports: true})
	held.push(2, client.Line{Seq: 3})
	held.push(0, client.Line{Seq: 1})
	held.push(1, client.Line{Seq: 2})
	held.push(2, client.Line{Seq: 3})
	s.mustHave(t, "line 1", "line 2", "line 3")
	if gap, found := held.gap(); found {
		t.Errorf("it would read %+v", gap)
	}
}
