package leantls

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"
)

const name = "skerry.test"

// newServer returns the settings of a server, and the roots that trust it.
func newServer() (*tls.Config, *x509.CertPool) {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	roots := x509.NewCertPool()
	roots.AddCert(must(x509.ParseCertificate(der)))
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}, roots
}

// listen has crypto/tls echo so many bytes on each connection, and then close it.
func listen(t *testing.T, config *tls.Config, length int) (address string) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", config))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			text, _ := io.ReadAll(io.LimitReader(conn, int64(length)))
			_, _ = conn.Write(text)
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

// A filtered connection is read through something else.
type filtered struct {
	net.Conn
	reader io.Reader
}

func (f filtered) Read(p []byte) (int, error) { return f.reader.Read(p) }

func unchanged(r io.Reader) io.Reader { return r }

// echo returns the protocol and all that came back.
func echo(c *Client, address string, text []byte, filter func(io.Reader) io.Reader) (string, []byte, error) {
	socket := must(net.Dial("tcp", address))
	defer socket.Close()
	conn, err := c.Handshake(filtered{socket, filter(socket)})
	if err != nil {
		return "", nil, err
	}
	if _, err := conn.Write(text); err != nil {
		return "", nil, err
	}
	answer, err := io.ReadAll(conn)
	return conn.Protocol, answer, err
}

func TestEveryConnectionCostsTheServerAHybridHandshakeAndATicket(t *testing.T) {
	config, roots := newServer()
	var hybrid, tickets atomic.Int32
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.CurveID == tls.X25519MLKEM768 && !state.DidResume && !state.HelloRetryRequest && state.ServerName == name {
			hybrid.Add(1)
		}
		return nil
	}
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		tickets.Add(1)
		return config.EncryptTicket(state, session)
	}
	client := NewClient(name, roots)
	address := listen(t, config, 1)
	for range 3 {
		if _, _, err := echo(client, address, []byte{1}, unchanged); err != nil {
			t.Fatal(err)
		}
	}
	if hybrid.Load() != 3 || tickets.Load() != 3 {
		t.Errorf("three connections made %d hybrid handshakes and %d tickets", hybrid.Load(), tickets.Load())
	}
}

func TestAnyLengthComesBackWholeInTheProtocolThatTheServerPrefers(t *testing.T) {
	for length, protocols := range map[int][]string{1: {"h2", "http/1.1"}, maxContent: {"http/1.1", "h2"}, 10*maxContent + 1: nil} {
		config, roots := newServer()
		config.NextProtos = protocols
		address := listen(t, config, length)
		text := append(random(length-1), 0) // A last zero must not be taken for padding.
		for _, filter := range []func(io.Reader) io.Reader{unchanged, iotest.OneByteReader} {
			protocol, answer, err := echo(NewClient(name, roots), address, text, filter)
			if err != nil || !bytes.Equal(answer, text) || protocol != append(protocols, "")[0] {
				t.Errorf("of %d bytes, %d came back in %q: %v", length, len(answer), protocol, err)
			}
		}
	}
}

func TestAServerThatIsFalseOrTakesAShortCutIsRefused(t *testing.T) {
	stranger, _ := newServer()
	for what, change := range map[string]func(*tls.Config, *Client){
		"another authority": func(config *tls.Config, _ *Client) { config.Certificates = stranger.Certificates },
		"another key": func(config *tls.Config, _ *Client) {
			config.Certificates[0].PrivateKey = stranger.Certificates[0].PrivateKey
		},
		"another name": func(_ *tls.Config, c *Client) { c.name = "holm.test" },
		"X25519 alone": func(config *tls.Config, _ *Client) { config.CurvePreferences = []tls.CurveID{tls.X25519} },
		"TLS 1.2":      func(config *tls.Config, _ *Client) { config.MaxVersion = tls.VersionTLS12 },
	} {
		config, roots := newServer()
		client := NewClient(name, roots)
		change(config, client)
		if _, _, err := echo(client, listen(t, config, 1), []byte{1}, unchanged); err == nil {
			t.Errorf("%s was accepted", what)
		}
	}
}

// A flipper changes one byte of a stream of records, unless nothing protects that byte.
type flipper struct {
	io.Reader
	at      int
	flipped bool
	unread  []byte
}

func (f *flipper) Read(p []byte) (int, error) {
	if len(f.unread) == 0 {
		header := make([]byte, headerBytes)
		if _, err := io.ReadFull(f.Reader, header); err != nil {
			return 0, err
		}
		body := make([]byte, int(header[3])<<8|int(header[4]))
		if _, err := io.ReadFull(f.Reader, body); err != nil {
			return 0, err
		}
		if header[0] != changeCipherSpecRecord {
			if f.at >= 0 && f.at < len(body) {
				body[f.at] ^= 1
				f.flipped = true
			}
			f.at -= len(body)
		}
		f.unread = slices.Concat(header, body)
	}
	n := copy(p, f.unread)
	f.unread = f.unread[n:]
	return n, nil
}

func TestAChangeToAnyByteFromTheServerIsNoticed(t *testing.T) {
	config, roots := newServer()
	client := NewClient(name, roots)
	address := listen(t, config, 1)
	for at := 4; ; at++ { // A longer length for the hello would only leave the client waiting.
		f := &flipper{at: at}
		_, _, err := echo(client, address, []byte{1}, func(r io.Reader) io.Reader {
			f.Reader = r
			return f
		})
		if !f.flipped && err == nil && at > 1500 {
			return
		}
		if !f.flipped || err == nil {
			t.Fatalf("byte %d: flipped %t, and %v", at, f.flipped, err)
		}
	}
}

func TestAHelloIsAsLongAsChromiumsAndHasItsNameOnEitherSideOfASegmentsEnd(t *testing.T) {
	const segment, tolerance = 1448, 32
	chromium := must(os.ReadFile("../../../httpd/tls13/testdata/chromium.hello"))
	client, beyond := NewClient(name, nil), map[bool]int{}
	for range 300 {
		hello := client.hello.appendTo(make([]byte, headerBytes))
		if len(hello) < len(chromium)-tolerance || len(hello) > len(chromium)+tolerance {
			t.Fatalf("it has %d bytes, and Chromium's %d", len(hello), len(chromium))
		}
		beyond[bytes.Index(hello, []byte(name))+len(name) > segment]++
	}
	if len(beyond) != 2 {
		t.Errorf("it ended beyond the first segment: %v", beyond)
	}
}
