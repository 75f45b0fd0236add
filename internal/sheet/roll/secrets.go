package roll

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A letter's secret is 18 characters of an address's alphabet, and then two that catch a slip in them or in the address.
// Officers can read its public half, so it must withstand a search: it has 90 bits, and its key depends on the account.
// The pages do the same in lib/letters.js.
const (
	alphabet               = "0123456789abcdefghjkmnpqrstvwxyz"
	secretChars, checkSize = 18, 2
)

// A Press makes one officer's letters for one region. Their secrets follow from her key, so she can
// write the same letters again after a crash, and nothing need be stored.
type Press struct{ seed charter.Signature }

// NewPress returns an officer's.
func NewPress(officer *charter.Secret, network charter.NetworkID, region charter.RegionID) Press {
	return Press{officer.Sign(binary.BigEndian.AppendUint16(append([]byte("islandline letters v1\n"), network[:]...), uint16(region)))}
}

// Secret returns that of one of an account's letters, as it is printed, and the key that stands for it.
func (p Press) Secret(account charter.Address, generation, serial uint32) (string, *charter.Secret) {
	input := p.seed[:]
	for _, number := range []uint32{uint32(account.Account), generation, serial} {
		input = binary.BigEndian.AppendUint32(input, number)
	}
	text := spell(sha256.Sum256(input), secretChars)
	seed, check := seedOf(account, text)
	text += check
	return strings.Join([]string{text[:4], text[4:8], text[8:12], text[12:16], text[16:]}, "-"), charter.SecretFromSeed(seed)
}

func spell(hash [sha256.Size]byte, length int) string {
	for i := range length {
		hash[i] = alphabet[hash[i]%byte(len(alphabet))]
	}
	return string(hash[:length])
}

func seedOf(account charter.Address, text string) (seed [sha256.Size]byte, check string) {
	seed = sha256.Sum256(fmt.Appendf(nil, "islandline letter v1\n%d %d %s", account.Region, account.Account, text))
	return seed, spell(sha256.Sum256(seed[:]), checkSize)
}

var lookalikes = strings.NewReplacer("-", "", " ", "", "o", "0", "i", "1", "l", "1")

// ParseSecret reads what a member has typed from her letter.
func ParseSecret(account charter.Address, typed string) (*charter.Secret, error) {
	text := lookalikes.Replace(strings.ToLower(strings.TrimSpace(typed)))
	if len(text) != secretChars+checkSize {
		return nil, fmt.Errorf("a letter's secret is %d letters and digits", secretChars+checkSize)
	}
	seed, check := seedOf(account, text[:secretChars])
	if check != text[secretChars:] {
		return nil, errors.New("the secret does not go with that account, so one of them is mistyped")
	}
	return charter.SecretFromSeed(seed), nil
}

// FormatClaim returns the code that a member shows a registrar. It holds no secret.
func FormatClaim(network *charter.Charter, region charter.RegionID, claim order.ClaimAccount) string {
	return fmt.Sprintf("claim:%s:%s:%x", network.FormatAddress(charter.Address{Region: region, Account: claim.Account}), claim.Key, claim.Proof[:])
}

// ParseClaim reads what FormatClaim wrote.
func ParseClaim(network *charter.Charter, code string) (account charter.Address, claim order.ClaimAccount, err error) {
	parts := strings.Split(strings.ToLower(strings.TrimSpace(code)), ":")
	if len(parts) != 4 || parts[0] != "claim" || claim.Key.UnmarshalText([]byte(parts[2])) != nil || claim.Proof.UnmarshalText([]byte(parts[3])) != nil {
		return account, claim, errors.New(`that is not a claim's code, which begins with "claim:"`)
	}
	account, err = network.ParseAddress(parts[1])
	claim.Account = account.Account
	return account, claim, err
}
