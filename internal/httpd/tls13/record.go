package tls13

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	changeCipherRecord = 20
	alertRecord        = 21
	handshakeRecord    = 22
	dataRecord         = 23
)

const (
	headerBytes   = 5
	nonceBytes    = 12
	tagBytes      = 16
	maxContent    = 1 << 14
	maxCiphertext = maxContent + 256
)

// recordLength returns the whole length of the record that raw begins with, or 0 if its header has not all come.
func recordLength(raw []byte) int {
	if len(raw) < headerBytes {
		return 0
	}
	return headerBytes + int(binary.BigEndian.Uint16(raw[3:]))
}

// A direction protects the records that go one way (RFC 8446, 5.2).
type direction struct {
	aead     cipher.AEAD
	sequence uint64
	// traffic is the secret of the keys for data, from which an update derives the next.
	traffic   secret
	iv, nonce [nonceBytes]byte
	suite     uint16
}

// setKeys begins the records under a traffic secret.
func (d *direction) setKeys(traffic *prf) {
	if d.suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		key := traffic.expand("key", nil, chacha20poly1305.KeySize)
		d.aead = must(chacha20poly1305.New(key[:]))
	} else {
		key := traffic.expand("key", nil, 16)
		d.aead = must(cipher.NewGCM(must(aes.NewCipher(key[:16]))))
	}
	iv := traffic.expand("iv", nil, nonceBytes)
	d.iv, d.sequence = [nonceBytes]byte(iv[:]), 0
}

// update moves to the next keys for data (7.2).
func (d *direction) update() {
	d.traffic = keyedBy(d.traffic).expand("traffic upd", nil, sha256.Size)
	d.setKeys(keyedBy(d.traffic))
}

// must is for constructors that fail only on a key of the wrong size, or in FIPS 140 mode, which NewServer declines.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (d *direction) nextNonce() []byte {
	d.nonce = d.iv
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.iv[4:])^d.sequence)
	d.sequence++
	return d.nonce[:]
}

// seal appends one record. Its content is at most maxContent long, and does not lie in out's spare room.
func (d *direction) seal(out []byte, kind byte, content []byte) []byte {
	length := len(content) + 1 + tagBytes
	out = append(slices.Grow(out, headerBytes+length), dataRecord, 3, 3, byte(length>>8), byte(length))
	header := out[len(out)-headerBytes:]
	inner := append(append(out[len(out):], content...), kind)
	return d.aead.Seal(out, d.nextNonce(), inner, header)
}

// open decrypts one whole record in place.
func (d *direction) open(record []byte) (kind byte, content []byte, err error) {
	header, body := record[:headerBytes], record[headerBytes:]
	inner, err := d.aead.Open(body[:0], d.nextNonce(), body, header)
	if err != nil {
		return 0, nil, badRecordMAC
	}
	if len(inner) > maxContent+1 {
		return 0, nil, recordOverflow
	}
	for last, kind := range slices.Backward(inner) {
		if kind != 0 { // The rest was padding.
			return kind, inner[:last], nil
		}
	}
	return 0, nil, unexpectedMessage
}
