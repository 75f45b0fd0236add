package backup

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"io"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/wire"
)

// A run is consecutive committed entries, encrypted with AES-256-GCM. An age header
// is eight times the size of a payment, so many runs share one data key, and only that is an age file.
type run struct {
	// after and last are in the clear, and authenticated. They chain each run to the one before.
	after, last consensus.Cursor
	keyID       uint64
	// wrappedKey comes with the first run under each data key.
	wrappedKey []byte
	ciphertext []byte
}

func (r run) bounds() []byte { return r.last.Append(r.after.Append(nil)) }

// head is all that comes before the ciphertext.
func (r run) head() []byte {
	return wire.AppendBytes(binary.BigEndian.AppendUint64(r.bounds(), r.keyID), r.wrappedKey)
}

func (r run) encode() []byte { return wire.AppendBytes(r.head(), r.ciphertext) }

// sealedFrame encrypts entries straight into the run's frame. A flood passes through here, so each copy counts.
func (r run) sealedFrame(key dataKey, entries []byte) []byte {
	sealedBytes := len(entries) + key.Overhead()
	head := binary.AppendUvarint(r.head(), uint64(sealedBytes))
	frame := append(openFrame(len(head)+sealedBytes), head...)
	return closeFrame(runFrame, key.Seal(frame, nil, entries, r.bounds()))
}

func parseRun(data []byte) (run, error) {
	r := wire.NewReader(data)
	parsed := run{consensus.ReadCursor(r), consensus.ReadCursor(r), r.Uint64(), r.Bytes(maxFrameBytes), r.Bytes(maxFrameBytes)}
	if parsed.last.Index <= parsed.after.Index {
		r.Fail("a run of no entries")
	}
	return parsed, r.Close()
}

// A dataKey lasts for one segment at most, which is far less than random nonces allow.
type dataKey struct {
	cipher.AEAD
	id      uint64
	wrapped []byte
}

const dataKeyBytes = 32

func newDataKey(recipients Recipients) (dataKey, error) {
	secret := make([]byte, dataKeyBytes)
	rand.Read(secret)
	var wrapped bytes.Buffer
	err := recipients.Encrypt(&wrapped, func(w io.Writer) error {
		_, err := w.Write(secret)
		return err
	})
	if err != nil {
		return dataKey{}, err
	}
	return dataKeyOf(secret, wrapped.Bytes())
}

func (k Key) unwrap(wrapped []byte) (dataKey, error) {
	plain, err := k.Decrypt(bytes.NewReader(wrapped))
	if err != nil {
		return dataKey{}, err
	}
	secret, err := io.ReadAll(plain)
	if err != nil {
		return dataKey{}, err
	}
	return dataKeyOf(secret, wrapped)
}

func dataKeyOf(secret, wrapped []byte) (dataKey, error) {
	block, err := aes.NewCipher(secret)
	if err != nil {
		return dataKey{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	hash := sha256.Sum256(wrapped)
	return dataKey{aead, binary.BigEndian.Uint64(hash[:]) | 1, wrapped}, err
}
