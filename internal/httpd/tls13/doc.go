// Package tls13 is the server's half of the one TLS 1.3 handshake (RFC 8446) that today's browsers make.
// It takes about half the time of crypto/tls, because its key exchange uses faster libraries.
//
// That handshake has the key exchange X25519MLKEM768, an ECDSA P-256 certificate, AES-128-GCM or
// ChaCha20-Poly1305, and HTTP/1.1. It has no retry, ticket, early data or client certificate.
// [Server.Accept] declines any other hello before it has sent or changed anything, so that the caller
// can give the same bytes to crypto/tls. It accepts no hello that crypto/tls would refuse.
//
// The package does no I/O and keeps no buffer. It has no arithmetic of its own: X25519 and ML-KEM
// are CIRCL's and curve25519-voi's, and the rest is Go's.
//
// No cryptographer has audited it, so a node uses it only if its operator asks. See journal/own-handshake.md.
package tls13
