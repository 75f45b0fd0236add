// Package leantls is the TLS 1.3 client (RFC 8446) of a load that plays thousands of new
// browsers a second. It is for drills only, since it has no forward secrecy.
//
// A server must do for it all that it does for Chromium: read a hello of the same shape,
// agree fresh keys by X25519MLKEM768, sign, and issue a ticket that is never used. The
// server's certificate, signature and every record are checked. The saving over crypto/tls is
// all on this side: a Client offers the same key share each time, does no X25519 of its own,
// checks each chain once, and keeps no buffer for an idle connection.
package leantls

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/mlkem"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"net"
	"slices"
	"sync"
)

// basePoint is the client's X25519 share, so that the result is the server's own public key.
// X25519 takes the server the same time for every point. Secrecy rests on ML-KEM alone.
var basePoint = [32]byte{9}

// A Client connects to one hostname. It is safe for concurrent use.
type Client struct {
	name  string
	roots *x509.CertPool

	kem   *mlkem.DecapsulationKey768
	hello clientHello
	// leaves maps each Certificate message that was found good to its *x509.Certificate.
	leaves sync.Map
}

// NewClient returns one that offers HTTP/2 and HTTP/1.1, as a browser does.
func NewClient(name string, roots *x509.CertPool) *Client {
	c := &Client{name: name, roots: roots}
	c.kem = must(mlkem.GenerateKey768())
	c.hello = newClientHello(name, c.kem.EncapsulationKey().Bytes(), basePoint[:])
	return c
}

// A handshake is one that is under way.
type handshake struct {
	*Client
	conn       *Conn
	transcript hash.Hash
	unread     []byte // of the server's messages
}

// Handshake makes a full handshake on a connection, which it does not close if that fails.
func (c *Client) Handshake(conn net.Conn) (*Conn, error) {
	h := handshake{Client: c, conn: &Conn{Conn: conn}, transcript: sha256.New()}
	if err := h.run(); err != nil {
		h.conn.dropBuffer()
		return nil, fmt.Errorf("the TLS handshake with %s: %w", c.name, err)
	}
	return h.conn, nil
}

func (h *handshake) run() error {
	if err := h.sendHello(); err != nil {
		return err
	}
	shared, err := h.agreeSecret()
	if err != nil {
		return err
	}
	secret := nextSecret(earlySecret, shared)
	ours := h.derive(secret, "c hs traffic")
	theirs := h.derive(secret, "s hs traffic")
	h.conn.in.setKeys(theirs)
	h.conn.out.setKeys(ours)

	extensions, err := h.receive(encryptedExtensions)
	if err != nil {
		return err
	}
	h.conn.Protocol = chosenProtocol(extensions)
	if err := h.authenticate(); err != nil {
		return err
	}
	want := h.finished(theirs)
	got, err := h.receive(finished)
	if err != nil {
		return err
	}
	if !hmac.Equal(got, want) {
		return errors.New("the server's Finished is wrong")
	}

	flight := []byte{changeCipherSpecRecord, 3, 3, 0, 1, 1}
	flight = h.conn.out.seal(flight, handshakeRecord, append([]byte{finished, 0, 0, sha256.Size}, h.finished(ours)...))
	secret = nextSecret(secret, make([]byte, sha256.Size))
	h.conn.in.setKeys(h.derive(secret, "s ap traffic"))
	h.conn.out.setKeys(h.derive(secret, "c ap traffic"))
	_, err = h.conn.Conn.Write(flight)
	return err
}

func (h *handshake) sendHello() error {
	buffer := buffers.Get().(*buffer)
	defer buffers.Put(buffer)
	record := h.hello.appendTo(append(buffer[:0], handshakeRecord, 3, 1, 0, 0))
	binary.BigEndian.PutUint16(record[3:], uint16(len(record)-headerBytes))
	h.transcript.Write(record[headerBytes:])
	_, err := h.conn.Conn.Write(record)
	return err
}

func (h *handshake) agreeSecret() ([]byte, error) {
	hello, err := h.receive(serverHello)
	if err != nil {
		return nil, err
	}
	share := hybridShare(hello)
	if len(share) != mlkem.CiphertextSize768+len(basePoint) {
		return nil, errors.New("the server did not choose AES-128-GCM and X25519MLKEM768")
	}
	fromKEM, err := h.kem.Decapsulate(share[:mlkem.CiphertextSize768])
	return append(fromKEM, share[mlkem.CiphertextSize768:]...), err
}

// authenticate checks that the holder of a good certificate has signed the transcript.
func (h *handshake) authenticate() error {
	chain, err := h.receive(certificate)
	if err != nil {
		return err
	}
	leaf, err := h.verifiedLeaf(chain)
	if err != nil {
		return err
	}
	signed := slices.Concat(bytes.Repeat([]byte{' '}, 64), []byte("TLS 1.3, server CertificateVerify\x00"), h.transcript.Sum(nil))
	proof, err := h.receive(certificateVerify)
	if err != nil {
		return err
	}
	return leaf.CheckSignature(x509.ECDSAWithSHA256, signed, p256Signature(proof))
}

func (c *Client) verifiedLeaf(chain []byte) (*x509.Certificate, error) {
	key := sha256.Sum256(chain)
	if leaf, known := c.leaves.Load(key); known {
		return leaf.(*x509.Certificate), nil
	}
	leaf, err := x509.ParseCertificate(bytes.Clone(firstCertificate(chain)))
	if err != nil {
		return nil, err
	}
	if _, err := leaf.Verify(x509.VerifyOptions{DNSName: c.name, Roots: c.roots}); err != nil {
		return nil, err
	}
	c.leaves.Store(key, leaf)
	return leaf, nil
}

// receive returns the body of the next message, which must be of the given type.
func (h *handshake) receive(want byte) ([]byte, error) {
	for {
		kind, body, rest, whole := cutMessage(h.unread)
		if whole && kind != want {
			return nil, fmt.Errorf("message %d came in place of %d", kind, want)
		}
		if whole {
			h.transcript.Write(h.unread[:len(h.unread)-len(rest)])
			h.unread = rest
			return body, nil
		}
		kind, content, err := h.conn.readRecord()
		if err != nil {
			return nil, err
		}
		if kind == handshakeRecord {
			h.unread = append(h.unread, content...)
		}
	}
}

func (h *handshake) derive(secret []byte, label string) []byte {
	return expand(secret, label, h.transcript.Sum(nil), sha256.Size)
}

func (h *handshake) finished(traffic []byte) []byte {
	mac := hmac.New(sha256.New, expand(traffic, "finished", nil, sha256.Size))
	mac.Write(h.transcript.Sum(nil))
	return mac.Sum(nil)
}

// earlySecret begins the key schedule of every handshake that resumes nothing.
var earlySecret = must(hkdf.Extract(sha256.New, make([]byte, sha256.Size), nil))

func nextSecret(last, input []byte) []byte {
	empty := sha256.Sum256(nil)
	return must(hkdf.Extract(sha256.New, input, expand(last, "derived", empty[:], sha256.Size)))
}

// expand is HKDF-Expand-Label.
func expand(secret []byte, label string, context []byte, length int) []byte {
	label = "tls13 " + label
	info := append(make([]byte, 0, 64), 0, byte(length), byte(len(label)))
	info = append(info, label...)
	info = append(info, byte(len(context)))
	info = append(info, context...)
	return must(hkdf.Expand(sha256.New, secret, string(info), length))
}

func random(length int) []byte {
	b := make([]byte, length)
	rand.Read(b)
	return b
}

// must is for calls that fail only if given a key or a length of the wrong size.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
