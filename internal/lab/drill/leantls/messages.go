package leantls

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	mathrand "math/rand/v2"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// The types of handshake message.
const (
	clientHelloType     = 1
	serverHello         = 2
	encryptedExtensions = 8
	certificate         = 11
	certificateVerify   = 15
	finished            = 20
)

const (
	alpnExtension     = 16
	keyShareExtension = 51
	// grease stands wherever Chromium puts a value that a server must pass over (RFC 8701).
	grease, lastGrease = 0x0a0a, 0x1a1a
)

// A clientHello has the extensions of Chromium's, which a server must parse, and their sizes. Of the
// ciphers of TLS 1.3 it offers only the one that nodes choose for Chromium.
type clientHello struct {
	head       []byte
	extensions [extensionCount][]byte
}

const extensionCount = 19

func newClientHello(name string, kemKey, curveKey []byte) clientHello {
	extension := func(kind uint16, content ...[]byte) []byte { return slices.Concat(words(kind), vector(2, content...)) }
	share := func(group tls.CurveID, key ...[]byte) []byte { return extension(uint16(group), key...) }
	extensions := [extensionCount][]byte{
		extension(grease),
		extension(0, vector(2, []byte{0}, vector(2, []byte(name)))),
		extension(5, []byte{1, 0, 0, 0, 0}), // status_request
		extension(10, vector(2, words(grease, uint16(tls.X25519MLKEM768), uint16(tls.X25519), uint16(tls.CurveP256), uint16(tls.CurveP384)))),
		extension(11, vector(1, []byte{0})), // ec_point_formats
		extension(13, vector(2, words(0x0403, 0x0804, 0x0401, 0x0503, 0x0805, 0x0501, 0x0806, 0x0601))), // signature_algorithms
		extension(alpnExtension, vector(2, vector(1, []byte("h2")), vector(1, []byte("http/1.1")))),
		extension(18),                      // signed_certificate_timestamp
		extension(23),                      // extended_master_secret
		extension(27, vector(1, words(2))), // compress_certificate
		extension(35),                      // session_ticket
		extension(43, vector(1, words(grease, tls.VersionTLS13, tls.VersionTLS12))),
		extension(45, vector(1, []byte{1})), // psk_key_exchange_modes, which asks for a ticket
		extension(keyShareExtension, vector(2, share(grease, []byte{0}), share(tls.X25519MLKEM768, kemKey, curveKey), share(tls.X25519, curveKey))),
		extension(0x44cd, vector(2, vector(1, []byte("h2")))),                                               // application_settings
		extension(0xfe0d, []byte{0}, words(1, 1), random(1), vector(2, random(32)), vector(2, random(240))), // a pretence of ECH
		extension(0xff01, vector(1)),                                         // renegotiation_info
		extension(0xca34, vector(2, bytes.Repeat(vector(1, random(7)), 23))), // trust_anchors
		extension(lastGrease, []byte{0}),
	}
	ciphers := words(grease, tls.TLS_AES_128_GCM_SHA256,
		0xc02b, 0xc02f, 0xc02c, 0xc030, 0xcca9, 0xcca8, 0xc013, 0xc014, 0x009c, 0x009d, 0x002f, 0x0035) // and TLS 1.2's
	whole := slices.Concat([]byte{clientHelloType}, vector(3,
		words(tls.VersionTLS12), make([]byte, 32), vector(1, make([]byte, 32)),
		vector(2, ciphers), vector(1, []byte{0}), vector(2, extensions[:]...),
	))
	return clientHello{whole[:len(whole)-len(slices.Concat(extensions[:]...))], extensions}
}

// appendTo gives each copy its own random and session id, and as Chromium does, its own order of all but the outer extensions.
func (h clientHello) appendTo(record []byte) []byte {
	const randomAt = 4 + 2
	const sessionAt = randomAt + 32 + 1
	at := len(record)
	record = append(record, h.head...)
	rand.Read(record[at+randomAt:][:32])
	rand.Read(record[at+sessionAt:][:32])
	inner := h.extensions[1 : extensionCount-1]
	mathrand.Shuffle(len(inner), func(i, j int) { inner[i], inner[j] = inner[j], inner[i] })
	for _, extension := range h.extensions {
		record = append(record, extension...)
	}
	return record
}

// vector returns the parts, after their length in so many bytes.
func vector(lengthBytes int, parts ...[]byte) []byte {
	content := slices.Concat(parts...)
	length := []byte{byte(len(content) >> 16), byte(len(content) >> 8), byte(len(content))}
	return append(length[3-lengthBytes:], content...)
}

func words(values ...uint16) (b []byte) {
	for _, value := range values {
		b = append(b, byte(value>>8), byte(value))
	}
	return b
}

// cutMessage takes the first handshake message from a stream of them, if it has all come.
func cutMessage(stream cryptobyte.String) (kind byte, body, rest cryptobyte.String, whole bool) {
	whole = stream.ReadUint8(&kind) && stream.ReadUint24LengthPrefixed(&body)
	return kind, body, stream, whole
}

// The rest each find one field in the body of a message. They return nothing if it is not there.

func hybridShare(hello cryptobyte.String) (share cryptobyte.String) {
	var session cryptobyte.String
	var cipher, group uint16
	if !hello.Skip(2+32) || !hello.ReadUint8LengthPrefixed(&session) || !hello.ReadUint16(&cipher) || !hello.Skip(1) {
		return nil
	}
	entry := findExtension(hello, keyShareExtension)
	if !entry.ReadUint16(&group) || !entry.ReadUint16LengthPrefixed(&share) {
		return nil
	}
	if cipher != tls.TLS_AES_128_GCM_SHA256 || tls.CurveID(group) != tls.X25519MLKEM768 {
		return nil
	}
	return share
}

func chosenProtocol(extensions cryptobyte.String) string {
	var protocol cryptobyte.String
	choice := findExtension(extensions, alpnExtension)
	if !choice.Skip(2) || !choice.ReadUint8LengthPrefixed(&protocol) {
		return ""
	}
	return string(protocol)
}

func findExtension(extensions cryptobyte.String, want uint16) (content cryptobyte.String) {
	var kind uint16
	extensions.Skip(2)
	for extensions.ReadUint16(&kind) && extensions.ReadUint16LengthPrefixed(&content) {
		if kind == want {
			return content
		}
	}
	return nil
}

func firstCertificate(chain cryptobyte.String) (first cryptobyte.String) {
	if !chain.Skip(1+3) || !chain.ReadUint24LengthPrefixed(&first) {
		return nil
	}
	return first
}

func p256Signature(proof cryptobyte.String) (signature cryptobyte.String) {
	var scheme uint16
	if !proof.ReadUint16(&scheme) || tls.SignatureScheme(scheme) != tls.ECDSAWithP256AndSHA256 || !proof.ReadUint16LengthPrefixed(&signature) {
		return nil
	}
	return signature
}
