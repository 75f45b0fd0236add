package order

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// An ID is chosen by the payer, in any style. Sending an order again under the
// same id is always safe.
type ID [16]byte

// NewID returns a UUID of version 7 (RFC 9562): the time, and then 74 random bits.
// A region knows at a glance that such an id is new, if it is dated later than all
// that the account has used. Any other id costs it a read of the disk, and nothing else.
//
// The payee sees the id. So the time is cut to whole seconds, which says little that
// the payment's own time does not, and too little to tell devices by their clocks.
func NewID() ID { return recent.add(randomID().Dated(time.Now())) }

func randomID() (id ID) {
	rand.Read(id[:])
	return id
}

// Dated returns a random id as NewID would have made it at some time.
func (id ID) Dated(at time.Time) ID {
	const version, variant = 0x7000, 0x80
	random := binary.BigEndian.Uint64(id[:]) & 0x0fff
	binary.BigEndian.PutUint64(id[:], uint64(at.Unix())*1000<<16|version|random)
	id[8] = variant | id[8]&0x3f
	return id
}

// Date returns the seconds since 1970 of an id that is a UUID of version 7, or else
// zero. It is only what the payer's clock said: no rule depends on it.
func (id ID) Date() uint32 {
	seconds := binary.BigEndian.Uint64(id[:]) >> 16 / 1000
	if id[6]>>4 != 7 || id[8]>>6 != 2 || seconds > math.MaxUint32 {
		return 0
	}
	return uint32(seconds)
}

// Hash returns what an export carries of its order's id. It is never zero.
func (id ID) Hash() uint32 {
	const purpose = "islandline id\n"
	var text [len(purpose) + len(id)]byte
	copy(text[copy(text[:], purpose):], id[:])
	sum := sha256.Sum256(text[:])
	return max(binary.BigEndian.Uint32(sum[:]), 1)
}

// All of a region's officers share the treasury's ids, and a draft shows its id to many
// people before it is signed. So an id that begins with draftMark and then a kind is
// kept for orders of that kind, which no lone officer can give.
const draftMark = "draft\x00"

// NewDraftID returns a random id that only an order of one kind may use in a treasury.
func NewDraftID(kind Kind) ID { return recent.add(randomID().AsDraft(kind)) }

// DraftBytes is how much of an id [ID.AsDraft] replaces.
const DraftBytes = len(draftMark) + 1

// AsDraft returns the draft's id that ends as this one does.
func (id ID) AsDraft(kind Kind) ID {
	copy(id[:], draftMark)
	id[len(draftMark)] = byte(kind)
	return id
}

// IsDraft reports whether the id is a draft's.
func (id ID) IsDraft() bool { return string(id[:len(draftMark)]) == draftMark }

// payrollMark begins the id of each order by which a program of level 2 pays part of a payroll. It is DraftBytes long.
const payrollMark = "payroll"

// AsPayroll returns the id with that mark that ends as this one does. For a part that was
// proposed, that is the id under which it would have been sent with no proposal.
func (id ID) AsPayroll() ID {
	copy(id[:], payrollMark)
	return id
}

// IsPayroll reports whether an id has that mark.
func (id ID) IsPayroll() bool { return string(id[:DraftBytes]) == payrollMark }

// OpenTo reports whether a treasury's order of some kind may use the id.
func (id ID) OpenTo(kind Kind) bool {
	return !id.IsDraft() || id[len(draftMark)] == byte(kind)
}

// ParseID reads 32 hexadecimal digits, which may have the hyphens of a UUID.
func ParseID(text string) (id ID, err error) {
	err = id.UnmarshalText([]byte(text))
	return id, err
}

func (id ID) String() string               { return hex.EncodeToString(id[:]) }
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

func (id *ID) UnmarshalText(text []byte) error {
	if len(text) == 36 && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-' {
		text = bytes.ReplaceAll(text, []byte("-"), nil)
	}
	return charter.DecodeHex(id[:], text, "an id")
}
