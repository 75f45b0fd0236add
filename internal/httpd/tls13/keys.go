package tls13

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
)

// This file is the key schedule of RFC 8446, 7.1, with no pre-shared key.

type (
	secret [sha256.Size]byte
	digest [sha256.Size]byte
)

var (
	emptyDigest   = digest(sha256.Sum256(nil))
	handshakeSalt = keyedBy(keyedBy(secret{}).extract(make([]byte, sha256.Size))).derive("derived", emptyDigest)
)

// A prf is HMAC under one secret. HKDF is a single call of it here, since no output is longer than a digest.
// Several outputs of one secret share the cost of setting its key.
type prf struct {
	mac hash.Hash
	// scratch holds the longest HkdfLabel and its counter.
	scratch [2 + 1 + len("tls13 c hs traffic") + 1 + sha256.Size + 1]byte
}

func keyedBy(key secret) *prf { return &prf{mac: hmac.New(sha256.New, key[:])} }

// extract is HKDF-Extract, with the prf's key as the salt.
func (p *prf) extract(input []byte) secret {
	p.mac.Reset()
	p.mac.Write(input)
	return secret(p.mac.Sum(p.scratch[:0]))
}

// expand is HKDF-Expand-Label. Only the first length bytes are the output.
func (p *prf) expand(label string, context []byte, length int) secret {
	const prefix = "tls13 "
	info := append(p.scratch[:0], 0, byte(length), byte(len(prefix)+len(label)))
	info = append(append(info, prefix...), label...)
	info = append(append(info, byte(len(context))), context...)
	return p.extract(append(info, 1))
}

// derive is Derive-Secret.
func (p *prf) derive(label string, transcript digest) secret {
	return p.expand(label, transcript[:], sha256.Size)
}

// finished returns the verify_data of whoever has this traffic secret (4.4.4).
func (p *prf) finished(transcript digest) secret {
	proof := keyedBy(p.expand("finished", nil, sha256.Size))
	return proof.extract(append(proof.scratch[:0], transcript[:]...))
}

// A schedule holds one handshake's secrets.
type schedule struct {
	handshake, client, server *prf
}

// newSchedule takes the transcript up to the ServerHello.
func newSchedule(agreed []byte, hellos digest) schedule {
	handshake := keyedBy(keyedBy(handshakeSalt).extract(agreed))
	return schedule{
		handshake: handshake,
		client:    keyedBy(handshake.derive("c hs traffic", hellos)),
		server:    keyedBy(handshake.derive("s hs traffic", hellos)),
	}
}

// application returns the first secrets for data, given the transcript up to the server's Finished.
func (s schedule) application(transcript digest) (client, server secret) {
	var zeros secret
	master := keyedBy(keyedBy(s.handshake.derive("derived", emptyDigest)).extract(zeros[:]))
	return master.derive("c ap traffic", transcript), master.derive("s ap traffic", transcript)
}

// A transcript is the running hash of a handshake's messages.
type transcript struct{ hash.Hash }

func newTranscript() transcript { return transcript{sha256.New()} }

func (t transcript) sum() digest { return digest(t.Sum(nil)) }
