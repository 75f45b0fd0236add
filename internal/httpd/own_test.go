package httpd

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
)

func certificateOn(t testing.TB, curve elliptic.Curve) *tls.Certificate {
	key, _ := ecdsa.GenerateKey(curve, rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

func withOwnHandshake(t testing.TB, config Config) Config {
	certificate := certificateOn(t, elliptic.P256())
	config.OwnHandshake, config.Certificate = true, func() (*tls.Certificate, error) { return certificate, nil }
	return config
}

func TestHellosThatTheOwnHandshakeDoesNotKnowAreServedByCryptoTLS(t *testing.T) {
	p := serveWith(t, withOwnHandshake(t, Config{Handler: http.HandlerFunc(echo)}))
	classical := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
	if got := p.dialWith(p.ours, classical).ask("/"); !strings.HasPrefix(got, "200 GET") {
		t.Errorf("with no ML-KEM: %s", got)
	}
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, Protocols: protocols}
	defer transport.CloseIdleConnections()
	if response, err := (&http.Client{Transport: transport}).Get("https://" + p.ours); err != nil || response.ProtoMajor != 2 {
		t.Errorf("over HTTP/2: %v, %v", response, err)
	}
	if made := p.Usage().OwnHandshakes; made != 0 {
		t.Errorf("%d were own handshakes", made)
	}
}

// Whether curl's hello has ML-KEM depends on its OpenSSL. It must be served either way.
func TestCurlIsServedWithTheOwnHandshakeOn(t *testing.T) {
	p := serveWith(t, withOwnHandshake(t, Config{Handler: http.HandlerFunc(echo)}))
	curl := exec.CommandContext(t.Context(), "curl", "--disable", "-sSk", "--noproxy", "*", "--data-binary", "@-", "https://"+p.ours+"/pay")
	body := strings.Repeat("money", 20000)
	curl.Stdin = strings.NewReader(body)
	if out, err := curl.CombinedOutput(); err != nil || !strings.Contains(string(out), body) {
		t.Fatalf("curl (make test installs it): %v: %.200s", err, out)
	}
	t.Logf("%d own handshakes", p.Usage().OwnHandshakes)
}

func TestTheOwnHandshakeTakesAHelloThatComesInPieces(t *testing.T) {
	p := serveWith(t, withOwnHandshake(t, Config{Handler: http.HandlerFunc(echo)}))
	socket, err := net.Dial("tcp", p.ours)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	conn := tls.Client(trickle{socket, 7}, browser)
	if got := (phone{conn, bufio.NewReader(conn)}).ask("/"); !strings.HasPrefix(got, "200 GET") || p.Usage().OwnHandshakes != 1 {
		t.Errorf("%s, after %d own handshakes", got, p.Usage().OwnHandshakes)
	}
}

func TestTheOwnHandshakeFollowsARenewedCertificate(t *testing.T) {
	var current atomic.Pointer[tls.Certificate]
	p := serveWith(t, Config{
		Handler: http.HandlerFunc(echo), OwnHandshake: true,
		Certificate: func() (*tls.Certificate, error) { return current.Load(), nil },
	})
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384(), elliptic.P256()} {
		current.Store(certificateOn(t, curve))
		c := p.dial(p.ours)
		c.ask("/")
		if shown := c.ConnectionState().PeerCertificates[0].Raw; string(shown) != string(current.Load().Certificate[0]) {
			t.Errorf("the certificate on %s was not shown", curve.Params().Name)
		}
	}
	if made := p.Usage().OwnHandshakes; made != 2 {
		t.Errorf("%d own handshakes, want one for each key on P-256", made)
	}
}
