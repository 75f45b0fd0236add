package web_test

import (
	"context"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
)

// A flier is a member whose phone has a flight mode. All of its traffic goes through a proxy
// that can be switched off, since Chromium's own emulation lets requests out between pages.
type flier struct {
	member
	mu       sync.Mutex
	grounded context.Context // ends with the network
	takeOff  context.CancelFunc
}

func (w *world) enrolFlier(t *testing.T, name string) *flier {
	f := new(flier)
	f.grounded, f.takeOff = context.WithCancel(t.Context())
	proxy := httptest.NewServer(f)
	t.Cleanup(proxy.Close)
	device := newTab(t, w.browser, chromedp.WithNewBrowserContext(func(p *target.CreateBrowserContextParams) {
		p.ProxyServer = strings.Replace(proxy.URL, "127.0.0.1", "localhost", 1)
	}))
	f.member = w.enrolOn(device, w.skerry, w.front(w.skerry), name)
	return f
}

// ServeHTTP tunnels a connection to that port of this machine, while the phone has a network.
func (f *flier) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	grounded := f.grounded
	f.mu.Unlock()
	phone, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer phone.Close()
	node, err := new(net.Dialer).DialContext(grounded, "tcp", "127.0.0.1:"+r.URL.Port())
	if err != nil {
		return
	}
	defer node.Close()
	defer context.AfterFunc(grounded, func() { node.Close() })()
	io.WriteString(phone, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		io.Copy(node, phone)
		node.Close()
	}()
	io.Copy(phone, node)
}

func (f *flier) flightMode(on bool) {
	f.Helper()
	f.mu.Lock()
	f.takeOff()
	if !on {
		f.grounded, f.takeOff = context.WithCancel(f.Context())
	}
	f.mu.Unlock()
	must(chromedp.Call(f.ctx, network.Enable, network.EnableParams{}))(f.T)
	state := network.OverrideNetworkStateParams{Offline: on, DownloadThroughput: -1, UploadThroughput: -1}
	must(chromedp.Call(f.ctx, network.OverrideNetworkState, state))(f.T)
}

// pointCameraAt gives the page a camera that sees another device's screen, askew.
func (b tab) pointCameraAt(phone tab) {
	b.Helper()
	screen := must(chromedp.Run(phone.ctx, chromedp.CaptureScreenshot()))(b.T)
	b.await(`const screen = await createImageBitmap(new Blob([Uint8Array.from(atob(%s), (c) => c.charCodeAt(0))]));
		const canvas = Object.assign(document.createElement("canvas"), { width: 1280, height: 720 });
		const scene = canvas.getContext("2d");
		scene.setTransform(1, 0.1, -0.1, 1, 480, -40);
		setInterval(() => scene.drawImage(screen, 0, 0), 100);
		navigator.mediaDevices.getUserMedia = async () => (window.camera = canvas.captureStream());
		return true`, base64.StdEncoding.EncodeToString(screen))
}
