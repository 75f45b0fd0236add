package order

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A placeholder is the first key of an account that is opened for a member who has yet to claim it.
// Half of it stands for the member, and the other half is fixed text.
// To find the secret of any key that ends so takes some 2¹²⁶ steps.
const placeholderMark = "unclaimed member"

// A MemberHash is the half of a placeholder that stands for the member.
type MemberHash [len(charter.Key{}) - len(placeholderMark)]byte

// Placeholder returns a member's.
func (h MemberHash) Placeholder() charter.Key { return charter.Key(append(h[:], placeholderMark...)) }

// ParsePlaceholder returns the member for whom a key stands, if it is a placeholder.
func ParsePlaceholder(key charter.Key) (member MemberHash, is bool) {
	return MemberHash(key[:]), string(key[len(member):]) == placeholderMark
}

// Letters gives each of some unclaimed accounts a letter, in place of any that it had.
// A registrar or a treasurer signs, and is taken to know the letters' secrets.
type Letters struct{ Letters []Letter }

// A Letter is what the ledger is told of one.
type Letter struct {
	Account charter.AccountID
	// Number is one more than that of the account's last letter, or 1. So a late order ends no later letter.
	Number uint32
	// Key is the public half of the letter's secret.
	Key charter.Key
}

func (Letters) Kind() Kind           { return KindLetters }
func (Letters) Level() charter.Level { return charter.GateClaims }

func (l Letters) append(to []byte) []byte {
	return appendList(to, l.Letters, func(to []byte, letter Letter) []byte {
		return append(binary.BigEndian.AppendUint32(appendAccount(to, letter.Account), letter.Number), letter.Key[:]...)
	})
}

func readLetters(r *wire.Reader) Body {
	return Letters{readList(r, func(r *wire.Reader) Letter { return Letter{readAccount(r), r.Uint32(), readKey(r)} })}
}

// ClaimAccount gives an unclaimed account to a key. A registrar signs who did not sign its letter.
type ClaimAccount struct {
	Account charter.AccountID
	Key     charter.Key
	// Proof is the letter's signature. The registrar sees only this, which is good for no other key.
	Proof charter.Signature
}

// NewClaim returns the claim by which the holder of a letter asks that its account be given to a key.
func NewClaim(network charter.NetworkID, account charter.Address, key charter.Key, letter *charter.Secret) ClaimAccount {
	claim := ClaimAccount{Account: account.Account, Key: key}
	claim.Proof = letter.Sign(claim.proved(network, account.Region))
	return claim
}

// ProvedBy reports whether the claim was made with the secret of a letter's key.
func (c ClaimAccount) ProvedBy(letter charter.Key, network charter.NetworkID, region charter.RegionID) bool {
	return letter.Verify(c.proved(network, region), c.Proof[:])
}

func (c ClaimAccount) proved(network charter.NetworkID, region charter.RegionID) []byte {
	text := append([]byte("islandline claim v1\n"), network[:]...)
	return append(appendAccount(appendRegion(text, region), c.Account), c.Key[:]...)
}

func (ClaimAccount) Kind() Kind           { return KindClaim }
func (ClaimAccount) Level() charter.Level { return charter.GateClaims }

func (c ClaimAccount) append(to []byte) []byte {
	return append(append(appendAccount(to, c.Account), c.Key[:]...), c.Proof[:]...)
}

func readClaim(r *wire.Reader) Body {
	claim := ClaimAccount{Account: readAccount(r), Key: readKey(r)}
	r.Fill(claim.Proof[:])
	return claim
}
