package phone

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A Witness hears of everything that a device is told, perhaps from several goroutines.
type Witness interface {
	// Read is told how an AnyDoor or Patient request ended, and of the account and lines that a feed begins with.
	Read(Reading)
	// Line is told of each line that a feed brings, even one out of turn. One that came
	// after a skip is held back until the lines skipped have been read, and told too.
	Line(line client.Line, arrived time.Time)
	// Dropped is told of a feed that a node refused, ended, or left silent.
	Dropped(node int, lastHeard time.Time, why error)
}

// A Reading is one request, through all the doors that it tried.
type Reading struct {
	*Request
	// Seq is the cursor in its path.
	Seq  uint64
	Sent time.Time
	// Body is the answer's, and is good only during the call. Decoded is the
	// client.Payee, Account or HistoryPage in it.
	Body    []byte
	Decoded any
	Err     error
}

// A Device is a phone or a till, with one page open.
type Device struct {
	browser
	witness Witness
	secret  *charter.Secret
	account string

	doors *doorQueue
	// send is the browser's fetch, unless a test stands in for it.
	send func(ctx context.Context, at name, method, path string, header http.Header, body []byte) (*http.Response, int, error)
	// awaited counts the requests that the page has waited for.
	awaited atomic.Int32
	// amended is set once an answer has named another charter than the site's.
	amended atomic.Bool
	era     atomic.Uint32

	mu   sync.Mutex // guards pass
	pass client.Pass
}

// NewDevice returns a member's device, whose DNS gives first for the front door the node with a place, from 0.
func (s *Site) NewDevice(account charter.Address, secret *charter.Secret, first int, witness Witness) *Device {
	kept := s.memory
	kept.waits = slices.Clone(kept.waits)
	rand.Shuffle(len(kept.waits), func(i, j int) { kept.waits[i], kept.waits[j] = kept.waits[j], kept.waits[i] })
	d := &Device{
		browser: browser{site: s, from: newSource(), frontNode: first},
		witness: witness,
		secret:  secret,
		account: s.charter.FormatAddress(account),
		doors:   newDoorQueue(s.shuffled(), kept),
	}
	d.send = d.fetch
	return d
}

func (d *Device) newBackoff() *backoff { return &backoff{random: d.site.random} }

// RoundTrips counts those that the page has waited for: one for each request or lookup, and
// two for each connection. A long answer on a slow network would take more.
func (d *Device) RoundTrips() int {
	return int(d.awaited.Load() + d.lookups.Load() + 2*d.handshakes.Load())
}

// Era returns the one that the region last told the device, or zero.
func (d *Device) Era() order.Era { return order.Era(d.era.Load()) }

// Starved reports whether this process ever lacked a file or a port for the device.
func (d *Device) Starved() bool { return d.starved.Load() }

// blanks fill a request's path.
type blanks struct {
	payee  string
	cursor client.Cursor
}

