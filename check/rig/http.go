package rig

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
)

// A Request is one HTTP request. The rig never repeats one, so each is on the record as it was sent.
type Request struct {
	Path string
	// Body, unless it is nil, makes it a POST.
	Body []byte
	JSON bool
	// As, unless it is nil, signs a pass.
	As    *charter.Secret
	HTTP1 bool
	// Generation, unless it is zero, is the one that the sender knows the region to have begun.
	Generation uint32
	// Name, unless it is empty, is asked for on a connection that serves this request alone, as a phone's does.
	Name string
}

// A Reply is what came of a Request.
type Reply struct {
	record.Call
	// Problem is nil after a success. Where no node answered, the rig makes one up.
	Problem *client.Problem
	Body    []byte
}

// Into reports whether the request succeeded, and reads its JSON if so.
func (r Reply) Into(value any) bool { return r.Problem == nil && json.Unmarshal(r.Body, value) == nil }

// Code returns the problem's code, or "".
func (r Reply) Code() client.Code {
	if r.Problem == nil {
		return ""
	}
	return r.Problem.Code
}

// Ask makes one request, and waits so long for its answer.
func (m *Machine) Ask(patience time.Duration, request Request) (reply Reply) {
	rec := m.Region.Network.Record
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	reply.Call = record.Call{Span: record.Span{Start: rec.Now()}, Ledger: m.Region.Ledger, Node: m.Node}
	response, err := m.Open(ctx, request)
	if err == nil {
		reply.Body, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	reply.End = rec.Now()
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		reply.Problem = &client.Problem{Answer: record.Unsent, Detail: err.Error()}
	} else if err != nil {
		reply.Problem = &client.Problem{Answer: client.Unknown, Detail: err.Error()}
	} else if response.StatusCode/100 != 2 {
		reply.Problem = &client.Problem{Answer: client.Unknown}
		_ = json.Unmarshal(reply.Body, reply.Problem) // What is not a problem leaves it unknown.
	}
	return reply
}

// Open makes a request, and leaves its body to the caller.
func (m *Machine) Open(ctx context.Context, request Request) (*http.Response, error) {
	method := http.MethodGet
	if request.Body != nil {
		method = http.MethodPost
	}
	r, err := http.NewRequestWithContext(ctx, method, "https://"+m.API()+request.Path, bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	r.GetBody = nil // or net/http might send it twice
	if request.JSON {
		r.Header.Set("Content-Type", "application/json")
	} else if request.Body != nil {
		r.Header.Set("Content-Type", "application/octet-stream")
	}
	if request.Generation != 0 {
		r.Header.Set("Region-Generation", fmt.Sprint(request.Generation))
	}
	if request.As != nil {
		r.Header.Set("Authorization", "Bearer "+m.Region.Pass(request.As))
	}
	if request.Name != "" {
		r.Close = true
		return m.newClient(request.Name, true).Do(r)
	}
	return m.client(request.HTTP1).Do(r)
}

// Certificate returns the one that the node shows to a new connection, or nil.
func (m *Machine) Certificate() []byte {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	response, err := m.Open(ctx, Request{Path: "/healthz", Name: m.Region.Hostname()})
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	return response.TLS.PeerCertificates[0].Raw
}

// Hostname returns the name by which members reach any of the region's nodes.
func (r *Region) Hostname() string { return r.Network.Charter().Region(r.ID).Hostname }

// Hostname returns the node's own name.
func (m *Machine) Hostname() string { return fmt.Sprintf("node%d.%s", m.Node, m.Region.Hostname()) }

// HangUp closes the idle connections to the node, so that the next request needs a handshake.
func (m *Machine) HangUp() {
	m.client(false).CloseIdleConnections()
	m.client(true).CloseIdleConnections()
}

func (m *Machine) client(http1 bool) *http.Client {
	m.mu.Lock()
	defer m.mu.Unlock()
	slot := &m.clients[0]
	if http1 {
		slot = &m.clients[1]
	}
	if *slot == nil {
		*slot = m.newClient(m.Region.Hostname(), http1)
	}
	return *slot
}

func (m *Machine) newClient(name string, http1 bool) *http.Client {
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM([]byte(m.Region.Network.Charter().Authority))
	protocols := new(http.Protocols)
	protocols.SetHTTP1(http1)
	protocols.SetHTTP2(!http1)
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: authority, ServerName: name},
		TLSHandshakeTimeout: 10 * time.Second,
		Protocols:           protocols,
		MaxIdleConnsPerHost: 256,
		MaxConnsPerHost:     256,
	}}
}

var passes sync.Map // by passKey

type passKey struct {
	secret *charter.Secret
	region charter.RegionID
	skew   time.Duration
}

// Pass returns a key's pass for the region.
func (r *Region) Pass(secret *charter.Secret) string {
	key := passKey{secret, r.ID, r.Network.Skew}
	pass, ok := passes.Load(key)
	if !ok {
		pass = client.SignPass(secret, r.Network.Charter().Network, r.ID, charter.TimeOf(time.Now().Add(key.skew+6*time.Hour))).String()
		passes.Store(key, pass)
	}
	return pass.(string)
}

// Status returns what the node tells an operator.
func (m *Machine) Status() (status client.Status, ok bool) {
	ok = m.Ask(time.Second, Request{Path: "/v1/status", As: m.Region.Operator}).Into(&status)
	return status, ok
}

// Ready reports whether the node says that it can reach a majority.
func (m *Machine) Ready() bool { return m.Ask(2*time.Second, Request{Path: "/readyz"}).Problem == nil }
