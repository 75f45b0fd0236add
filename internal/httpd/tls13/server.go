package tls13

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/fips140"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/cryptobyte"
)

const (
	clientHelloMessage         = 1
	serverHelloMessage         = 2
	encryptedExtensionsMessage = 8
	certificateMessage         = 11
	certificateVerifyMessage   = 15
	finishedMessage            = 20
	keyUpdateMessage           = 24
)

const (
	randomBytes = 32
	// maxChainBytes leaves room in one record for the rest of the server's flight.
	maxChainBytes = maxContent - 512
	// maxHelloBytes is twice what a browser sends.
	maxHelloBytes = 4 << 10
)

var (
	// ErrShort means that a record has not all come.
	ErrShort = errors.New("the TLS record has not all come")
	// ErrDeclined means that a hello is for crypto/tls.
	ErrDeclined = errors.New("not the usual TLS hello")
)

// A Server answers hellos with one certificate. It is safe for concurrent use.
type Server struct {
	certificate []byte // the whole message
	key         crypto.Signer
}

// NewServer fails on a certificate that only crypto/tls can serve, and says why.
func NewServer(certificate *tls.Certificate) (*Server, error) {
	key, ok := certificate.PrivateKey.(crypto.Signer)
	switch {
	case fips140.Enabled():
		return nil, errors.New("the program runs in FIPS 140 mode")
	case !ok || !isP256(key.Public()):
		return nil, errors.New("the certificate's key is not ECDSA P-256")
	case certificate.OCSPStaple != nil || certificate.SignedCertificateTimestamps != nil || certificate.SupportedSignatureAlgorithms != nil:
		return nil, errors.New("the certificate has a staple, timestamps or its own list of signatures")
	}
	message, err := chainMessage(certificate.Certificate)
	if err != nil || len(certificate.Certificate) == 0 || len(message) > maxChainBytes {
		return nil, errors.New("the certificate's chain is empty, or too long for one record")
	}
	return &Server{message, key}, nil
}

func isP256(public crypto.PublicKey) bool {
	key, ok := public.(*ecdsa.PublicKey)
	return ok && key.Curve == elliptic.P256()
}

func chainMessage(chain [][]byte) ([]byte, error) {
	var b cryptobyte.Builder
	b.AddUint8(certificateMessage)
	b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) {
		b.AddUint8(0) // no request's context
		b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) {
			for _, der := range chain {
				b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(der) })
				b.AddUint16(0) // no extensions
			}
		})
	})
	return b.Bytes()
}

// Accept appends the server's whole flight to out. Raw is all that the client has sent, and is not changed or kept.
// After ErrShort it may be called again with more. After ErrDeclined the same bytes go to crypto/tls.
func (s *Server) Accept(out, raw []byte) (*Conn, []byte, error) {
	message, err := helloIn(raw)
	if err != nil {
		return nil, out, err
	}
	var hello clientHello
	var keys exchange
	defer clear(keys.agreed[:])
	if !hello.parse(message) || !keys.answer((*[clientShareBytes]byte)(hello.share)) {
		return nil, out, ErrDeclined
	}

	transcript := newTranscript()
	transcript.Write(message)
	flight := appendServerHello(out, &hello, &keys.share)
	transcript.Write(flight[len(out)+headerBytes:])
	if len(hello.session) > 0 { // The client wants to look like TLS 1.2 to middleboxes (appendix D.4).
		flight = append(flight, changeCipherRecord, 3, 3, 0, 1, 1)
	}

	secrets := newSchedule(keys.agreed[:], transcript.sum())
	proof, err := s.prove(&hello, transcript, secrets)
	if err != nil {
		return nil, out, err
	}
	c := newConn(hello.suite, secrets)
	flight = c.out.seal(flight, handshakeRecord, proof)
	c.awaitFinished(secrets, transcript.sum())
	return c, flight, nil
}

// helloIn returns the content of raw's first record, which must be all that there is.
func helloIn(raw []byte) ([]byte, error) {
	length := recordLength(raw)
	switch {
	case length == 0:
		return nil, ErrShort
	case raw[0] != handshakeRecord || raw[1] != 3 || length > maxHelloBytes || len(raw) > length:
		return nil, ErrDeclined
	case len(raw) < length:
		return nil, ErrShort
	}
	return raw[headerBytes:], nil
}

func appendServerHello(out []byte, hello *clientHello, share *[serverShareBytes]byte) []byte {
	const shareBytes = 2 + 2 + serverShareBytes
	const extensionBytes = 4 + 2 + 4 + shareBytes
	length := 2 + randomBytes + 1 + len(hello.session) + 2 + 1 + 2 + extensionBytes
	var random [randomBytes]byte
	rand.Read(random[:])

	out = appendWords(append(out, handshakeRecord), tls.VersionTLS12, 4+length)
	out = appendWords(appendMessageHeader(out, serverHelloMessage, length), tls.VersionTLS12)
	out = append(out, random[:]...)
	out = append(append(out, byte(len(hello.session))), hello.session...)
	out = append(appendWords(out, int(hello.suite)), 0) // no compression
	out = appendWords(out, extensionBytes, extVersions, 2, tls.VersionTLS13)
	out = appendWords(out, extKeyShare, shareBytes, int(tls.X25519MLKEM768), serverShareBytes)
	return append(out, share[:]...)
}

// signedPrefix comes before the transcript in what the server signs (4.4.3).
var signedPrefix = strings.Repeat(" ", 64) + "TLS 1.3, server CertificateVerify\x00"

// prove returns the messages from EncryptedExtensions to Finished, and adds them to the transcript.
func (s *Server) prove(hello *clientHello, transcript transcript, secrets schedule) ([]byte, error) {
	messages := appendExtensions(make([]byte, 0, len(s.certificate)+192), hello)
	messages = append(messages, s.certificate...)
	transcript.Write(messages)

	sofar := transcript.sum()
	signed := sha256.Sum256(append(append(make([]byte, 0, 160), signedPrefix...), sofar[:]...))
	signature, err := s.key.Sign(rand.Reader, signed[:], crypto.SHA256)
	if err != nil {
		return nil, fmt.Errorf("signing a TLS handshake: %w", err)
	}
	from := len(messages)
	messages = appendMessageHeader(messages, certificateVerifyMessage, 4+len(signature))
	messages = append(appendWords(messages, int(tls.ECDSAWithP256AndSHA256), len(signature)), signature...)
	transcript.Write(messages[from:])

	from = len(messages)
	finished := secrets.server.finished(transcript.sum())
	messages = append(appendMessageHeader(messages, finishedMessage, len(finished)), finished[:]...)
	transcript.Write(messages[from:])
	return messages, nil
}

func appendExtensions(out []byte, hello *clientHello) []byte {
	if !hello.protocol {
		return appendWords(appendMessageHeader(out, encryptedExtensionsMessage, 2), 0)
	}
	const list = 1 + len(protocol)
	out = appendMessageHeader(out, encryptedExtensionsMessage, 2+4+2+list)
	out = appendWords(out, 4+2+list, extALPN, 2+list, list)
	return append(append(out, byte(len(protocol))), protocol...)
}

func appendMessageHeader(out []byte, kind byte, length int) []byte {
	return appendWords(append(out, kind, 0), length)
}

func appendWords(out []byte, words ...int) []byte {
	for _, word := range words {
		out = append(out, byte(word>>8), byte(word))
	}
	return out
}
