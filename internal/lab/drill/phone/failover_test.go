package phone

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// A failoverCase is one page's requests. web.TestThePagesFailOverAsTheTableSays plays the same
// ones. Every random draw is a half, so nodes come in order and pauses have their usual length.
// The front door leads to node 1.
type failoverCase struct {
	Name string
	// Bare means that the device has not seen labels work. Wait is its usual one, in milliseconds.
	Bare bool
	Wait int
	// Level is that of the region's programs, if it is not the labels'.
	Level    int
	Requests []failoverRequest
}

// A failoverRequest is a scan or a read with all its attempts, or one attempt at an order or a feed.
type failoverRequest struct {
	Kind string
	// After is the pause before it, and Takes how long an answer or a reset does, in milliseconds.
	After, Takes int
	// Each copy meets the next of the Fates, or else the last: its node is (s)ilent, (r)esets it,
	// is (b)usy at once or (B)usy in time, is (u)navailable or (a)nswers.
	Fates string
	// Absent is what its answers say of the other nodes.
	Absent string
	// Copies says when each must leave, and for what name.
	Copies string
	Fails  bool
}

func milliseconds(n int) time.Duration { return time.Duration(n) * time.Millisecond }

func TestThePhonesFailOverAsTheTableSays(t *testing.T) {
	var cases []failoverCase
	table, err := os.ReadFile("testdata/failover.json")
	if err = errors.Join(err, json.Unmarshal(table, &cases)); err != nil || len(cases) == 0 {
		t.Fatalf("%d cases: %v", len(cases), err)
	}
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) { synctest.Test(t, c.play) })
	}
}

func (c failoverCase) newDevice() *Device {
	nodes := []charter.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	network := &charter.Charter{Regions: []charter.Region{{ID: 1, Name: "skerry", Hostname: "skerry", Nodes: nodes}}}
	site := NewSite(network, 1, make([]string, len(nodes)))
	site.random = func() float64 { return 0.5 }
	site.memory = memory{slices.Repeat([]time.Duration{milliseconds(c.Wait)}, waitsKept), !c.Bare, c.Level == 0}
	return site.NewDevice(member, charter.NewSecret(), 0, new(stage))
}

func (c failoverCase) play(t *testing.T) {
	device := c.newDevice()
	for _, r := range c.Requests {
		time.Sleep(milliseconds(r.After))
		var mu sync.Mutex
		var copies []string
		began := time.Now()
		device.send = func(ctx context.Context, at name, _, _ string, _ http.Header, _ []byte) (*http.Response, int, error) {
			mu.Lock()
			fate := r.Fates[min(len(copies), len(r.Fates)-1)]
			copies = append(copies, fmt.Sprint(time.Since(began).Milliseconds(), " ", strings.TrimSuffix(device.site.hostname(at), ".skerry")))
			mu.Unlock()
			response, err := meet(ctx, fate, milliseconds(r.Takes), cmp.Or(c.Level, levelOfLabels))
			if err == nil && r.Absent != "" {
				response.Header.Set(client.AbsentHeader, r.Absent)
			}
			return response, 0, err
		}
		err := r.make(t.Context(), device)
		synctest.Wait()
		if got := strings.Join(copies, ", "); got != r.Copies || (err != nil) != r.Fails {
			t.Errorf("a %s ended with %v, after\n%s\nand not\n%s", r.Kind, err, got, r.Copies)
		}
	}
}

// Every way in which two nodes can be down, for every kind of request and link. The front door leads to each node in turn, and past closed ports.
func TestEveryRequestReachesALiveNodeWithinThreeSteps(t *testing.T) {
	for _, kind := range []string{"scan", "read", "order", "feed"} {
		for _, wait := range []int{0, 20, 280, 700} {
			for _, isBare := range []bool{false, true} {
				for code := range 3 * 3 * 3 * 3 * 3 * charter.RegionSize {
					var fates []byte
					for range charter.RegionSize {
						fates, code = append(fates, "asr"[code%3]), code/3
					}
					if bytes.Count(fates, []byte("a")) >= nodesAsked {
						synctest.Test(t, func(t *testing.T) { failoverCase{Bare: isBare, Wait: wait}.reach(t, kind, fates, code) })
					}
				}
			}
		}
	}
}

func (c failoverCase) reach(t *testing.T, kind string, fates []byte, frontNode int) {
	device, usual := c.newDevice(), milliseconds(c.Wait)
	for fates[frontNode] == 'r' {
		frontNode = (frontNode + 1) % len(fates)
	}
	device.send = func(ctx context.Context, at name, _, _ string, _ http.Header, _ []byte) (*http.Response, int, error) {
		node, takes := int(at.door)-1, usual
		if at.door == front {
			node = frontNode
		}
		if fates[node] == 'r' {
			takes /= 2 // A lookup and one round trip, of four.
		}
		response, err := meet(ctx, fates[node], takes, levelOfLabels)
		return response, node, err
	}
	began := time.Now()
	err := failoverRequest{Kind: kind}.make(t.Context(), device)
	if took := time.Since(began); err != nil || took > nodesAsked*max(otherStep, usual*3/2)+usual {
		t.Errorf("a %s among %s, with node %d in front and %+v, took %v: %v", kind, fates, 1+frontNode, c, took, err)
	}
}

func (r failoverRequest) make(ctx context.Context, d *Device) error {
	switch r.Kind {
	case "scan":
		return d.Scan(ctx, member)
	case "read":
		return d.read(ctx, Summary, blanks{}, nil)
	case "order":
		return d.attempt(ctx, stallPatience, Order, Order.Path, []byte("order"), d.newBackoff(), new(bytes.Buffer), nil)
	}
	return d.open(ctx, Live, Live.Path, nil, d.newBackoff()).err
}

func meet(ctx context.Context, fate byte, takes time.Duration, level int) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set(client.MaxLevelHeader, strconv.Itoa(level))
	switch fate {
	case 's':
		<-ctx.Done()
		return nil, ctx.Err()
	case 'r':
		sleep(ctx, takes)
		return nil, errors.New("reset")
	case 'B':
		sleep(ctx, takes)
		say(w, client.CodeBusy)
	case 'b':
		say(w, client.CodeBusy)
	case 'u':
		say(w, client.CodeUnavailable)
	case 'a':
		if !sleep(ctx, takes) {
			return nil, ctx.Err()
		}
		fmt.Fprint(w, "{}")
	}
	return w.Result(), nil
}

func TestATillReliesOnItsStandbysOnlyWhileOneSpeaks(t *testing.T) {
	for speaks, want := range map[time.Duration]time.Duration{0: 0, time.Second: longestSilence, time.Minute: 5500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			w := watch{Device: &Device{browser: browser{site: &Site{random: func() float64 { return 0.5 }}}}}
			began := time.Now()
			if speaks > 0 {
				w.standbysHeard[3].Store(new(began.Add(speaks - time.Second)))
			}
			if w.relyOnStandbys(t.Context()); time.Since(began) != want {
				t.Errorf("with a standby that speaks for %v, it waited %v and not %v", speaks, time.Since(began), want)
			}
		})
	}
}
