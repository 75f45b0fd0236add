package opening

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Books are what one retired node held, with all of its log applied.
type Books struct {
	State
	Term, Index uint64 // of the last entry of its log

	// Charter is the one in force, which so many amendments have made.
	Charter    json.RawMessage
	Amendments uint64
	// Former has the hash of each charter that one of them amended.
	Former []Hash `json:",omitempty"`
	Fenced bool
	// Findings are those of its own release's deep audit.
	Findings []string
	Trade    []Trade
}

// Trade is a region's account of its streams with one other, in their present generation.
type Trade struct {
	Peer       charter.RegionID
	Generation uint32
	Halted     bool

	// Of this region's records:
	Delivered certificate.Tally
	Pending   []Export
	Unacked   []Notice

	// Of the peer's:
	Imported                            certificate.Tally
	Received, Waiting, ControlsReceived []certificate.Interval
	Refused                             map[uint64]certificate.Verdict
}

// A Notice is a control record that recalls an account's purse, or gives the terms of its allowance.
type Notice struct {
	Index   uint64
	Account charter.AccountID
	Recall  bool
	Before  uint64 // the loads that a recall is for lie below this index
}

const booksHeading = "islandline books v1\n"

// Bytes returns the content of a books file. It ends with a checksum, since nothing else vouches for it on its way.
func (b *Books) Bytes() []byte {
	text := document(booksHeading, b)
	return append(text, checksum(text)...)
}

// ParseBooks undoes [Books.Bytes].
func ParseBooks(raw []byte) (*Books, error) {
	text := raw[:max(0, len(raw)-len(checksum(nil)))]
	if bytes.HasPrefix(raw, []byte(booksHeading)) && !bytes.Equal(raw[len(text):], checksum(text)) {
		return nil, errors.New("it is damaged or cut short")
	}
	return parse[Books](booksHeading, text)
}

func checksum(text []byte) []byte { return []byte("\n" + Hash(sha256.Sum256(text)).String() + "\n") }

// A Hash is a SHA-256.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText gives hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText undoes MarshalText.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return errors.New("a hash has 64 digits")
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// RetiredDir keeps, in a node's data directory and in its home, what the earlier release had there.
const RetiredDir = "before-migration"
