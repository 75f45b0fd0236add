package api_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/api"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// Every region here has accounts 1 to 4, with 1,000 each.
const (
	alice, bob, carol, dave charter.AccountID = 1, 2, 3, 4

	opening charter.Amount = 1000
)

const connections = 200

// A region is five real nodes, each behind a real server. Its links start paused.
type region struct {
	*nodetest.Region
	client   *client.Client
	operator *client.Client
	officers *chartertest.Region

	t           testing.TB
	ctx         context.Context
	http        *http.Client
	certificate *tls.Certificate
	stops       map[charter.NodeID]func()
	couriers    map[charter.NodeID]*courier.Courier
	servers     map[charter.NodeID]*api.Server
	// busyBytes, between and beneath are for the servers that are started from now on.
	busyBytes int64
	between   func(courier.Node) courier.Node
	beneath   func(api.Node) api.Node
}

func start(t testing.TB) *region { return startRegions(t, 2, 1)[0] }

// seats bounds the regions that run at once. The race detector makes poor use of more cores, and
// nodes that starve drop feeds and idle connections which a test is counting on.
var seats = semaphore.NewWeighted(seatCount)

const seatCount = 4

func takeSeats(t *testing.T, regions int) {
	t.Parallel() // Most of a test is the wait for an election.
	taken := int64(min(regions, seatCount))
	if err := seats.Acquire(t.Context(), taken); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { seats.Release(taken) })
}

// A seated test has its parent's seat, and runs in its turn.
type seated struct{ *testing.T }

// startRegions runs the first few of a charter's regions.
func startRegions(t testing.TB, chartered, running int) []*region {
	return startRegionsAt(t, charter.NewestLevel, chartered, running)
}

func startRegionsAt(t testing.TB, level charter.Level, chartered, running int) (regions []*region) {
	if test, ok := t.(*testing.T); ok {
		takeSeats(test, running)
	}
	network := nodetest.Network(t, chartered)
	network.Charter.Level = level
	certificate := selfSigned(t, network.Charter)
	roots := x509.NewCertPool()
	roots.AddCert(certificate.Leaf)
	plain := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	t.Cleanup(plain.CloseIdleConnections)
	for id := range charter.RegionID(running) {
		r := &region{
			Region: nodetest.Found(t, network, id+1), officers: network.Regions[id+1],
			t: t, ctx: nodetest.Patience(t), http: plain, certificate: certificate, stops: map[charter.NodeID]func(){},
			couriers: map[charter.NodeID]*courier.Courier{}, between: func(n courier.Node) courier.Node { return n },
			beneath: func(n api.Node) api.Node { return n }, servers: map[charter.NodeID]*api.Server{},
		}
		r.Populate(dave, opening)
		nodetest.Eventually(t, "the links to pause", func(ctx context.Context) bool {
			return r.Any().SetPaused(ctx, r.Any().Charter().Region(r.Any().Region()).Operators[0], true) == nil
		})
		for id := range r.Nodes {
			r.serve(id)
		}
		r.client = must(client.New(client.Config{Charter: network.Charter, Region: r.ID}))(t)
		r.operator = r.client.As(r.officers.Operator)
		t.Cleanup(func() {
			r.client.Close()
			for _, stop := range r.stops {
				stop()
			}
		})
		regions = append(regions, r)
	}
	return regions
}

// selfSigned makes one certificate for every node, and the charter's authority.
func selfSigned(t testing.TB, c *charter.Charter) *tls.Certificate {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)
	template := &x509.Certificate{NotAfter: time.Now().AddDate(0, 0, 91), IsCA: true, BasicConstraintsValid: true}
	for _, region := range c.Regions {
		for _, node := range region.Nodes {
			host, _, _ := net.SplitHostPort(node.API)
			template.IPAddresses = append(template.IPAddresses, net.ParseIP(host))
		}
	}
	template.Subject.CommonName = "test"
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))(t)
	c.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must(x509.ParseCertificate(der))(t)}
}

func (r *region) serve(id charter.NodeID) {
	carrier := must(courier.Open(r.between(r.Nodes[id]), courier.Config{Dir: r.t.TempDir()}))(r.t)
	r.couriers[id] = carrier
	server := api.New(api.Config{
		Node: r.beneath(r.Nodes[id]), Cores: r.Nodes[id].Cores, Courier: carrier, Rehearsal: id != 5, Connections: connections, BusyBytes: r.busyBytes,
		Certificate: func() (*tls.Certificate, error) { return r.certificate, nil },
	})
	r.servers[id] = server
	listener := must(httpd.Listen(context.Background(), r.Nodes[id].Charter().Region(r.ID).Node(id).API))(r.t)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(listener) })
	r.stops[id] = func() {
		abruptly, cancel := context.WithCancel(context.Background())
		cancel()
		server.Shutdown(abruptly)
		serving.Wait() // Shutdown knows nothing of a listener that Serve has yet to take.
		carrier.Close()
	}
}

// crash drops a node's connections, and stops it.
func (r *region) crash(id charter.NodeID) {
	r.stops[id]()
	delete(r.stops, id)
	r.Stop(id)
}