func (d *Device) path(r *Request, b blanks) string {
	path := strings.Replace(r.Path, "{account}", d.account, 1)
	path = strings.Replace(path, "{payee}", b.payee, 1)
	path = strings.Replace(path, "{limit}", strconv.Itoa(r.Limit), 1)
	path = strings.Replace(path, "{seq}", strconv.FormatUint(b.cursor.Seq, 10), 1)
	return strings.Replace(path, "{history}", url.QueryEscape(b.cursor.History), 1)
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// read makes an AnyDoor or Patient request, and decodes the answer if into is not nil.
func (d *Device) read(ctx context.Context, r *Request, b blanks, into any) error {
	answer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(answer)
	reading := Reading{Request: r, Seq: b.cursor.Seq, Sent: time.Now(), Decoded: into}
	retries := d.newBackoff()
	lasts, patience := retryFor, doorPatience
	for attempts := 1; ; attempts++ {
		if r.Manner == Patient {
			lasts, patience = scanLasts, min(stallPatience, scanLasts-time.Since(reading.Sent))
		}
		reading.Err = d.attempt(ctx, patience, r, d.path(r, b), nil, retries, answer, into)
		if reading.Err == nil || client.Declined(reading.Err) || r.Manner == Patient && attempts == scanAttempts {
			break
		}
		pause := retries.after(reading.Err)
		if untilLast := scanLasts - lastScanAttempt - time.Since(reading.Sent); r.Manner == Patient && untilLast > 0 {
			pause = min(pause, untilLast)
		}
		if r.Manner == Patient && attempts > 1 {
			retries.grow()
		}
		if time.Since(reading.Sent)+pause > lasts || !sleep(ctx, pause) {
			break
		}
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		reading.Body = answer.Bytes()
		d.witness.Read(reading)
	}
	return reading.Err
}

// attempt asks once, and leaves the body of the response in answer.
func (d *Device) attempt(ctx context.Context, patience time.Duration, r *Request, path string, body []byte, retries *backoff, answer *bytes.Buffer, into any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	best := d.open(ctx, r, path, body, retries)
	if best.err != nil {
		return best.err
	}
	defer best.response.Body.Close()
	answer.Reset()
	if _, err := answer.ReadFrom(best.response.Body); err != nil || into == nil {
		return err
	}
	return json.Unmarshal(answer.Bytes(), into)
}

// open makes one hedged attempt.
func (d *Device) open(ctx context.Context, r *Request, path string, body []byte, retries *backoff) reply {
	d.awaited.Add(1)
	h := hedge{doors: d.doors, backoff: retries, isOrder: body != nil, isUrgent: r.Urgent, isFeed: r.Manner == Stream}
	h.send = func(ctx context.Context, at name) reply { return d.openAt(ctx, at, r, path, body) }
	return h.run(ctx)
}

func (d *Device) openAt(ctx context.Context, at name, r *Request, path string, body []byte) reply {
	header := usualHeader()
	elsewhere := at.door != front
	if elsewhere || body != nil {
		header.Set("Origin", "https://"+d.site.host(hostKey{port: d.frontNode}).text)
	}
	if elsewhere {
		header["Sec-Fetch-Site"] = sameSite
	}
	switch {
	case r.Pass && elsewhere && strings.Contains(path, "?"):
		path += "&pass=" + d.currentPass()
	case r.Pass && elsewhere:
		path += "?pass=" + d.currentPass()
	case r.Pass:
		header.Set("Authorization", "Bearer "+d.currentPass())
	}
	response, node, err := d.send(ctx, at, r.Method, path, header, body)
	if err != nil {
		return reply{name: at, node: node, err: err}
	}
	if era, err := strconv.ParseUint(response.Header.Get(client.EraHeader), 10, 16); err == nil {
		d.era.Store(uint32(era))
	}
	if response.StatusCode/100 == 2 {
		d.amended.Store(charterVersion(response) != d.site.version)
		return reply{name: at, node: node, response: response, absent: d.site.absentIn(response)}
	}
	defer response.Body.Close()
	problem := new(client.Problem)
	if err := json.UnmarshalRead(response.Body, problem); err != nil {
		return reply{name: at, node: node, err: err}
	}
	return reply{name: at, node: node, response: response, absent: d.site.absentIn(response), err: problem}
}

var sameSite = []string{"same-site"}

// currentPass signs a pass when the page first needs one, and when it is half spent.
func (d *Device) currentPass() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if d.pass.Until < charter.TimeOf(now.Add(passLife/2)) {
		d.pass = client.SignPass(d.secret, d.site.charter.Network, d.site.region.ID, client.PassEnd(d.secret.Key(), charter.TimeOf(now), passLife))
	}
	return d.pass.String()
}

// charterVersion returns that of the node which gave a response.
func charterVersion(response *http.Response) string {
	_, rest, _ := strings.Cut(response.Header.Get(client.NodeHeader), " ")
	version, _, _ := strings.Cut(rest, " ")
	return version
}

func discard(response *http.Response) {
	_, _ = io.Copy(io.Discard, response.Body) // Only so that the connection is kept.
	response.Body.Close()
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
