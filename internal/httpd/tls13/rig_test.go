package tls13

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"net"
	"strings"
	"testing"
	"time"
)

// A site is a certificate, with this package's server and crypto/tls's settings for it, and a client that trusts it.
type site struct {
	*Server
	standard, client *tls.Config
}

func newCertificate(curve elliptic.Curve) tls.Certificate {
	key := must(ecdsa.GenerateKey(curve, rand.Reader))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"skerry.test"}, NotAfter: time.Now().AddDate(1, 0, 0)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must(x509.ParseCertificate(der))}
}

func newSite() site {
	certificate := newCertificate(elliptic.P256())
	roots := x509.NewCertPool()
	roots.AddCert(certificate.Leaf)
	return site{
		must(NewServer(&certificate)),
		&tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13, NextProtos: []string{"http/1.1", "h2"}, SessionTicketsDisabled: true},
		&tls.Config{RootCAs: roots, ServerName: "skerry.test", NextProtos: []string{"h2", "http/1.1"}},
	}
}

// A tape is a connection for crypto/tls with no goroutine behind it. When it has nothing left to read, it asks refill.
type tape struct {
	net.Conn
	unread, written []byte
	refill          func()
}

func (t *tape) Write(data []byte) (int, error) {
	t.written = append(t.written, data...)
	return len(data), nil
}

func (t *tape) Read(into []byte) (int, error) {
	if len(t.unread) == 0 && t.refill != nil {
		t.refill()
	}
	if len(t.unread) == 0 {
		return 0, io.EOF
	}
	n := copy(into, t.unread)
	t.unread = t.unread[n:]
	return n, nil
}

func (*tape) SetWriteDeadline(time.Time) error { return nil }

func (t *tape) take() []byte {
	written := t.written
	t.written = nil
	return written
}

func helloOf(config *tls.Config) []byte {
	var wire tape
	tls.Client(&wire, config).Handshake()
	return wire.written
}

// dial has crypto/tls shake hands with the site. The client's Finished is still on the tape.
func (s site) dial(t testing.TB) (client *tls.Conn, wire *tape, server *Conn) {
	t.Helper()
	wire = new(tape)
	wire.refill = func() {
		var err error
		if server, wire.unread, err = s.Accept(nil, wire.take()); err != nil {
			t.Fatal(err)
		}
		wire.refill = nil
	}
	client = tls.Client(wire, s.client)
	if err := client.Handshake(); err != nil {
		t.Fatal(err)
	}
	return client, wire, server
}

// openAll returns the data of raw's records, up to the first error other than ErrShort.
func openAll(c *Conn, raw []byte) (all []byte, err error) {
	for {
		var data []byte
		if data, raw, err = c.Open(raw); err == ErrShort {
			return all, nil
		} else if err != nil {
			return all, err
		}
		all = append(all, data...)
	}
}

// dialCryptoTLS returns a server of crypto/tls that has finished a handshake, and its client's keys for data.
func (s site) dialCryptoTLS(t testing.TB) (server *tls.Conn, wire *tape, keys direction) {
	t.Helper()
	var log strings.Builder
	config := s.client.Clone()
	config.KeyLogWriter = &log
	near, far := net.Pipe()
	defer near.Close()
	done := make(chan error, 1)
	go func() { done <- tls.Client(far, config).Handshake() }()

	spliced := &struct{ net.Conn }{near}
	server = tls.Server(spliced, s.standard)
	if err := errors.Join(server.Handshake(), <-done); err != nil {
		t.Fatal(err)
	}
	wire = new(tape)
	spliced.Conn = wire
	_, line, _ := strings.Cut(log.String(), "CLIENT_TRAFFIC_SECRET_0 ")
	keys = direction{suite: server.ConnectionState().CipherSuite, traffic: secret(unhex(strings.Fields(line)[1]))}
	keys.setKeys(keyedBy(keys.traffic))
	return server, wire, keys
}
