package tls13

import (
	"crypto/tls"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/sys/cpu"
)

// protocol is the only one that Accept agrees to, in ALPN.
const protocol = "http/1.1"

// maxExtensions is three times what a browser sends.
const maxExtensions = 64

const (
	extServerName       = 0
	extStatusRequest    = 5
	extGroups           = 10
	extPointFormats     = 11
	extSignatures       = 13
	extALPN             = 16
	extTimestamps       = 18
	extMasterSecret     = 23
	extPreSharedKey     = 41
	extEarlyData        = 42
	extVersions         = 43
	extCookie           = 44
	extPSKModes         = 45
	extCertSignatures   = 50
	extKeyShare         = 51
	extQUIC             = 57
	extEncryptedHello   = 0xfe0d
	extRenegotiationOff = 0xff01
)

// A clientHello is what the server needs of one. Its slices lie in the caller's bytes.
type clientHello struct {
	session, share []byte
	suite          uint16
	// The client offers each of these.
	version, signature, group, protocol bool
}

// parse reports whether message is exactly one well-formed ClientHello that offers all that this package does.
func (h *clientHello) parse(message cryptobyte.String) bool {
	var kind uint8
	var body, session, suites, compression, extensions cryptobyte.String
	wellFormed := message.ReadUint8(&kind) && kind == clientHelloMessage &&
		message.ReadUint24LengthPrefixed(&body) && message.Empty() &&
		body.Skip(2+randomBytes) && // The legacy version means nothing beside supported_versions.
		body.ReadUint8LengthPrefixed(&session) && len(session) <= 32 &&
		body.ReadUint16LengthPrefixed(&suites) &&
		body.ReadUint8LengthPrefixed(&compression) && string(compression) == "\x00" &&
		body.ReadUint16LengthPrefixed(&extensions) && body.Empty()
	h.session = session
	return wellFormed && h.chooseSuite(suites, hasAES) && h.parseExtensions(extensions) &&
		h.version && h.signature && h.group && len(h.share) == clientShareBytes
}

// hasAES is whether this processor has the instructions for AES-GCM. Without them Go's is slow, and not constant in time.
var hasAES = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ && cpu.X86.HasSSE41 && cpu.X86.HasSSSE3 || cpu.ARM64.HasAES && cpu.ARM64.HasPMULL

// chooseSuite takes AES, unless either side lacks its instructions. A phone says so by putting ChaCha20 first.
func (h *clientHello) chooseSuite(suites cryptobyte.String, serverHasAES bool) bool {
	if len(suites)%2 != 0 {
		return false
	}
	if !serverHasAES && hasWord(suites, tls.TLS_CHACHA20_POLY1305_SHA256) {
		h.suite = tls.TLS_CHACHA20_POLY1305_SHA256
		return true
	}
	prefersAES := false
	for suite := uint16(0); suites.ReadUint16(&suite); {
		switch {
		case suite == tls.TLS_AES_256_GCM_SHA384:
			prefersAES = true
		case suite == tls.TLS_AES_128_GCM_SHA256, suite == tls.TLS_CHACHA20_POLY1305_SHA256 && !prefersAES:
			h.suite = suite
			return true
		}
	}
	return false
}

func (h *clientHello) parseExtensions(extensions cryptobyte.String) bool {
	seen := make([]uint16, 0, maxExtensions)
	for !extensions.Empty() {
		var kind uint16
		var content cryptobyte.String
		if !extensions.ReadUint16(&kind) || !extensions.ReadUint16LengthPrefixed(&content) ||
			len(seen) == maxExtensions || slices.Contains(seen, kind) || !h.parseExtension(kind, content) {
			return false
		}
		seen = append(seen, kind)
	}
	return true
}

// parseExtension checks the form even of those that it has no use for, if crypto/tls does.
func (h *clientHello) parseExtension(kind uint16, content cryptobyte.String) bool {
	var list cryptobyte.String
	var ok bool
	switch kind {
	case extVersions:
		ok = content.ReadUint8LengthPrefixed(&list) && isWords(list)
		h.version = hasWord(list, tls.VersionTLS13)
	case extSignatures:
		ok = content.ReadUint16LengthPrefixed(&list) && isWords(list)
		h.signature = hasWord(list, uint16(tls.ECDSAWithP256AndSHA256))
	case extGroups:
		ok = content.ReadUint16LengthPrefixed(&list) && isWords(list)
		h.group = hasWord(list, uint16(tls.X25519MLKEM768))
	case extKeyShare:
		ok = content.ReadUint16LengthPrefixed(&list) && h.parseShares(list)
	case extALPN:
		ok = content.ReadUint16LengthPrefixed(&list) && h.parseProtocols(list)
	case extServerName:
		ok = content.ReadUint16LengthPrefixed(&list) && isOneHost(list)
	case extCertSignatures:
		ok = content.ReadUint16LengthPrefixed(&list) && isWords(list)
	case extPointFormats, extPSKModes:
		ok = content.ReadUint8LengthPrefixed(&list) && !list.Empty()
	case extStatusRequest:
		return string(content) == "\x01\x00\x00\x00\x00" // OCSP, from any responder
	case extRenegotiationOff:
		return string(content) == "\x00"
	case extTimestamps, extMasterSecret:
		return content.Empty()
	case extEncryptedHello:
		return isOuterHello(content)
	case extPreSharedKey, extEarlyData, extCookie, extQUIC:
		return false
	default:
		return true // RFC 8446, 9.3: a server must ignore what it does not know.
	}
	return ok && content.Empty()
}

func (h *clientHello) parseShares(list cryptobyte.String) bool {
	for !list.Empty() {
		var group uint16
		var share cryptobyte.String
		if !list.ReadUint16(&group) || !list.ReadUint16LengthPrefixed(&share) || share.Empty() {
			return false
		}
		if group == uint16(tls.X25519MLKEM768) {
			if h.share != nil {
				return false
			}
			h.share = share
		}
	}
	return true
}

func (h *clientHello) parseProtocols(list cryptobyte.String) bool {
	for !list.Empty() {
		var name cryptobyte.String
		if !list.ReadUint8LengthPrefixed(&name) || name.Empty() {
			return false
		}
		h.protocol = h.protocol || string(name) == protocol
	}
	return h.protocol
}

func isOneHost(list cryptobyte.String) bool {
	var kind uint8
	var name cryptobyte.String
	return list.ReadUint8(&kind) && kind == 0 && list.ReadUint16LengthPrefixed(&name) && list.Empty() &&
		!name.Empty() && name[len(name)-1] != '.'
}

// isOuterHello knows the decoy that browsers send to a server which has published no key for Encrypted Client Hello.
func isOuterHello(content cryptobyte.String) bool {
	const suiteAndConfig = 2 + 2 + 1
	var kind uint8
	var key, payload cryptobyte.String
	return content.ReadUint8(&kind) && kind == 0 && content.Skip(suiteAndConfig) &&
		content.ReadUint16LengthPrefixed(&key) && content.ReadUint16LengthPrefixed(&payload) && content.Empty()
}

func isWords(list cryptobyte.String) bool { return !list.Empty() && len(list)%2 == 0 }

func hasWord(list cryptobyte.String, want uint16) bool {
	for word := uint16(0); list.ReadUint16(&word); {
		if word == want {
			return true
		}
	}
	return false
}
