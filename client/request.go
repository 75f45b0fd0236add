package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

var (
	jsonType   = []string{"application/json"}
	binaryType = []string{"application/octet-stream"}
)

// A request is what each attempt of a call sends.
type request struct {
	method, path string
	contentType  []string
	body         []byte
	changes      bool // an unanswered attempt may have had an effect
	orders       int  // how many it carries
	long         bool // the answer may fill a slow line for seconds, so that a second copy would only delay it
	// saysLittle, if set, picks out an answer that may only mean that a slower attempt did the work.
	saysLittle func(body []byte) bool
}

func (r *request) weight() int { return max(r.orders, 1) }

func (r *request) isBatch() bool { return r.orders > 1 }

func (r *request) isMembersRead() bool {
	return r.method == http.MethodGet && (strings.HasPrefix(r.path, "/v1/accounts") || strings.HasPrefix(r.path, "/v1/payees/"))
}

func get(path string) *request { return &request{method: http.MethodGet, path: path} }

func post(path string, body []byte) *request {
	return &request{method: http.MethodPost, path: path, contentType: binaryType, body: body, changes: true}
}

func postJSON(path string, content any) *request {
	body, err := json.Marshal(content)
	if err != nil {
		panic(err) // Every type of this package can be marshalled.
	}
	r := post(path, body)
	r.contentType = jsonType
	return r
}

func (c *Client) prepare(ctx context.Context, n *node, r *request, body io.Reader) *http.Request {
	prepared := n.wires.request(ctx, r.method, r.path, body)
	if r.contentType != nil {
		prepared.Header["Content-Type"] = r.contentType
	}
	if c.restored != nil && r.concernsMoney() {
		prepared.Header[GenerationHeader] = c.restored
	}
	if c.signer != nil {
		prepared.Header["Authorization"] = c.authorization()
	}
	return prepared
}

// judge says what an exchange means: nil for success.
func (c *Client) judge(r *request, status int, body []byte, left bool, err error) *Problem {
	if err != nil {
		return unanswered(r.changes && left, err)
	}
	if status/100 == 2 {
		return nil
	}
	problem := readProblem(status, body, r.changes)
	if problem.Code == CodePassExpired {
		c.clock.set(problem.Time)
	}
	return problem
}

// ended tells the roster and the observer of an attempt.
func (c *Client) ended(ctx context.Context, n *node, chosen choice, start time.Time, problem *Problem) {
	end := time.Now()
	c.nodes.report(n, chosen, end.Sub(start), problem, ctx.Err() != nil)
	if c.observe != nil {
		c.observe(Attempt{n.position, start, end, failure(problem)})
	}
}

// fetch makes a call whose answer is bytes.
func (c *Client) fetch(ctx context.Context, r *request) ([]byte, error) {
	body, _, problem := c.call(ctx, r)
	return body, failure(problem)
}

// fetchJSON makes a call whose answer is JSON.
func fetchJSON[Content any](ctx context.Context, c *Client, r *request) (Content, error) {
	body, err := c.fetch(ctx, r)
	if err != nil {
		return *new(Content), err
	}
	return decode[Content](body, r.changes)
}

func decode[Content any](body []byte, changes bool) (content Content, err error) {
	if err := json.Unmarshal(body, &content); err != nil {
		return *new(Content), unanswered(changes, fmt.Errorf("the answer is unreadable: %w", err))
	}
	return content, nil
}

// stream sends a request whose body or answer is too long to hold or to send
// twice. It first finds a node that answers, then makes one attempt there, on a
// connection of its own so that payments never queue behind it.
func (c *Client) stream(ctx context.Context, r *request, body io.Reader) (io.ReadCloser, error) {
	n, err := c.findNodeBy(ctx, get("/v1/status")) // One that is not ready may be waiting for what is sent.
	if err != nil {
		return nil, err
	}
	return c.open(ctx, n, n.wires.single, r, body)
}

// download streams the answer to a short request. A node that is busy or unavailable may lack part
// of the answer, so each of the others is then asked in its turn.
func (c *Client) download(ctx context.Context, r *request) (io.ReadCloser, error) {
	unasked := *c
	var passedOn error
	for unasked.allowed != 0 {
		n, err := unasked.findNode(ctx)
		if err != nil {
			return nil, cmp.Or(passedOn, err)
		}
		answer, err := c.downloadFrom(ctx, n, r)
		if code := CodeOf(err); code != CodeBusy && code != CodeUnavailable || c.once {
			return answer, err
		}
		passedOn = err
		unasked.allowed &^= n.alone()
	}
	return nil, passedOn
}

// downloadFrom sends the request again if the region's time jumped just as the pass was signed.
func (c *Client) downloadFrom(ctx context.Context, n *node, r *request) (io.ReadCloser, error) {
	for failures := 0; ; failures++ {
		answer, err := c.open(ctx, n, n.wires.single, r, bytes.NewReader(r.body))
		if CodeOf(err) != CodePassExpired || failures == passAttempts || !sleep(ctx, backOff(failures)) {
			return answer, err
		}
	}
}

func (c *Client) open(ctx context.Context, n *node, by *http.Transport, r *request, body io.Reader) (io.ReadCloser, error) {
	response, left, err := send(by, c.prepare(ctx, n, r, body))
	if err != nil {
		return nil, c.judge(r, 0, nil, left, err)
	}
	if response.StatusCode/100 == 2 {
		return response.Body, nil
	}
	text, err := readBody(response)
	return nil, c.judge(r, response.StatusCode, text, true, err)
}

// findNode returns a node that is ready, and so learns the time to sign a pass by.
func (c *Client) findNode(ctx context.Context) (*node, error) {
	return c.findNodeBy(ctx, get("/readyz"))
}

// findNodeBy returns a node that answers a probe.
func (c *Client) findNodeBy(ctx context.Context, probe *request) (*node, error) {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	attempts := call{Client: c, request: probe, replies: make(chan reply, maxRunning)}
	answer := attempts.run(ctx)
	if answer.problem != nil {
		return nil, answer.problem
	}
	return answer.from, nil
}