func (r *region) restart(id charter.NodeID) {
	r.Start(id)
	r.serve(id)
}

// within returns the region as a subtest sees it.
func (r *region) within(t *testing.T) *region {
	inner := *r
	inner.t, inner.ctx = t, nodetest.Patience(t)
	return &inner
}

func (r *region) as(account charter.AccountID) *client.Client { return r.client.As(r.Member(account)) }

func (r *region) at(account charter.AccountID) charter.Address {
	return charter.Address{Region: r.ID, Account: account}
}

func (r *region) address(account charter.AccountID) string {
	return r.Network.Charter.FormatAddress(r.at(account))
}

// give has a member's order carried out.
func (r *region) give(account charter.AccountID, body order.Body) client.Receipt {
	r.t.Helper()
	return must(r.as(account).Send(r.ctx, account, order.NewID(), nodetest.Dated(r.t, r.as(account), account, body)))(r.t)
}

// decree has an officers' or trustees' order carried out.
func (r *region) decree(body order.Body, signers ...*charter.Secret) client.Receipt {
	r.t.Helper()
	return must(r.client.Send(r.ctx, charter.Treasury, order.NewID(), body, signers...))(r.t)
}

func (r *region) account(id charter.AccountID) client.Account {
	r.t.Helper()
	return must(r.as(id).Account(r.ctx, id))(r.t)
}

func (r *region) history(id charter.AccountID, query client.HistoryQuery) []client.Line {
	r.t.Helper()
	return must(r.as(id).History(r.ctx, id, query))(r.t).Lines
}

func (r *region) pass(secret *charter.Secret) string {
	return client.SignPass(secret, r.Network.Charter.Network, r.ID, charter.TimeOf(time.Now().Add(time.Hour))).String()
}

type response struct {
	*http.Response
	body    []byte
	problem client.Problem
}

// request makes a bare request, such as "GET /v1/status", of the first node. On a busy machine
// that may fall behind the others, or lose its leader, so it is asked again while it is busy or unavailable for that reason.
func (r *region) request(line, pass string, body []byte, headers ...string) (got response) {
	r.t.Helper()
	r.outwait(line, func() (unavailable bool) {
		got = r.requestOnce(line, pass, body, headers...)
		return got.problem.Code == client.CodeUnavailable || got.problem.Code == client.CodeBusy
	})
	return got
}

// outwait repeats what the first node turns away while it is unfit. The answer of a fit node with one leader stands.
func (r *region) outwait(what string, try func() (unavailable bool)) {
	r.t.Helper()
	fit := func() bool { return r.Nodes[1].Consensus().Ready && !r.Nodes[1].Lagging() && !r.Nodes[1].Unseconded() }
	nodetest.Eventually(r.t, "the node to take "+what, func(context.Context) bool {
		wasFit, term := fit(), r.Nodes[1].Consensus().Term
		return !try() || wasFit && fit() && r.Nodes[1].Consensus().Term == term
	})
}

// turnsAway demands a code that a client would go on trying to get past. So the call must
// make one attempt, and it is made again only if that is busy or unknown while a node is unfit, or the leader changes.
func (r *region) turnsAway(want client.Code, attempt func() (client.Receipt, error)) {
	r.t.Helper()
	var err error
	steadyTerm := func() (term uint64) {
		for _, n := range r.Nodes {
			if !n.Consensus().Ready || n.Lagging() || n.Unseconded() {
				return 0
			}
			term = max(term, n.Consensus().Term)
		}
		return term
	}
	nodetest.Eventually(r.t, "a verdict", func(context.Context) bool {
		term := steadyTerm()
		_, err = attempt()
		return !errors.Is(err, client.ErrBusy) && !errors.Is(err, client.ErrUnknown) || term != 0 && term == steadyTerm()
	})
	refused(client.Receipt{}, err)(r.t, want)
}

func (r *region) requestOnce(line, pass string, body []byte, headers ...string) (got response) {
	r.t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request := must(http.NewRequestWithContext(r.t.Context(), method, "https://"+r.client.Nodes()[0]+path, bytes.NewReader(body)))(r.t)
	if pass != "" {
		request.Header.Set("Authorization", "Bearer "+pass)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	got.Response = must(r.http.Do(request))(r.t)
	defer got.Body.Close()
	if got.Header.Get("Content-Type") != "text/event-stream" {
		got.body = must(io.ReadAll(got.Body))(r.t)
	}
	if got.StatusCode >= 400 {
		if json.Unmarshal(got.body, &got.problem) != nil || got.problem.Status != got.StatusCode || got.Header.Get("Content-Type") != "application/problem+json" {
			r.t.Errorf("%s: %s is no problem document: %.200s", line, got.Status, got.body)
		}
	}
	return got
}

func must[Value any](value Value, err error) func(testing.TB) Value {
	return func(t testing.TB) Value {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func refused[Value any](_ Value, err error) func(testing.TB, client.Code) {
	return func(t testing.TB, want client.Code) {
		t.Helper()
		if !client.Declined(err) || client.CodeOf(err) != want {
			t.Errorf("got %s (%v), want the refusal %s", client.CodeOf(err), err, want)
		}
	}
}
