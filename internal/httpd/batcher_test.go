package httpd

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
)

// batcherFunc returns a Batcher that takes each request for which take gives it something to do at the flush.
func batcherFunc(take func(*Request, Call) (atFlush func())) Batcher { return &testBatcher{take: take} }

type testBatcher struct {
	take    func(*Request, Call) func()
	pending []func()
}

func (b *testBatcher) Take(r *Request, call Call) bool {
	atFlush := b.take(r, call)
	if atFlush != nil {
		b.pending = append(b.pending, atFlush)
	}
	return atFlush != nil
}

func (b *testBatcher) Flush() {
	for _, atFlush := range b.pending {
		atFlush()
	}
	b.pending = nil
}

// echoPayments answers as echo does.
func echoPayments(r *Request, call Call) func() {
	if string(r.Target) != "/pay" || r.Header("Trace") != nil {
		return nil
	}
	answer := fmt.Appendf(nil, "%s /pay map[] [] %d %q whole:true", r.Method, len(r.Body), r.Body)
	return func() { go call.Answer(http.StatusOK, nil, answer) }
}

// A desk is a server whose calls the test answers itself. The Handler serves /page, and relays the rest.
type desk struct {
	pair
	calls chan taken
}

type taken struct {
	Call
	request string
}

func newDesk(t *testing.T, connections int) desk {
	d := &desk{calls: make(chan taken, 100)}
	var ready sync.Mutex
	ready.Lock()
	defer ready.Unlock()
	d.pair = serveWith(t, Config{
		Connections: connections,
		Batcher: batcherFunc(func(r *Request, call Call) func() {
			if string(r.Target) == "/page" {
				return nil
			}
			request := fmt.Sprintf("%s %s %s %s", r.Method, r.Target, r.Header("Trace"), r.Body)
			return func() { d.calls <- taken{call, request} }
		}),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ready.Lock()
			server := d.Server
			ready.Unlock()
			if body, _ := io.ReadAll(r.Body); !server.Batch(w, r, body) {
				io.WriteString(w, "a page")
			}
		}),
	})
	return *d
}

func (d desk) client(protocol string) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	transport.Protocols.SetHTTP1(protocol == "HTTP/1.1")
	transport.Protocols.SetHTTP2(protocol == "HTTP/2.0")
	d.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

var protocols = []string{"HTTP/1.1", "HTTP/2.0"}

func TestARequestReachesTheBatcherHoweverItComes(t *testing.T) {
	d := newDesk(t, 0)
	for _, protocol := range protocols {
		for _, body := range []io.Reader{strings.NewReader("money"), io.MultiReader(strings.NewReader("money"))} {
			go func() {
				call := <-d.calls
				call.Answer(http.StatusConflict, []byte("Trace: back\r\n"), []byte(call.request))
			}()
			request, _ := http.NewRequest("POST", "https://"+d.ours+"/pay?a=%20", body)
			request.Header.Set("Trace", "forth")
			response, err := d.client(protocol).Do(request)
			if err != nil {
				t.Fatal(err)
			}
			heard, _ := io.ReadAll(response.Body)
			got := fmt.Sprint(response.StatusCode, response.Header["Trace"], len(response.Header["Date"]), " ", string(heard))
			if want := "409 [back] 1 POST /pay?a=%20 forth money"; got != want {
				t.Errorf("by %s, with a %T: got %q, want %q", protocol, body, got, want)
			}
		}
	}
}

func TestAConnectionComesBackToTheLoopAfterAPage(t *testing.T) {
	d := newDesk(t, 0)
	c := d.dial(d.ours)
	for range 2 * regular {
		if heard := c.ask("/page"); heard != "200 a page" {
			t.Fatalf("it heard %s", heard)
		}
		eventually(t, "the Handler's side to let go", func() bool { return d.busy.Held() == 0 })
		c.send(get("/scan"))
		taken := <-d.calls
		if _, isDirect := taken.Call.(*call); !isDirect {
			t.Fatalf("the scan came as a %T", taken.Call)
		}
		taken.Answer(http.StatusOK, nil, []byte("a name"))
		if heard := c.hear(); heard != "200 a name" {
			t.Fatalf("it heard %s", heard)
		}
	}
}

func TestAnswersKeepTheOrderOfTheirRequestsAndNoneIsGivenTwice(t *testing.T) {
	d := newDesk(t, 0)
	c := d.dial(d.ours)
	c.send(get("/first"))
	first := <-d.calls
	c.send(get("/second"))
	first.Answer(http.StatusOK, nil, []byte("first"))
	second := <-d.calls
	first.Answer(http.StatusOK, nil, []byte("first again"))
	second.Answer(http.StatusOK, nil, []byte("second"))
	if heard := c.hear() + ", " + c.hear(); heard != "200 first, 200 second" {
		t.Errorf("it heard %s", heard)
	}
}

func TestALargeAnswerArrivesWholeAndItsConnectionGoesOn(t *testing.T) {
	d := newDesk(t, 0)
	c, large := d.dial(d.ours), strings.Repeat("0123456789", 1<<20)
	c.send(get("/large"))
	(<-d.calls).Answer(http.StatusOK, nil, []byte(large))
	if d.unsent.Held() == 0 {
		t.Error("what waits for the client is not counted")
	}
	if c.hear() != "200 "+large || c.ask("/page") != "200 a page" || d.unsent.Held() != 0 {
		t.Errorf("something went astray, and %d bytes count as unsent", d.unsent.Held())
	}
}

