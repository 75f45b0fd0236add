package web_test

import (
	"context"
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
)

var shots = flag.String("shots", "", "a `directory` for a screenshot of each tab as its test ends")

// installAuthority makes a browser's store of certificates, with the cooperative's authority in it.
func installAuthority(store, authority string) error {
	if err := os.MkdirAll(store, 0o700); err != nil {
		return err
	}
	for _, args := range [][]string{{"-N", "--empty-password"}, {"-A", "-n", "cooperative", "-t", "C,,", "-i", authority}} {
		if output, err := exec.Command("certutil", append(args, "-d", "sql:"+store)...).CombinedOutput(); err != nil {
			return fmt.Errorf("certutil, which `make tools` installs: %w\n%s", err, output)
		}
	}
	return nil
}

// startChromium returns a browser that has installed the cooperative's
// authority, as a member would, and can reach nothing but this machine.
func startChromium(home, authority string) (context.Context, func(), error) {
	if err := installAuthority(filepath.Join(home, ".pki", "nssdb"), authority); err != nil {
		return nil, nil, err
	}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.DisableGPU, chromedp.Env("HOME="+home, "TZ="+zoneOfNoon()), chromedp.StartTimeout(patience),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		// Each device is a window, and these would draw its address bar in processes of their own.
		chromedp.Flag("disable-features", "Translate,WebUIOmniboxPopup,WebUIOmniboxAimPopup,WebUIOmniboxFullPopup,InitialWebUI,WebUIReloadButton"),
		chromedp.Flag("host-resolver-rules", "MAP *."+localnet.Domain+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE localhost"),
	)...)
	browser, _ := chromedp.NewContext(allocator)
	return browser, stop, chromedp.Do(browser)
}

// zoneOfNoon names the time zone in which it is now about noon, since a till's day
// ends at midnight and no test expects that. In these names, plus is west.
func zoneOfNoon() string { return fmt.Sprintf("Etc/GMT%+d", time.Now().UTC().Hour()-12) }

// A tab is used as a person would use it: by the words on the screen. An
// uncaught exception or a breach of the security policy fails its test.
type tab struct {
	*testing.T
	driver
	ctx   context.Context // Chromium's, for what only it is asked to do
	crash *crashNote
}

// A driver is all that a story needs of a browser.
type driver interface {
	navigate(ctx context.Context, url string) error
	refresh(ctx context.Context) error
	// evaluate returns the value of an expression, which is a string or a promise of one.
	evaluate(ctx context.Context, expression string) (string, error)
	// strike presses the space bar, or Enter for "\r".
	strike(ctx context.Context, key string) error
	// upload gives a file to the page's one input for files.
	upload(ctx context.Context, path string) error
}

// chromium drives the tab that the context names.
type chromium struct{}

func (chromium) navigate(ctx context.Context, url string) error {
	return chromedp.Do(ctx, chromedp.Navigate(url))
}

func (chromium) refresh(ctx context.Context) error { return chromedp.Do(ctx, chromedp.Reload()) }

func (chromium) evaluate(ctx context.Context, expression string) (string, error) {
	return chromedp.Run(ctx, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise))
}

func (chromium) strike(ctx context.Context, key string) error {
	return chromedp.Do(ctx, chromedp.KeyEvent(key))
}

func (chromium) upload(ctx context.Context, path string) error {
	return chromedp.Do(ctx, chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}))
}

// drive takes one step of a driver's.
func (b tab) drive(step func(context.Context, string) error, operand string) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	check(b.T, step(ctx, operand))
}

// newDevice returns a tab that shares no storage with any other.
func newDevice(t *testing.T) tab { return islands(t).newDevice(t) }

func (w *world) newDevice(t *testing.T) tab {
	if _, known := w.users.LoadOrStore(t, true); !known {
		t.Cleanup(func() { localnettest.Explain(t, w.Network) })
	}
	return newTab(t, w.browser, chromedp.WithNewBrowserContext())
}

