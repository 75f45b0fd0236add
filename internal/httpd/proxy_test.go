package httpd

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func tellHost(w http.ResponseWriter, r *http.Request) {
	bytes, _ := io.Copy(io.Discard, r.Body)
	fmt.Fprint(w, netip.Prefix(HostOf(r.Context())), " ", r.Proto, " ", bytes)
}

// forProxies returns an address at which the server believes 127.0.0.1.
func (p pair) forProxies() string {
	listener, err := Listen(p.t.Context(), "127.0.0.1:0")
	if err != nil {
		p.t.Fatal(err)
	}
	go p.Serve(FromProxies(listener, []netip.Addr{netip.MustParseAddr("127.0.0.1")}))
	return listener.Addr().String()
}

func dialerAt(host byte) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
}

func TestOnlyAConfiguredProxyMayNameAClient(t *testing.T) {
	p := serve(t, 0, tellHost)
	forProxies := p.forProxies()
	const named = "PROXY TCP4 192.0.2.7 192.0.2.1 5555 443\r\n"
	for name, c := range map[string]struct {
		from             byte
		to, header, want string
	}{
		"a proxy":                   {1, forProxies, named, "192.0.2.7/32 HTTP/1.1 0"},
		"a proxy, for IPv6":         {1, forProxies, "PROXY TCP6 2001:db8::7 2001:db8::1 5555 443\r\n", "2001:db8::/64 HTTP/1.1 0"},
		"a proxy that names nobody": {1, forProxies, "", ""},
		"a header cut short":        {1, forProxies, "PROXY TCP4 192.0", ""},
		"a stranger":                {2, forProxies, named, ""},
		"a proxy at the public one": {1, p.ours, named, ""},
	} {
		conn, err := dialerAt(c.from).Dial("tcp", c.to)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, c.header+get("/"))
		var got []byte
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
			got, _ = io.ReadAll(response.Body)
		}
		if string(got) != c.want {
			t.Errorf("%s was told %q, want %q", name, got, c.want)
		}
	}
}

// behindHAProxy runs the configuration that we ship, and returns its address.
func (p pair) behindHAProxy() string {
	t, dir := p.t, p.t.TempDir()
	program, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip(err)
	}
	certificate, _ := p.config.Certificate()
	key, _ := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	both := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
	both = append(both, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	config, err := os.ReadFile("../../deploy/haproxy.cfg")
	if err != nil {
		t.Fatal(err)
	}
	// This machine's may have an older OpenSSL, and fewer files to spare.
	older := strings.NewReplacer("X25519MLKEM768:", "", "maxconn 20000", "maxconn 100").Replace(string(config))
	os.WriteFile(filepath.Join(dir, "api.pem"), both, 0o600)
	os.WriteFile(filepath.Join(dir, "haproxy.cfg"), []byte(older), 0o600)
	public, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer public.Close()
	socket, _ := public.File()
	defer socket.Close()

	proxy := exec.CommandContext(t.Context(), program, "-db", "-f", "haproxy.cfg")
	proxy.Dir, proxy.ExtraFiles, proxy.Stderr = dir, []*os.File{socket}, t.Output()
	proxy.Env = []string{"ISLANDLINE_PUBLIC=fd@3", "ISLANDLINE_CERTIFICATE=api.pem", "ISLANDLINE_NODE=" + p.forProxies()}
	if err := proxy.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { proxy.Wait() })
	return public.Addr().String()
}

func TestBehindHAProxyEachClientIsItsOwnHostByEitherProtocol(t *testing.T) {
	address := serve(t, 0, tellHost).behindHAProxy()
	for host, protocol := range map[byte]string{7: "HTTP/1.1", 8: "HTTP/2.0"} {
		transport := &http.Transport{DialContext: dialerAt(host).DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, Protocols: new(http.Protocols)}
		defer transport.CloseIdleConnections()
		transport.Protocols.SetHTTP1(protocol == "HTTP/1.1")
		transport.Protocols.SetHTTP2(protocol == "HTTP/2.0")
		for _, size := range []int{0, 300, 1 << 20} {
			response, err := (&http.Client{Transport: transport}).Post("https://"+address, "", bytes.NewReader(make([]byte, size)))
			if err != nil {
				t.Fatal(err)
			}
			got, _ := io.ReadAll(response.Body)
			if want := fmt.Sprintf("127.0.0.%d/32 %s %d", host, protocol, size); string(got) != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	}
}

func TestBehindHAProxyAHostThatHoardsConnectionsEvictsOnlyItsOwn(t *testing.T) {
	p := serve(t, 4, tellHost)
	address := p.behindHAProxy()
	dial := func(host byte) phone {
		conn, err := tls.DialWithDialer(dialerAt(host), "tcp", address, browser)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(Stall / 2))
		c := phone{conn, bufio.NewReader(conn)}
		c.ask("/")
		return c
	}
	member, first := dial(7), dial(8)
	for range 10 {
		dial(8)
	}
	if kept, evicted := member.ask("/"), first.ask("/"); kept != "200 127.0.0.7/32 HTTP/1.1 0" || evicted != "nothing" {
		t.Errorf("the member heard %q, and the hoarder's first connection %q", kept, evicted)
	}
}
