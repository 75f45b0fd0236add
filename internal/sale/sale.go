// Package sale asks for a payment as the till does: by a link for a wallet, and by a short code to type.
// docs/shops.md specifies both. They and the ids here must agree with the pages', or a sale could be paid twice.
package sale

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Reference tells one of a payee's sales from the others.
type Reference [4]byte

// NewReference returns a random one.
func NewReference() (r Reference) {
	rand.Read(r[:])
	return r
}

func (r Reference) String() string { return hex.EncodeToString(r[:]) }

// UnmarshalText reads eight hexadecimal digits.
func (r *Reference) UnmarshalText(text []byte) error {
	return charter.DecodeHex(r[:], text, "a sale's reference")
}

// NamedBy returns the reference that ends a memo, or "". The payer writes the memo, so it counts only together with the amount.
func NamedBy(memo string) string {
	at := len(memo) - hex.EncodedLen(len(Reference{}))
	if at < 1 || memo[at-1] != '#' || strings.Trim(memo[at:], "0123456789abcdef") != "" {
		return ""
	}
	return memo[at:]
}

// A Sale is a request for one payment.
type Sale struct {
	To        charter.Address
	Amount    charter.Amount
	Reference Reference
}

// Memo returns that of a payment for the sale. The item may be empty.
func (s Sale) Memo(item string) string { return strings.TrimSpace(item + " #" + s.Reference.String()) }

// Link returns the address of the screen that pays the sale, given that of the wallet.
func (s Sale) Link(c *charter.Charter, wallet, item string) string {
	query := url.Values{"to": {c.FormatAddress(s.To)}, "amount": {c.Currency.Number(s.Amount)}, "memo": {s.Memo("")}, "sale": {s.Reference.String()}}
	if item != "" {
		query.Set("item", item)
	}
	return wallet + "#pay?" + query.Encode()
}

// ID returns the id of an account's nth try at paying the sale, from 0. A payer
// goes on to the next only once the ledger has recorded a refusal under this one.
func (s Sale) ID(c *charter.Charter, payer charter.Address, n int) order.ID {
	sale := digest(s.To, s.Amount, s.Memo(""), s.Reference.String())
	return idOf(sale, nthTry(appendTryOf(nil, c, sale, payer), n))
}

// usualText is room for the JSON of a sale with a short memo. Every replica hashes several for each payment, so they are built on the stack.
const usualText = 160

// digest hashes ["islandline sale",REGION,ACCOUNT,AMOUNT,"MEMO","REFERENCE"].
func digest(to charter.Address, amount charter.Amount, memo, reference string) [sha256.Size]byte {
	text := append(make([]byte, 0, usualText), `["islandline sale"`...)
	for _, number := range [...]int64{int64(to.Region), int64(to.Account), int64(amount)} {
		text = strconv.AppendInt(append(text, ','), number, 10)
	}
	return sha256.Sum256(append(appendStrings(text, memo, reference), ']'))
}

// appendTryOf appends ["SALE","PAYER", for nthTry.
func appendTryOf(text []byte, c *charter.Charter, sale [sha256.Size]byte, payer charter.Address) []byte {
	text = hex.AppendEncode(append(text, `["`...), sale[:])
	return append(append(append(text, `","`...), c.FormatAddress(payer)...), '"')
}

// nthTry ends a JSON array with n, and hashes it.
func nthTry(begun []byte, n int) [sha256.Size]byte {
	return sha256.Sum256(append(strconv.AppendInt(append(begun, ','), int64(n), 10), ']'))
}

// appendStrings adds to a JSON array. It escapes what JavaScript does of a memo, which has no control characters.
func appendStrings(text []byte, items ...string) []byte {
	for _, item := range items {
		text = append(text, `,"`...)
		for _, b := range []byte(item) {
			if b == '\\' || b == '"' {
				text = append(text, '\\')
			}
			text = append(text, b)
		}
		text = append(text, '"')
	}
	return text
}

func idOf(sale, try [sha256.Size]byte) (id order.ID) {
	copy(id[:], "sale")
	copy(id[4:], sale[:8])
	copy(id[12:], try[:4])
	return id
}

const (
	alphabet = "0123456789abcdefghjkmnpqrstvwxyz" // as in an address
	modulus  = 251
)

// tail is the 40 bits that a short code adds to the address: the reference, and a check of both it and the amount.
func (s Sale) tail() uint64 {
	reference := uint64(binary.BigEndian.Uint32(s.Reference[:]))
	return reference<<8 | (reference+uint64(s.Amount))%modulus
}

// length ends the code of an amount that the modulus divides, since only such an amount keeps its check when the point slips.
func (s Sale) length() string {
	if s.Amount%modulus != 0 {
		return ""
	}
	return string(alphabet[len(fmt.Sprint(int64(s.Amount)))])
}

// Code returns the short code, which a buyer types beside the amount.
func (s Sale) Code(c *charter.Charter) string {
	var digits [8]byte
	for i := range digits {
		digits[i] = alphabet[s.tail()>>(35-5*i)&31]
	}
	return fmt.Sprintf("%s-%s-%s%s", c.FormatAddress(s.To), digits[:4], digits[4:], s.length())
}

var (
	separators = regexp.MustCompile(`[\s-]+`)
	shortCode  = regexp.MustCompile(`^([a-z0-9]+-\d+-\w{4})-(\w{4})-?(\w{4})-?(\w?)$`)
	lookalikes = strings.NewReplacer("o", "0", "i", "1", "l", "1")
)

// The errors of ParseCode, beside those of an address.
var (
	ErrNoCode   = errors.New("that is not a till's code")
	ErrMismatch = errors.New("the code and the amount do not match")
)

// ParseCode reads a short code as a buyer types it.
func ParseCode(c *charter.Charter, text string, amount charter.Amount) (s Sale, err error) {
	parts := shortCode.FindStringSubmatch(separators.ReplaceAllString(strings.ToLower(strings.TrimSpace(text)), "-"))
	if parts == nil {
		return s, ErrNoCode
	}
	var tail uint64
	for _, digit := range lookalikes.Replace(parts[2] + parts[3]) {
		value := strings.IndexRune(alphabet, digit)
		if value < 0 {
			return s, ErrMismatch
		}
		tail = tail<<5 | uint64(value)
	}
	s.Amount = amount
	binary.BigEndian.PutUint32(s.Reference[:], uint32(tail>>8))
	if s.To, err = c.ParseAddress(parts[1]); err != nil || s.tail() != tail || s.length() != lookalikes.Replace(parts[4]) {
		return Sale{}, cmp.Or(err, ErrMismatch)
	}
	return s, nil
}