func newTab(t *testing.T, parent context.Context, options ...chromedp.ContextOption) tab {
	ctx, cancel := chromedp.NewContext(parent, append(options, chromedp.WithListener(func(event any) {
		if thrown, ok := event.(*runtime.EventExceptionThrown); ok {
			t.Errorf("the page threw: %v", &chromedp.ExceptionError{ExceptionDetails: thrown.ExceptionDetails})
		}
	}))...)
	t.Cleanup(cancel)
	// A deadline on a tab's first call would end the tab with it.
	defer time.AfterFunc(patience, cancel).Stop()
	b := tab{t, chromium{}, ctx, new(crashNote)}
	check(t, chromedp.Do(ctx, chromedp.EmulateViewport(360, 740)))
	b.watchForCrash()
	// With a debugger attached, Chromium stops an outgoing service worker even if it has just been asked for a page, which then never comes.
	must(chromedp.Call(ctx, target.SetAutoAttach, target.SetAutoAttachParams{AutoAttach: false}))(t)
	b.beforeEachPage(`addEventListener("securitypolicyviolation", (e) => { throw new Error("blocked " + e.blockedURI) })`)
	if *shots != "" {
		t.Cleanup(b.shoot)
	}
	return b
}

// anotherTab returns a second tab of the same device.
func (b tab) anotherTab() tab {
	if b.driver != (chromium{}) {
		b.Fatal("a Firefox has only one tab")
	}
	return newTab(b.T, b.ctx)
}

func (b tab) shoot() { b.look("end") }

// look saves a screenshot, if they were asked for.
func (b tab) look(name string) {
	if *shots == "" || b.driver != (chromium{}) {
		return
	}
	shot := chromedp.FullScreenshot(100)
	if b.read(`String(document.documentElement.scrollHeight <= innerHeight)`) == "true" {
		shot = chromedp.CaptureScreenshot() // The other shifts a short page that runs from right to left.
	}
	picture := must(chromedp.Run(b.ctx, shot))(b.T)
	file := must(os.CreateTemp(*shots, name+"-"+filepath.Base(b.Name())+"-*.png"))(b.T)
	defer file.Close()
	must(file.Write(picture))(b.T)
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	check(b.T, chromedp.Do(ctx, steps...))
}

func (b tab) beforeEachPage(script string) {
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	must(chromedp.Call(ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script}))(b.T)
}

// open loads a page afresh, as scanning its code would.
func (b tab) open(url string) {
	b.Helper()
	b.finishPage()
	b.drive(b.navigate, "about:blank")
	b.drive(b.navigate, url)
}

// reload signs the same officers in again, if the page is a console.
func (b tab) reload() {
	b.Helper()
	b.finishPage()
	signedIn, screen := b.keyFilesInUse(), b.await(`return location.hash || "#"`)
	b.reloadOnly()
	for _, file := range signedIn {
		b.await(`location.hash = "sign-in"; return true`)
		b.signIn(file)
		b.await(`return location.hash === ""`)
	}
	if len(signedIn) > 0 {
		b.await(`location.hash = %s; return true`, screen)
	}
}

func (b tab) reloadOnly() {
	b.Helper()
	b.finishPage()
	b.drive(func(ctx context.Context, _ string) error { return b.refresh(ctx) }, "")
}

// finishPage waits until the page has saved what it has shown, and a new edition's worker has taken over.
// A test leaves sooner than any person could.
func (b tab) finishPage() {
	b.Helper()
	b.await(`await savesEnd(); return !(await isChangingWorker()) && !tester.isLeaving`)
}

//go:embed testdata/tester.js
var tester string

// await runs the body of an async function until it returns something true.
// The format's operands appear in it as JSON, and it may use what tester.js declares.
func (b tab) await(format string, operands ...any) string {
	b.Helper()
	for i, operand := range operands {
		operands[i] = must(json.Marshal(operand))(b.T)
	}
	script := fmt.Sprintf(format, operands...)
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	for tick := time.Tick(25 * time.Millisecond); ; <-tick {
		found, err := b.evaluate(ctx, `(async () => {`+tester+`{`+script+`}})().then((v) => String(v || ""))`)
		if found != "" {
			return found
		}
		if ctx.Err() != nil {
			b.Fatalf("never true: %s\n%v\n%s", script, err, b.describe())
		}
	}
}

const pageText = `document.body.innerText.replace(/\s+/g, " ")`

// pageRequests has a line for each call of the API. A status of 0 is another origin's, or no answer.
const pageRequests = `performance.getEntriesByType("resource").filter(({ initiatorType }) => initiatorType === "fetch").slice(-20)
	.map((r) => [r.name.split("?")[0], "at", r.startTime | 0, "ms, took", r.duration | 0, "status", r.responseStatus].join(" ")).join("\n")`

