package api_test

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/api"
)

// A till is one HTTP/1.1 connection, written to by hand.
type till struct {
	*tls.Conn
	t  testing.TB
	in *bufio.Reader
}

func (r *region) till(address string) till {
	conn := must(tls.Dial("tcp", address, r.http.Transport.(*http.Transport).TLSClientConfig))(r.t)
	r.t.Cleanup(func() { conn.NetConn().Close() })
	deadline, _ := r.ctx.Deadline()
	conn.SetDeadline(deadline)
	return till{conn, r.t, bufio.NewReader(conn)}
}

// usedTill has sent a payment, and is idle.
func (r *region) usedTill(address string) till {
	c := r.till(address)
	c.send(post("{}"))
	c.hear()
	return c
}

func post(body string, headers ...string) string {
	return fmt.Sprintf("POST /v1/payments HTTP/1.1\r\nHost: r1\r\n%sContent-Length: %d\r\n\r\n%s",
		strings.Join(append(headers, ""), "\r\n"), len(body), body)
}

func (r *region) paymentText() string {
	return string(must(json.Marshal(r.paymentJSON(r.payment(alice, 1))))(r.t))
}

func (c till) send(pieces ...string) {
	for _, piece := range pieces {
		must(io.WriteString(c, piece))(c.t)
	}
}

var varying = regexp.MustCompile(`\w+, \d+ \w+ \d+ [\d:]+ GMT|,"replayed":true|(Content-Length|Region-Time):\[\d+\]`)

// hear returns all of the next response that is the same each time.
func (c till) hear() string {
	c.t.Helper()
	response := must(http.ReadResponse(c.in, nil))(c.t)
	body := must(io.ReadAll(response.Body))(c.t)
	return varying.ReplaceAllString(fmt.Sprintf("%s %v close:%t %s", response.Status, response.Header, response.Close, body), "")
}

func (c till) closed() bool {
	_, err := c.in.Peek(1)
	timeout, ok := err.(net.Error)
	return err != nil && !(ok && timeout.Timeout())
}

func TestIdleTillsMakeRoomAndABusyOneKeepsItsSeat(t *testing.T) {
	r := start(t)
	address := r.client.Nodes()[0]
	busy, idle := r.usedTill(address), r.usedTill(address)
	for range connections {
		r.usedTill(address)
		busy.send(post("{}"))
		busy.hear()
	}
	if !idle.closed() {
		t.Error("the idle till was kept")
	}
	r.stillServes()
}

// A heldListener's connections keep back one write for each channel put in
// holds. They signal on it, and go on when they are signalled back.
type heldListener struct {
	net.Listener
	holds chan chan bool
}

type heldConn struct {
	net.Conn
	holds chan chan bool
}

func (l heldListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return heldConn{conn, l.holds}, err
}

func (c heldConn) Write(data []byte) (int, error) {
	select {
	case hold := <-c.holds:
		hold <- true
		<-hold
	default:
	}
	return c.Conn.Write(data)
}

func TestShutdownClosesIdleTillsAndWaitsForAnAnswerThatIsOwed(t *testing.T) {
	r := start(t)
	server := api.New(api.Config{Node: r.Nodes[1], Cores: r.Nodes[1].Cores, Courier: r.couriers[1], Certificate: func() (*tls.Certificate, error) { return r.certificate, nil }})
	host, _, _ := net.SplitHostPort(r.client.Nodes()[0])
	listener := heldListener{must(net.Listen("tcp", host+":0"))(t), make(chan chan bool, 1)}
	go server.Serve(listener)
	idle, owed := r.usedTill(listener.Addr().String()), r.usedTill(listener.Addr().String())
	hold, ended := make(chan bool), make(chan error, 1)
	listener.holds <- hold
	owed.send(post(r.paymentText()))
	<-hold
	go func() { ended <- server.Shutdown(t.Context()) }()
	if !idle.closed() {
		t.Error("the idle till was kept")
	}
	if r.account(alice); len(ended) > 0 {
		t.Error("Shutdown did not wait")
	}
	hold <- true
	if answer := owed.hear(); !strings.HasPrefix(answer, "200") || !owed.closed() {
		t.Fatalf("the till was told %s", answer)
	}
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestAShutdownThatCannotWaitClosesATillThatIsOwedAnAnswer(t *testing.T) {
	r := start(t)
	owed := r.usedTill(r.client.Nodes()[0])
	r.crash(3)
	r.crash(4)
	r.crash(5)
	owed.send(post("{}") + post(r.paymentText()))
	owed.hear()
	r.crash(1)
	if !owed.closed() {
		t.Errorf("the till was told %s", owed.hear())
	}
}

func TestANodeSpeaksHTTP2ToAClientThatOffersNothingElse(t *testing.T) {
	r := start(t)
	trust := r.http.Transport.(*http.Transport).TLSClientConfig.Clone()
	only := new(http.Protocols)
	only.SetHTTP2(true)
	h2 := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, Protocols: only}}
	defer h2.CloseIdleConnections()
	response := must(h2.Post("https://"+r.client.Nodes()[0]+"/v1/payments?pass="+r.passOf(r.Member(alice), time.Hour).String(), "application/json", strings.NewReader(r.paymentText())))(t)
	defer response.Body.Close()
	var receipt client.Receipt
	if json.NewDecoder(response.Body).Decode(&receipt); response.ProtoMajor != 2 || receipt.Balance != opening-1 {
		t.Errorf("%s: %+v", response.Proto, receipt)
	}
}
