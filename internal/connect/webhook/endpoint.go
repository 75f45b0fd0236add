package webhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"kestrelsound.coop/islandline/internal/sys/durable"
)

// ErrGone means that the endpoint has asked for no more webhooks, by the status 410.
var ErrGone = errors.New("the endpoint answered 410 Gone, which asks for no more webhooks")

// An Endpoint is the shop's URL, and the secret that it shares.
type Endpoint struct {
	url    string
	signer *standard.Webhook
	poster *http.Client
}

// NewEndpoint reads the secret from a file, which it makes if there is none.
func NewEndpoint(address, secretFile string) (*Endpoint, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || parsed.Scheme != "https" && parsed.Scheme != "http" {
		return nil, fmt.Errorf("%.80q is not a URL such as https://shop.example/webhook", address)
	}
	if host := parsed.Hostname(); parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, errors.New("webhooks name your customers, so they go to another machine only by https")
	}
	if !durable.Exists(secretFile) {
		var key [32]byte
		rand.Read(key[:])
		if err := durable.CreateFile(secretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString(key[:])+"\n"), 0o600); err != nil {
			return nil, err
		}
	}
	secret, err := durable.ReadFile(secretFile)
	if err != nil {
		return nil, err
	}
	signer, err := standard.NewWebhook(strings.TrimSpace(string(secret)))
	if err != nil {
		return nil, fmt.Errorf("%s does not hold whsec_ and a secret in base64: %w", secretFile, err)
	}
	return &Endpoint{address, signer, newPoster()}, nil
}

// newPoster follows no redirect, since the page that one leads to may answer 200 without having read the event.
// Its timeout is the longest that the convention advises.
func newPoster() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	return &http.Client{Transport: transport, Timeout: 30 * time.Second, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// leaveConnection follows an attempt that had no answer, since HTTP/2 would keep a connection that has gone silent.
// The transport is replaced too, since its connection may not yet count as idle.
func (e *Endpoint) leaveConnection() {
	e.poster.CloseIdleConnections()
	e.poster.Transport = e.poster.Transport.(*http.Transport).Clone()
}

// post makes one attempt. If that fails, it also returns how long the endpoint asks to be left alone.
func (e *Endpoint) post(ctx context.Context, id string, event Event) (time.Duration, error) {
	body, err := json.Marshal(event)
	if err != nil {
		return 0, err
	}
	now := time.Now()
	signature, err := e.signer.Sign(id, now, body)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, id)
	request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standard.HeaderWebhookSignature, signature)
	response, err := e.poster.Do(request)
	if err != nil {
		e.leaveConnection()
		return 0, err
	}
	defer response.Body.Close()
	io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
	switch {
	case response.StatusCode == http.StatusGone:
		return 0, ErrGone
	case response.StatusCode/100 != 2:
		return retryAfter(response.Header), fmt.Errorf("the endpoint answered %s", response.Status)
	}
	return 0, nil
}

// longestRetryAfter keeps one mistaken header from holding up a shop's payments for days.
const longestRetryAfter = time.Hour

// retryAfter reads seconds or a date. It takes a date by the endpoint's own clock, if that is given.
func retryAfter(header http.Header) time.Duration {
	asked := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(asked, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return min(time.Duration(seconds)*time.Second, longestRetryAfter)
	}
	until, err := http.ParseTime(asked)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return min(max(until.Sub(now), 0), longestRetryAfter)
}
