package web_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
)

// pageState is what a failure tells of a page that still runs scripts.
const pageState = `[location.href.split("?")[0], "is", document.readyState, "and says:\n"].join(" ") + ` + pageText +
	` + "\nIt asked for:\n" + ` + pageRequests

// A crashNote is empty while a tab's process lives.
type crashNote = atomic.Pointer[target.EventTargetCrashed]

// watchForCrash notes how the tab's process ends. Chromium leaves every script of a crashed tab unanswered, without an error.
func (b tab) watchForCrash() {
	id := chromedp.FromContext(b.ctx).Target.TargetID
	check(b.T, chromedp.ListenBrowser(b.ctx, func(event any) {
		if crash, ok := event.(*target.EventTargetCrashed); ok && crash.TargetID == id {
			b.crash.Store(crash)
		}
	}))
}

// describe says what a page shows, or else whether its own script or the browser is why it cannot.
func (b tab) describe() string {
	if crash := b.crash.Load(); crash != nil {
		return fmt.Sprintf("The page's process has ended: %s, with code %d.", crash.Status, crash.ErrorCode)
	}
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	state, err := b.evaluate(ctx, pageState)
	if err == nil {
		return state
	}
	if ctx.Err() == nil || b.driver != (chromium{}) {
		return fmt.Sprintf("The page cannot be read: %v", err)
	}
	return b.interrupt()
}

// interrupt stops the running script, which is the one thing that a busy page still heeds.
func (b tab) interrupt() string {
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if _, err := chromedp.Call(ctx, runtime.TerminateExecution, cdp.Empty{}); err != nil {
		return fmt.Sprintf("The page's process has not crashed, but does not answer even to have its script stopped: %v", err)
	}
	return "The page answered nothing until its script was stopped.\n" + b.read(pageState)
}

func TestAFailureTellsACrashedTabFromAnEmptyPage(t *testing.T) {
	ada := browserWithoutNodes(t)
	url := servePages(t) + "/blank"
	ada.open(url)
	if got := ada.describe(); !strings.HasPrefix(got, url+" is complete and says:\nBlank") {
		t.Errorf("of a sound page it says: %s", got)
	}
	ctx, cancel := context.WithTimeout(ada.ctx, patience)
	defer cancel()
	go chromedp.Call(ctx, page.Crash, cdp.Empty{}) // It is never answered.
	for tick := time.Tick(25 * time.Millisecond); ada.crash.Load() == nil && ctx.Err() == nil; {
		<-tick
	}
	if got := ada.describe(); !strings.HasPrefix(got, "The page's process has ended: ") {
		t.Errorf("of a crashed tab it says: %s", got)
	}
}
