package order

import "kestrelsound.coop/islandline/charter"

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
