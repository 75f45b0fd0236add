package tls13

import (
	"bytes"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestGosOwnClientAgreesAndEchoes(t *testing.T) {
	s := newSite()
	for _, protocols := range [][]string{nil, {"h2", "http/1.1"}} {
		for _, size := range []int{1, maxContent, maxContent + 1, 5 * maxContent} {
			s.client.NextProtos = protocols
			client, wire, server := s.dial(t)
			state := client.ConnectionState()
			if state.CurveID != tls.X25519MLKEM768 || (state.NegotiatedProtocol == "http/1.1") != (protocols != nil) {
				t.Fatalf("agreed on %v and %q", state.CurveID, state.NegotiatedProtocol)
			}
			sent := make([]byte, size)
			rand.Read(sent)
			client.Write(sent)
			client.CloseWrite()
			got, err := openAll(server, wire.take())
			if err != io.EOF {
				t.Fatalf("the client's close gave %v", err)
			}
			wire.unread = server.SealClose(server.Seal(nil, got), err)
			if echo, err := io.ReadAll(client); err != nil || !bytes.Equal(echo, sent) {
				t.Fatalf("%d bytes came back as %d: %v", size, len(echo), err)
			}
		}
	}
}

func TestNoTwoHandshakesShareAKey(t *testing.T) {
	s := newSite()
	hello := helloOf(s.client)
	first, one, _ := s.Accept(nil, hello)
	second, other, _ := s.Accept(nil, hello)
	end := recordLength(one)
	for name, at := range map[string]int{"random": headerBytes + 6, "ciphertext": end - serverShareBytes, "point": end - 32} {
		if bytes.Equal(one[at:at+32], other[at:at+32]) {
			t.Errorf("the %s is repeated", name)
		}
	}
	if first.out.traffic == second.out.traffic {
		t.Error("the secret is repeated")
	}
}

func TestOtherHellosAreLeftUntouchedForCryptoTLS(t *testing.T) {
	s := newSite()
	with := func(change func(*tls.Config)) []byte {
		config := s.client.Clone()
		change(config)
		return helloOf(config)
	}
	usual := helloOf(s.client)
	var parsed clientHello
	parsed.parse(usual[headerBytes:])
	withShare := func(at int, part []byte) []byte {
		hello := slices.Clone(usual)
		copy(hello[bytes.Index(hello, parsed.share)+at:], part)
		return hello
	}
	for name, hello := range map[string][]byte{
		"TLS 1.2":                 with(func(c *tls.Config) { c.MaxVersion = tls.VersionTLS12 }),
		"no ML-KEM":               with(func(c *tls.Config) { c.CurvePreferences = []tls.CurveID{tls.X25519} }),
		"HTTP/2 alone":            with(func(c *tls.Config) { c.NextProtos = []string{"h2"} }),
		"plain HTTP":              []byte("GET / HTTP/1.1\r\n\r\n"),
		"more after the hello":    append(slices.Clone(usual), 20),
		"a piece of a hello":      append([]byte{22, 3, 1, 0, 100}, usual[headerBytes:headerBytes+100]...),
		"a point of low order":    withShare(clientShareBytes-32, make([]byte, 32)),
		"an unreduced ML-KEM key": withShare(0, []byte{255, 255, 255}),
	} {
		before := slices.Clone(hello)
		if c, out, err := s.Accept(nil, hello); err != ErrDeclined || c != nil || out != nil || !bytes.Equal(hello, before) {
			t.Errorf("%s: %v, with a reply of %d bytes", name, err, len(out))
		}
	}
	for length := range usual {
		if _, _, err := s.Accept(nil, usual[:length]); err != ErrShort {
			t.Fatalf("the first %d bytes of a hello gave %v", length, err)
		}
	}
}

func TestOtherCertificatesAreLeftForCryptoTLS(t *testing.T) {
	stapled, long := newCertificate(elliptic.P256()), newCertificate(elliptic.P256())
	stapled.OCSPStaple = []byte{1}
	long.Certificate = append(long.Certificate, make([]byte, maxContent))
	for name, certificate := range map[string]tls.Certificate{"P-384": newCertificate(elliptic.P384()), "stapled": stapled, "long": long, "empty": {}} {
		if _, err := NewServer(&certificate); err == nil {
			t.Errorf("a %s certificate was taken", name)
		}
	}
}

// recordedHellos are those of real programs, each with its name.
func recordedHellos() map[string][]byte {
	hellos := map[string][]byte{}
	for _, path := range must(filepath.Glob("testdata/*.hello")) {
		hellos[filepath.Base(path)] = must(os.ReadFile(path))
	}
	return hellos
}

func TestTheHellosOfBrowsersAndCurlAreAccepted(t *testing.T) {
	hellos := recordedHellos()
	for _, name := range []string{"chromium.hello", "firefox.hello", "curl.hello"} {
		if _, _, err := newSite().Accept(nil, hellos[name]); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// agreesWithCryptoTLS fails if the site accepts a hello that crypto/tls would refuse, or would answer with another ServerHello.
func (s site) agreesWithCryptoTLS(t *testing.T, hello []byte) {
	_, ours, err := s.Accept(nil, hello)
	if err != nil {
		return
	}
	wire := &tape{unread: hello}
	if err := tls.Server(wire, s.standard).Handshake(); err != io.EOF {
		t.Fatalf("crypto/tls refuses this hello: %v\n%x", err, hello)
	}
	// Either side is free in its random, its key share and its choice of a suite.
	fixed := func(flight []byte) []byte {
		const random = headerBytes + messageHeaderBytes + 2
		flight = slices.Clone(flight[:recordLength(flight)-serverShareBytes])
		suite := random + randomBytes + 1 + int(flight[random+randomBytes])
		clear(flight[random:][:randomBytes])
		clear(flight[suite:][:2])
		return flight
	}
	if recordLength(ours) != recordLength(wire.written) || !bytes.Equal(fixed(ours), fixed(wire.written)) {
		t.Fatalf("crypto/tls answers this hello differently:\n%x", hello)
	}
}

func TestNoChangedByteMakesAHelloThatOnlyThisServerAccepts(t *testing.T) {
	s := newSite()
	hellos := recordedHellos()
	hellos["go"] = helloOf(s.client)
	for _, hello := range hellos {
		var parsed clientHello
		parsed.parse(hello[headerBytes:])
		share := bytes.Index(hello, parsed.share)
		for at := range hello {
			if at > share+8 && at < share+len(parsed.share)-40 {
				continue // The middle of the key is all alike.
			}
			for _, bit := range []byte{1, 128} {
				changed := slices.Clone(hello)
				changed[at] ^= bit
				s.agreesWithCryptoTLS(t, changed)
			}
		}
	}
}

func FuzzHello(f *testing.F) {
	s := newSite()
	f.Add(helloOf(s.client))
	for _, hello := range recordedHellos() {
		f.Add(hello)
	}
	f.Fuzz(s.agreesWithCryptoTLS)
}

// FuzzExtension puts one extension in a hello and mends its lengths, which FuzzHello seldom finds a way to do.
func FuzzExtension(f *testing.F) {
	s := newSite()
	hello := helloOf(s.client)
	for kind := range uint16(64) {
		f.Add(kind, []byte{0, 2, 4, 3})
	}
	f.Add(uint16(extEncryptedHello), []byte{0, 0, 1, 0, 1, 7, 0, 1, 9, 0, 1, 9})
	f.Add(uint16(extRenegotiationOff), []byte{0})
	f.Fuzz(func(t *testing.T, kind uint16, content []byte) {
		s.agreesWithCryptoTLS(t, withExtension(hello, kind, content[:min(len(content), 2000)]))
	})
}

// withExtension returns a hello in which this extension comes last, in place of any other of its kind.
func withExtension(hello []byte, kind uint16, content []byte) []byte {
	word := func(data []byte) int { return int(data[0])<<8 | int(data[1]) }
	body := hello[headerBytes+messageHeaderBytes:]
	end := 2 + randomBytes
	end += 1 + int(body[end])
	end += 2 + word(body[end:]) + 2
	var extensions []byte
	for rest := body[end+2:]; len(rest) > 0; rest = rest[4+word(rest[2:]):] {
		if word(rest) != int(kind) {
			extensions = append(extensions, rest[:4+word(rest[2:])]...)
		}
	}
	extensions = append(appendWords(extensions, int(kind), len(content)), content...)
	body = append(appendWords(slices.Clone(body[:end]), len(extensions)), extensions...)
	record := appendWords([]byte{handshakeRecord, 3, 1}, messageHeaderBytes+len(body))
	return append(appendMessageHeader(record, clientHelloMessage, len(body)), body...)
}

// Both benchmarks go from the hello to the server's flight.
func BenchmarkAccept(b *testing.B) {
	s := newSite()
	hello, out := helloOf(s.client), make([]byte, 0, 8<<10)
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := s.Accept(out, hello); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkCryptoTLS(b *testing.B) {
	s := newSite()
	hello, wire := helloOf(s.client), new(tape)
	b.ReportAllocs()
	for b.Loop() {
		wire.unread, wire.written = hello, wire.written[:0]
		if err := tls.Server(wire, s.standard).Handshake(); err != io.EOF {
			b.Fatal(err)
		}
	}
}
