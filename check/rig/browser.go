package rig

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
)

// A Browser is one tab of Chromium on a member's phone.
type Browser struct {
	// Origin is where the region serves its pages.
	Origin string

	tab   context.Context
	close func()

	mu        sync.Mutex
	requested []string
}

// NewBrowser starts one that finds a region's names at one of its machines, and any other region's at its first. It must be closed.
// Those machines that are given have their own names.
func (m *Machine) NewBrowser(named ...*Machine) *Browser {
	n := m.Region.Network
	hostname := n.Charter().Region(m.Region.ID).Hostname
	host, port, _ := net.SplitHostPort(m.API())
	b := &Browser{Origin: fmt.Sprintf("https://%s:%s", hostname, port)}
	var rules []string
	for _, other := range named {
		rules = append(rules, fmt.Sprintf("MAP *%s %s", other.Hostname(), publicHost(other.Region.place, other.Node)))
	}
	rules = append(rules, fmt.Sprintf("MAP *%s %s", hostname, host))
	for _, r := range n.Regions() {
		if r != m.Region {
			rules = append(rules, fmt.Sprintf("MAP *%s %s", n.Charter().Region(r.ID).Hostname, publicHost(r.place, 1)))
		}
	}
	var allocator context.Context
	allocator, b.close = chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.DisableGPU, chromedp.NoSandbox, chromedp.Env("HOME="+n.Dir), chromedp.StartTimeout(time.Minute),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("ignore-certificate-errors", true),
		chromedp.Flag("host-resolver-rules", strings.Join(rules, ",")),
	)...)
	b.tab, _ = chromedp.NewContext(allocator, chromedp.WithListener(func(event any) {
		if sent, ok := event.(*network.EventRequestWillBeSent); ok {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.requested = append(b.requested, sent.Request.URL)
		}
	}))
	Must(chromedp.Do(b.tab, chromedp.EmulateViewport(360, 740)))
	return b
}

// Close ends the browser.
func (b *Browser) Close() { b.close() }

// Requested returns every URL that a page has asked for.
func (b *Browser) Requested() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.requested)
}

func (b *Browser) do(steps ...chromedp.Action[chromedp.Void]) {
	ctx, cancel := context.WithTimeout(b.tab, time.Minute)
	defer cancel()
	Must(chromedp.Do(ctx, steps...))
}

// Open loads a page afresh.
func (b *Browser) Open(url string) { b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(url)) }

// A Spot is a place on the screen.
type Spot struct{ X, Y float64 }

// Tap touches the screen.
func (b *Browser) Tap(at Spot) { b.do(chromedp.MouseClickXY(at.X, at.Y)) }

// Read returns the value of an expression, or "" if it has none yet.
func (b *Browser) Read(expression string) string {
	ctx, cancel := context.WithTimeout(b.tab, 10*time.Second)
	defer cancel()
	value, _ := chromedp.Run(ctx, chromedp.Evaluate[string](`String((`+expression+`) || "")`))
	return value
}

// Await waits until an expression has a value.
func (b *Browser) Await(expression string) (value string) {
	if !Within(30*time.Second, func() bool { value = b.Read(expression); return value != "" }) {
		Fail("the page never had %s. It says %q", expression, b.Text())
	}
	return value
}

const pageText = `document.body.innerText.replace(/\s+/g, " ")`

// Text returns what the page says, on one line.
func (b *Browser) Text() string { return b.Read(pageText) }

// See waits until the page says something that matches a pattern.
func (b *Browser) See(pattern string) {
	b.Await(fmt.Sprintf(`new RegExp(%q).test(%s)`, pattern, pageText))
}

// Press waits for a button or a link whose words begin so, and presses it.
func (b *Browser) Press(words string) {
	control := fmt.Sprintf(`[...document.querySelectorAll("button, a")].find((c) => !c.disabled && c.innerText.startsWith(%q))`, words)
	b.Await(`(` + control + `.click(), true)`)
}

// Find returns the middle of the first element that a selector matches, if there is one now.
func (b *Browser) Find(selector string) (at Spot, found bool) {
	const middle = `(({ x, y, width, height }) => (x + width / 2) + " " + (y + height / 2))`
	_, err := fmt.Sscan(b.Read(fmt.Sprintf(`%s(document.querySelector(%q).getBoundingClientRect())`, middle, selector)), &at.X, &at.Y)
	return at, err == nil
}