// stream has a client open a stream, and returns both ends.
func (d desk) stream(protocol string) (_ Call, woken chan struct{}, body io.ReadCloser) {
	woken, opened := make(chan struct{}, 1), make(chan Call, 1)
	go func() {
		call := <-d.calls
		call.Stream(nil, []byte("open"), func() {
			select {
			case woken <- struct{}{}:
			default:
			}
		})
		opened <- call.Call
	}()
	response, err := d.client(protocol).Get("https://" + d.ours + "/feed")
	if err != nil {
		d.t.Fatal(err)
	}
	return <-opened, woken, response.Body
}

func TestAStreamThatHeedsItsFlowArrivesWhole(t *testing.T) {
	for _, protocol := range protocols {
		call, woken, body := newDesk(t, 0).stream(protocol)
		piece := bytes.Repeat([]byte("x"), 1<<20)
		const pieces = 8
		go func() {
			defer call.End()
			for range pieces {
				for flow := call.Send(piece); flow == Behind; flow = call.Flow() {
					<-woken
				}
			}
		}()
		if heard, err := io.ReadAll(body); err != nil || string(heard) != "open"+strings.Repeat(string(piece), pieces) {
			t.Errorf("by %s it heard %d bytes, and %v", protocol, len(heard), err)
		}
	}
}

func TestAStreamHearsItsClientLeave(t *testing.T) {
	for _, protocol := range protocols {
		d := newDesk(t, 0)
		call, woken, body := d.stream(protocol)
		body.Close()
		for call.Flow() != Gone {
			<-woken
		}
		<-call.Context().Done()
		call.End()
		eventually(t, "the room to be given back", func() bool { return d.Usage().Requests == 0 && (protocol != "HTTP/1.1" || d.Usage().Connections == 0) })
	}
}

func TestAStreamWhoseClientReadsNothingIsDropped(t *testing.T) {
	t.Parallel()
	call, woken, _ := newDesk(t, 0).stream("HTTP/1.1")
	defer call.End()
	for flow := Flowing; flow != Gone; flow = call.Flow() {
		if flow == Behind {
			<-woken
		} else {
			call.Send(make([]byte, 1<<10))
		}
	}
}

func TestNewcomersEvictNoStreamOfTheBatchers(t *testing.T) {
	const room = 4
	d := newDesk(t, room)
	call, _, body := d.stream("HTTP/1.1")
	for range 3 * room {
		d.dial(d.ours).ask("/page")
	}
	call.Send([]byte(", still"))
	call.End()
	if heard, err := io.ReadAll(body); string(heard) != "open, still" || err != nil {
		t.Errorf("it heard %q and %v", heard, err)
	}
}

func TestShutdownWaitsForTheBatchersAnswer(t *testing.T) {
	d := newDesk(t, 0)
	idle, owed := d.dial(d.ours), d.dial(d.ours)
	idle.ask("/page")
	owed.send(get("/scan"))
	call := <-d.calls
	ended := make(chan error, 1)
	go func() { ended <- d.Shutdown(context.Background()) }()
	if heard := idle.hear(); heard != "nothing" || len(ended) > 0 {
		t.Errorf("the idle phone heard %s, and %d shutdowns had ended", heard, len(ended))
	}
	call.Answer(http.StatusOK, nil, []byte("a name"))
	if heard := owed.hear() + ", " + owed.hear(); heard != "200 a name, nothing" {
		t.Errorf("it heard %s", heard)
	}
	<-ended
}

func TestAPanicInTheBatcherEndsOnlyItsConnection(t *testing.T) {
	p := serveWith(t, Config{Handler: http.HandlerFunc(echo), Batcher: batcherFunc(func(r *Request, call Call) func() {
		if string(r.Target) == "/bug" {
			panic("a bug")
		}
		return nil
	})})
	if heard := p.dial(p.ours).ask("/bug") + ", " + p.dial(p.ours).ask("/unread"); heard != "nothing, 200 " {
		t.Errorf("they heard %s", heard)
	}
}

func TestRequestsThatTheBatcherTakesPayTheToll(t *testing.T) {
	p := serveWith(t, Config{Handler: http.HandlerFunc(echo), Batcher: batcherFunc(echoPayments)})
	c := p.dial(p.ours)
	for range 100 {
		c.ask("/pay")
	}
	if p.yields() < 8 {
		t.Errorf("%d turns", p.yields())
	}
}

func TestOnlyAConnectionsFirstTwoRequestsAreUrgent(t *testing.T) {
	d := newDesk(t, 0)
	c := d.dial(d.ours)
	for n := range 4 {
		c.send(get("/scan"))
		call := <-d.calls
		if urgent := call.ClaimUrgency(); urgent != (n < 2) {
			t.Errorf("request %d is urgent: %t", n, urgent)
		}
		call.Answer(http.StatusOK, nil, nil)
		c.hear()
	}
}
