package tls13

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestAChangedBitInTheClientsRecordsEndsTheConnectionBeforeAnyWrongData(t *testing.T) {
	client, wire, server := newSite().dial(t)
	client.Write([]byte("pay 12.40"))
	sent := wire.take()
	for bit := range 8 * len(sent) {
		c := &Conn{in: server.in, wanted: server.wanted}
		changed := slices.Clone(sent)
		changed[bit/8] ^= 1 << (bit % 8)
		if data, _ := openAll(c, changed); len(data) > 0 {
			t.Fatalf("with bit %d changed, %q came through", bit, data)
		}
	}
	if data, err := openAll(server, sent); string(data) != "pay 12.40" || err != nil {
		t.Fatalf("the true records gave %q, %v", data, err)
	}
}

// A peer has a client's keys, and seals whatever it is told to.
type peer struct {
	direction
	finished, sent []byte
}

func newPeer(t testing.TB) (*peer, *Conn) {
	_, _, server := newSite().dial(t)
	return &peer{direction: server.in, finished: append([]byte{finishedMessage, 0, 0, 32}, server.wanted[:]...)}, server
}

func (p *peer) send(kind byte, content string) { p.sent = p.seal(p.sent, kind, []byte(content)) }

func (p *peer) finish() {
	p.send(handshakeRecord, string(p.finished))
	p.setKeys(keyedBy(p.traffic))
}

const (
	changeCipher = "\x14\x03\x03\x00\x01\x01"
	keyUpdate    = "\x18\x00\x00\x01\x00"
)

func TestAClientThatHasTheKeysIsStillHeldToTheProtocol(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*peer)
		want error
	}{
		"data before Finished":      {func(p *peer) {}, unexpectedMessage},
		"data under the later keys": {func(p *peer) { p.setKeys(keyedBy(p.traffic)) }, badRecordMAC},
		"a wrong Finished":          {func(p *peer) { p.finished[35] ^= 1; p.finish() }, decryptError},
		"more after Finished":       {func(p *peer) { p.finished = append(p.finished, keyUpdate...); p.finish() }, unexpectedMessage},
		"a second Finished":         {func(p *peer) { p.finish(); p.finish() }, unexpectedMessage},
		"an update before Finished": {func(p *peer) { p.send(handshakeRecord, keyUpdate) }, unexpectedMessage},
		"Finished in pieces": {func(p *peer) {
			p.send(handshakeRecord, string(p.finished[:3]))
			p.finished = p.finished[3:]
			p.finish()
		}, nil},
		"data inside a message":  {func(p *peer) { p.finish(); p.send(handshakeRecord, keyUpdate[:2]) }, unexpectedMessage},
		"an empty message":       {func(p *peer) { p.finish(); p.send(handshakeRecord, "") }, unexpectedMessage},
		"an update":              {func(p *peer) { p.finish(); p.send(handshakeRecord, keyUpdate); p.update() }, nil},
		"old keys after one":     {func(p *peer) { p.finish(); p.send(handshakeRecord, keyUpdate) }, badRecordMAC},
		"a bad update":           {func(p *peer) { p.finish(); p.send(handshakeRecord, "\x18\x00\x00\x01\x02") }, illegalParameter},
		"a late cipher change":   {func(p *peer) { p.finish(); p.sent = append(p.sent, changeCipher...) }, unexpectedMessage},
		"endless cipher changes": {func(p *peer) { p.sent = []byte(strings.Repeat(changeCipher, 20)); p.finish() }, unexpectedMessage},
		"endless updates": {func(p *peer) {
			p.finish()
			for range 20 {
				p.send(handshakeRecord, keyUpdate)
				p.update()
			}
		}, unexpectedMessage},
		"padding":             {func(p *peer) { p.finish(); p.send(0, "\x17\x00\x00") }, nil},
		"padding alone":       {func(p *peer) { p.finish(); p.send(0, "\x00") }, unexpectedMessage},
		"too much content":    {func(p *peer) { p.finish(); p.send(dataRecord, strings.Repeat("x", maxContent+1)) }, recordOverflow},
		"too long a record":   {func(p *peer) { p.finish(); p.sent = append(p.sent, dataRecord, 3, 3, 0x41, 1) }, recordOverflow},
		"a record left out":   {func(p *peer) { p.finish(); p.sequence++ }, badRecordMAC},
		"a close":             {func(p *peer) { p.finish(); p.send(alertRecord, "\x01\x00") }, io.EOF},
		"a close, in clear":   {func(p *peer) { p.finish(); p.sent = append(p.sent, alertRecord, 3, 3, 0, 2, 1, 0) }, unexpectedMessage},
		"a fatal alert":       {func(p *peer) { p.send(alertRecord, "\x02\x2a") }, errClientAlert},
		"an alert, cut short": {func(p *peer) { p.send(alertRecord, "\x02") }, decodeError},
	} {
		p, server := newPeer(t)
		c.play(p)
		p.send(dataRecord, "pay")
		data, err := openAll(server, p.sent)
		if err != c.want || (string(data) == "pay") != (c.want == nil) {
			t.Errorf("%s gave %.9q and %v, want %v", name, data, err, c.want)
		}
		if _, again := openAll(server, nil); again != err {
			t.Errorf("after %s, %v was not final", name, err)
		}
	}
}