func (b tab) text() string { return b.read(pageText) }

func (b tab) read(expression string) string {
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	text, _ := b.evaluate(ctx, expression)
	return text
}

// see waits until the page says all of these, and then checks that it fits.
func (b tab) see(phrases ...string) {
	b.Helper()
	b.await(`mustBeSettled(); return %s.every((phrase) => `+pageText+`.includes(phrase))`, phrases)
	b.await(`return document.documentElement.scrollWidth <= innerWidth`)
}

// stopSeeing waits until the page no longer says something.
func (b tab) stopSeeing(phrase string) {
	b.Helper()
	b.await(`mustBeSettled(); return !`+pageText+`.includes(%s)`, phrase)
}

func (b tab) lacks(phrases ...string) {
	b.Helper()
	for _, phrase := range phrases {
		if text := b.text(); strings.Contains(text, phrase) {
			b.Fatalf("the page says %q:\n%s", phrase, text)
		}
	}
}

const findControl = `const control = only(controlsCalled(%s));`

// press waits for the last action's screen, and for just one control of that name. It uses the keyboard, so that
// every journey is known to work with one. If the button gives an order, it first types the PIN and ticks the box.
func (b tab) press(label string) { b.Helper(); b.pressFound(findControl, label) }

// pressFirst is for the top row of a list, which the test must have seen whole.
func (b tab) pressFirst(label string) {
	b.Helper()
	b.pressFound(`const [control] = controlsCalled(%s);`, label)
}

// pressFound strikes Enter again only if the page saw that it pressed nothing.
func (b tab) pressFound(find, label string) {
	b.Helper()
	unlessPressed := ""
	for began := time.Now(); time.Since(began) < 2*patience; {
		switch b.await(unlessPressed+find+focusBoxOrControl, label) {
		case "box":
			b.drive(b.strike, " ")
		case "control":
			b.drive(b.strike, "\r")
			unlessPressed = `if (!tester.aim) return "pressed";`
		default:
			return
		}
	}
	b.Fatalf("the keyboard cannot press %q:\n%s", label, b.text())
}

// thePIN is every test member's, and typePIN types it into a control's form wherever none has been typed.
const (
	thePIN  = "2580"
	typePIN = `for (const input of control.form?.querySelectorAll(".pin") ?? []) input.value ||= "` + thePIN + `";`
)

const focusBoxOrControl = typePIN + `const box = control.form?.elements.consent;
	if (box?.ariaDisabled === "true") return false;
	const next = box && !box.checked ? box : control;
	next.focus();
	if (document.activeElement !== next) return false;
	if (next === box) return "box";
	tester.aim = control;
	return "control"`

// linger lets the page run for as long as a person might look at it.
func (b tab) linger(span time.Duration) {
	b.Helper()
	b.await(`return new Promise((resolve) => setTimeout(resolve, %s, true))`, json.Number(fmt.Sprint(span.Milliseconds())))
}

// flakyNetwork gives each later page a global, `network`. Set to "down", every
// request fails at once. Set to "one way", requests arrive and answers are
// lost. Set to "silent", every packet is dropped. The last order is in `sent`.
func (b tab) flakyNetwork() {
	b.beforeEachPage(`{ const real = fetch;
		const silence = (signal) => new Promise((_, fail) => signal?.addEventListener("abort", () => fail(signal.reason)));
		window.fetch = async (url, options = {}) => {
			if (options.body) window.sent = options.body;
			if (window.network === "down") throw new TypeError();
			if (window.network === "silent") return silence(options.signal);
			const response = await real(url, options);
			if (["one way", "down"].includes(window.network)) throw new TypeError();
			if (!url.includes("/live")) return response;
			const lossy = new TransformStream({ transform: (piece, out) => void (window.network || out.enqueue(piece)) });
			return new Response(response.body.pipeThrough(lossy), response);
		} }`)
}

func (b tab) setNetwork(state string) {
	b.Helper()
	b.await(`window.network = %s; return true`, state)
}

func (b tab) fill(label, value string) {
	b.Helper()
	b.await(`const label = only(allCalled("label", %s));
		return (label.control.value = %s) === label.control.value`, label, value)
}

// scan returns the link of the QR code on the screen.
func (b tab) scan() string {
	b.Helper()
	return b.await(`mustBeSettled(); return document.querySelector(".qr").href`)
}
