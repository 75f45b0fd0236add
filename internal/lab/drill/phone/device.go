package phone

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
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
	// awaited counts the requests that the page has waited for.
	awaited atomic.Int32
	// amended is set once an answer has named another charter than the site's.
	amended atomic.Bool
	era     atomic.Uint32

	mu   sync.Mutex // guards pass
	pass client.Pass
}

// NewDevice returns a member's device, whose browser tries the node at front first.
func (s *Site) NewDevice(account charter.Address, secret *charter.Secret, front int, witness Witness) *Device {
	return &Device{
		browser: browser{site: s, from: newSource()},
		witness: witness,
		secret:  secret,
		account: s.charter.FormatAddress(account),
		doors:   newDoorQueue(s.doors(front), s.waits),
	}
}

// RoundTrips counts those that the page has waited for: one for each request, and two
// for each connection. A long answer on a slow network would take more.
func (d *Device) RoundTrips() int { return int(d.awaited.Load() + 2*d.handshakes.Load()) }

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
	var retries backoff
	lasts, patience := retryFor, doorPatience
	for attempts, lostPlace := 1, false; ; attempts++ {
		began := time.Now()
		if r.Manner == Patient {
			lasts, patience = scanLasts, min(stallPatience, scanLasts-time.Since(reading.Sent))
		}
		reading.Err = d.attempt(ctx, patience, r, d.path(r, b), nil, &retries, answer, into)
		if reading.Err == nil || client.Declined(reading.Err) || r.Manner == Patient && attempts == scanAttempts {
			break
		}
		lostPlace = lostPlace || !didNothing(reading.Err) && time.Since(began) >= atOnce
		pause := retries.after(reading.Err)
		if r.Manner == Patient && attempts == scanAttempts-1 {
			pause = d.planLastAttempt(pause, lostPlace, reading.Sent.Add(scanLasts))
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

// planLastAttempt returns the pause before it.
func (d *Device) planLastAttempt(pause time.Duration, lostPlace bool, deadline time.Time) time.Duration {
	if lostPlace {
		return max(0, time.Until(deadline)-lastLasts)
	}
	d.doors.backToFront()
	return pause
}

// attempt asks once, and leaves the body of the response in answer.
func (d *Device) attempt(ctx context.Context, patience time.Duration, r *Request, path string, body []byte, retries *backoff, answer *bytes.Buffer, into any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, _, err := d.open(ctx, r, path, body, retries)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer.Reset()
	_, err = answer.ReadFrom(response.Body)
	if err != nil || into == nil {
		return err
	}
	return json.Unmarshal(answer.Bytes(), into)
}

// open makes one hedged attempt. It returns a successful response, and the node that replied.
func (d *Device) open(ctx context.Context, r *Request, path string, body []byte, retries *backoff) (*http.Response, int, error) {
	d.awaited.Add(1)
	h := hedge{doors: d.doors, backoff: retries, isOrder: body != nil, isUrgent: r.Urgent}
	h.send = func(ctx context.Context, at *door) reply {
		response, node, err := d.openAt(ctx, at, r, path, body)
		return reply{door: at, node: node, response: response, err: err}
	}
	best := h.run(ctx)
	return best.response, best.node, best.err
}

func (d *Device) openAt(ctx context.Context, at *door, r *Request, path string, body []byte) (*http.Response, int, error) {
	header := usualHeader()
	elsewhere := at != d.doors.front()
	if elsewhere || body != nil {
		header.Set("Origin", "https://"+d.doors.front().host)
	}
	switch {
	case r.Pass && elsewhere && strings.Contains(path, "?"):
		path += "&pass=" + d.currentPass()
	case r.Pass && elsewhere:
		path += "?pass=" + d.currentPass()
	case r.Pass:
		header.Set("Authorization", "Bearer "+d.currentPass())
	}
	response, node, err := d.fetch(ctx, at, r.Method, path, header, body)
	if err != nil {
		return nil, node, err
	}
	if era, err := strconv.ParseUint(response.Header.Get(client.EraHeader), 10, 16); err == nil {
		d.era.Store(uint32(era))
	}
	if response.StatusCode/100 == 2 {
		d.amended.Store(charterVersion(response) != d.site.version)
		return response, node, nil
	}
	defer response.Body.Close()
	problem := new(client.Problem)
	if err := json.UnmarshalRead(response.Body, problem); err != nil {
		return nil, node, err
	}
	return nil, node, problem
}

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
