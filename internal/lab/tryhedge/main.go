// Command tryhedge times, in real browsers, two ways for a hedge to say whom it waits for: a hostname and a port.
// It serves DNS on port 53, so run it in namespaces of its own:
//
//	unshare -mn sh -c 'ip link set lo up; ip addr add 10.9.0.1/24 dev lo; tryhedge chromium 20ms'
package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const page = `<script type=module>
const count = async () => (await (await fetch("/count")).text()).split(" ").map(Number);
let out = "";
async function row(what, url, before) {
  const times = []; let lookups = 0, hellos = 0, failed = 0;
  for (let n = 1; n <= 7; n++) {
    await before?.(n);
    const [l, h] = await count(), began = performance.now();
    await fetch(url(n), { cache: "no-store", signal: AbortSignal.timeout(1000) }).then((r) => r.text()).catch(() => failed++);
    times.push(Math.round(performance.now() - began));
    const [l2, h2] = await count(); lookups += l2 - l; hellos += h2 - h;
  }
  times.sort((a, b) => a - b);
  out += what.padEnd(34) + times[3] + " ms (" + times[0] + " to " + times[6] + "), queries " + (lookups / 7).toFixed(1) + ", hellos " + (hellos / 7).toFixed(1) + ", failed " + failed + "\n";
}
const at = (prefix, port) => (n) => "https://" + prefix + "node" + n + ".skerry.test:" + port + "/x";
await row("node's name, cold", at("", 14400));
await row("same origin again", at("", 14400));
await row("another port, name known", at("", 14411));
await row("a name below, parent known", at("after-2.", 14400));
await row("that name again", at("after-2.", 14400));
await row("a sibling name", at("first.", 14400));
await row("a name after dns-prefetch", at("after-3.", 14400), async (n) => {
  document.head.append(Object.assign(document.createElement("link"), { rel: "dns-prefetch", href: at("after-3.", 14400)(n) }));
  await new Promise((r) => setTimeout(r, 200));
});
await row("name not in DNS", at("missing.", 14400));
await row("name not in certificate", at("a.b.", 14400));
await row("closed port", at("", 14412));
await row("port that drops", at("", 14413));
await fetch("/done", { method: "POST", body: out });
</script>`

var queries, hellos atomic.Int64

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func serveDNS(delay time.Duration) {
	socket := must(net.ListenPacket("udp", "10.9.0.1:53"))
	for {
		packet := make([]byte, 1500)
		n, from, _ := socket.ReadFrom(packet)
		var m dnsmessage.Message
		if m.Unpack(packet[:n]) != nil {
			continue
		}
		q := m.Questions[0]
		ours := strings.HasSuffix(q.Name.String(), "skerry.test.")
		if ours {
			queries.Add(1)
		}
		m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
		if !ours || strings.Contains(q.Name.String(), "missing") {
			m.RCode = dnsmessage.RCodeNameError
		} else if q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class, TTL: 3600}, Body: &dnsmessage.AResource{A: [4]byte{10, 9, 0, 1}}}}
		}
		time.AfterFunc(delay, func() { socket.WriteTo(must(m.Pack()), from) })
	}
}

func certify(dir string) tls.Certificate {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	from, to := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "root"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign, NotBefore: from, NotAfter: to, PermittedDNSDomains: []string{"skerry.test"}}
	rootDER := must(x509.CreateCertificate(rand.Reader, root, root, key.Public(), key))
	os.WriteFile(dir+"/root.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: rootDER}), 0o600)
	leaf := &x509.Certificate{Subject: pkix.Name{CommonName: "leaf"}, DNSNames: []string{"skerry.test"}, NotBefore: from, NotAfter: to, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	for n := 1; n <= 7; n++ {
		leaf.DNSNames = append(leaf.DNSNames, fmt.Sprintf("node%d.skerry.test", n), fmt.Sprintf("*.node%d.skerry.test", n))
	}
	own := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	return tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, leaf, must(x509.ParseCertificate(rootDER)), own.Public(), key))}, PrivateKey: own}
}

func main() {
	dir := must(os.MkdirTemp("", "tryhedge"))
	defer os.RemoveAll(dir)
	os.WriteFile(dir+"/resolv.conf", []byte("nameserver 10.9.0.1\n"), 0o644)
	must(0, syscall.Mount(dir+"/resolv.conf", "/etc/resolv.conf", "", syscall.MS_BIND, ""))
	go serveDNS(must(time.ParseDuration(os.Args[2])))
	done := make(chan []byte)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		switch r.URL.Path {
		case "/":
			io.WriteString(w, "<!doctype html>"+page)
		case "/done":
			done <- must(io.ReadAll(r.Body))
		default:
			fmt.Fprint(w, queries.Load(), hellos.Load())
		}
	})
	config := &tls.Config{Certificates: []tls.Certificate{certify(dir)}, NextProtos: []string{"http/1.1"}, SessionTicketsDisabled: true,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { hellos.Add(1); return nil, nil }}
	for _, port := range []string{":14400", ":14411"} {
		go (&http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0)}).Serve(must(tls.Listen("tcp", port, config)))
	}
	defer must(net.Listen("tcp", ":14413")).Close() // Never accepted from: to a page, as silent as a firewall that drops.
	store := dir + "/.pki/nssdb"
	os.MkdirAll(store, 0o700)
	must(exec.Command("certutil", "-N", "--empty-password", "-d", "sql:"+store).Output())
	must(exec.Command("certutil", "-A", "-n", "root", "-t", "C,,", "-i", dir+"/root.crt", "-d", "sql:"+store).Output())
	browser := exec.Command("chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking", "--remote-debugging-port=14222", "https://skerry.test:14400/")
	if os.Args[1] == "firefox" {
		os.WriteFile(store+"/user.js", []byte(`user_pref("network.proxy.type", 0); user_pref("network.manage-offline-status", false);`), 0o600)
		browser = exec.Command("firefox", "--headless", "--profile", store, "https://skerry.test:14400/")
	}
	browser.Env, browser.SysProcAttr = append(os.Environ(), "HOME="+dir), &syscall.SysProcAttr{Setpgid: true}
	must(0, browser.Start())
	defer syscall.Kill(-browser.Process.Pid, syscall.SIGKILL)
	select {
	case table := <-done:
		fmt.Printf("%s\n%s", os.Args[1:], table)
	case <-time.After(70 * time.Second):
		fmt.Println("no result", queries.Load(), hellos.Load())
	}
}