func TestGosOwnClientFollowsTheServersNewKeys(t *testing.T) {
	client, wire, server := newSite().dial(t)
	openAll(server, wire.take())
	p := &peer{direction: server.in}
	p.send(handshakeRecord, "\x18\x00\x00\x01\x01")
	first := server.out.traffic
	if _, err := openAll(server, p.sent); err != nil {
		t.Fatal(err)
	}
	wire.unread = server.Seal(server.Seal(nil, []byte("paid")), []byte(" once"))
	if got, _ := io.ReadAll(client); string(got) != "paid once" || server.out.traffic == first || server.out.sequence != 2 {
		t.Fatalf("after one update the client read %q, in %d records", got, server.out.sequence)
	}
}

func TestAKeyIsReplacedBeforeItWearsOut(t *testing.T) {
	_, server := newPeer(t)
	first := server.out.traffic
	server.out.sequence = recordsForAKey - 1
	if server.Seal(nil, []byte("a")); server.out.traffic != first {
		t.Fatal("the key was replaced early")
	}
	if server.Seal(nil, []byte("b")); server.out.traffic == first || server.out.sequence != 1 {
		t.Fatal("the key was not replaced")
	}
}

func TestTheClientIsToldWhyItsConnectionEnded(t *testing.T) {
	client, wire, server := newSite().dial(t)
	client.Write([]byte("pay"))
	sent := wire.take()
	sent[len(sent)-1] ^= 1
	_, cause := openAll(server, sent)
	wire.unread = server.SealClose(nil, cause)
	if late := server.SealClose(server.Seal(nil, []byte("paid")), nil); late != nil {
		t.Errorf("%d bytes followed the alert", len(late))
	}
	if _, err := client.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) || !strings.Contains(err.Error(), "bad record MAC") {
		t.Errorf("the client heard %v", err)
	}
}

func TestNothingFollowsTheClientsAlert(t *testing.T) {
	p, server := newPeer(t)
	p.finish()
	p.send(dataRecord, "pay")
	p.send(alertRecord, "\x02\x50")
	_, cause := openAll(server, p.sent)
	if late := server.SealClose(server.Seal(server.SealClose(nil, cause), []byte("paid")), nil); late != nil {
		t.Errorf("%d bytes followed %v", len(late), cause)
	}
}

func TestAPhoneWithoutAESInstructionsGetsChaCha20(t *testing.T) {
	const aes128, aes256, chacha = tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256
	for want, offered := range map[uint16][]int{
		chacha: {0x0a0a, int(chacha), int(aes128)},
		aes128: {int(aes256), int(chacha), int(aes128)},
		0:      {int(aes256)},
	} {
		var hello clientHello
		if hello.chooseSuite(appendWords(nil, offered...), true); hello.suite != want {
			t.Errorf("of %x it chose %x", offered, hello.suite)
		}
	}
}

// Go's client puts ChaCha20 first only on a processor without AES, which a new process can be told that it has.
func TestGosOwnClientAgreesOnChaCha20(t *testing.T) {
	const noAES = "cpu.aes=off"
	if os.Getenv("GODEBUG") != noAES {
		again := exec.Command(os.Args[0], "-test.v", "-test.run=^TestGosOwnClient")
		again.Env = append(os.Environ(), "GODEBUG="+noAES)
		if out, err := again.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("--- PASS: "+t.Name())) {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	if client, _, _ := newSite().dial(t); client.ConnectionState().CipherSuite != tls.TLS_CHACHA20_POLY1305_SHA256 {
		t.Fatalf("they agreed on %x", client.ConnectionState().CipherSuite)
	}
	if server, _, err := newSite().Accept(nil, recordedHellos()["chromium.hello"]); err != nil || server.out.suite != tls.TLS_CHACHA20_POLY1305_SHA256 {
		t.Fatalf("a browser that prefers AES was given it, by a server that has no instructions for it: %v", err)
	}
}

// FuzzRecords gives the same records to this package and to crypto/tls, each under its own keys.
// Each step of the script is a kind, a length and so much content. Whatever data gets through here must get through there.
func FuzzRecords(f *testing.F) {
	f.Add([]byte("\x17\x03pay\x16\x05" + keyUpdate + "\x17\x01!\x15\x02\x01\x00"))
	f.Add([]byte("\x16\x02\x18\x00\x16\x03\x00\x01\x01\x17\x00\x00\x03a\x17\x00\x15\x02\x01\x5a\x17\x01b"))
	s := newSite()
	f.Fuzz(func(t *testing.T, script []byte) {
		_, wire, server := s.dial(t)
		openAll(server, wire.take())
		ours, _ := openAll(server, play(server.in, script))

		standard, wire, keys := s.dialCryptoTLS(t)
		wire.unread = play(keys, script)
		if theirs, err := io.ReadAll(standard); !bytes.HasPrefix(theirs, ours) {
			t.Fatalf("%q got through, but only %q through crypto/tls: %v", ours, theirs, err)
		}
	})
}

// play seals a script's records. It changes keys wherever the messages so far end in a whole KeyUpdate.
func play(keys direction, script []byte) (sent []byte) {
	for messageBytes := 0; len(script) >= 2; {
		kind, content := script[0], script[2:min(2+int(script[1]), len(script))]
		sent, script = keys.seal(sent, kind, content), script[2+len(content):]
		if kind == handshakeRecord {
			if messageBytes += len(content); messageBytes%len(keyUpdate) == 0 {
				keys.update()
			}
		}
	}
	return sent
}
