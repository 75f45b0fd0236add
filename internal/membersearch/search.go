// Package membersearch finds members by what they can tell a registrar: a name, a member number or a phone number.
//
// It keeps no index. A search reads every name and card, so it costs no memory between searches, and no
// restore or repair can leave it out of date. See journal/desk.md.
package membersearch

import (
	"errors"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"kestrelsound.coop/islandline/internal/plain"
)

// A Match says how well a member fits a query. A greater one is better.
type Match int

const (
	None   Match = iota
	Partly       // each word begins a word of the name, or the phone number ends alike
	Wholly       // every word of the name, or the member number, or the whole phone number
)

// leastPhoneDigits keeps a short member number from finding everyone whose phone ends with it.
const leastPhoneDigits = 6

// A Query is what a registrar typed. Only one goroutine may use it at a time.
type Query struct {
	words         []string
	number, phone string
	scratch       []byte
}

// ParseQuery pays no heed to case, accents, punctuation, or the order of words.
func ParseQuery(text string) (*Query, error) {
	q := &Query{number: NumberKey(text)}
	text = plain.Text(text)
	q.words = strings.Fields(string(appendFolded(nil, text)))
	if len(q.words) == 0 {
		return nil, errors.New("a search needs a name, a member number, a phone number or an address")
	}
	if typed := slices.DeleteFunc([]byte(text), func(b byte) bool { return !isDigit(b) }); len(typed) >= leastPhoneDigits && !strings.ContainsFunc(text, unicode.IsLetter) {
		if q.phone = string(appendDigits(nil, text)); len(q.phone) < leastPhoneDigits {
			q.phone = string(typed[len(typed)-leastPhoneDigits:]) // These zeros are no prefix for dialling.
		}
	}
	return q, nil
}

// MatchCard judges a member number and a phone. Like MatchName, it allocates nothing for one of a usual length.
func (q *Query) MatchCard(number, phone []byte) Match {
	if !plain.IsASCII(number) {
		number = []byte(NumberKey(string(number)))
	}
	if q.scratch = appendNumberKey(q.scratch[:0], string(number)); string(q.scratch) == q.number {
		return Wholly
	}
	return q.matchPhone(string(phone))
}

// matchPhone lets either side lack the code of the country or of the area.
func (q *Query) matchPhone(phone string) Match {
	if q.phone == "" {
		return None
	}
	q.scratch = appendDigits(q.scratch[:0], phone)
	shared := min(len(q.scratch), len(q.phone))
	switch {
	case shared < leastPhoneDigits || string(q.scratch[len(q.scratch)-shared:]) != q.phone[len(q.phone)-shared:]:
		return None
	case len(q.scratch) == len(q.phone):
		return Wholly
	}
	return Partly
}

// MatchName judges an account's name.
func (q *Query) MatchName(name string) Match {
	if !plain.IsASCII(name) {
		name = plain.Text(name)
	}
	q.scratch = appendFolded(q.scratch[:0], name)
	letters := 0
	for _, word := range q.words {
		if !beginsWord(q.scratch, word) {
			return None
		}
		letters += len(word)
	}
	if letters == len(slices.DeleteFunc(q.scratch, func(b byte) bool { return b == ' ' })) {
		return Wholly
	}
	return Partly
}

func beginsWord(text []byte, word string) bool {
	for at := 0; at+len(word) <= len(text); at++ {
		if text[at] == word[0] && (at == 0 || text[at-1] == ' ' || isUnspaced(word)) && string(text[at:at+len(word)]) == word {
			return true
		}
	}
	return false
}

// isUnspaced picks out the scripts in which a name's parts are not set apart.
func isUnspaced(word string) bool {
	first, _ := utf8.DecodeRuneInString(word)
	return first >= utf8.RuneSelf && unicode.In(first, unicode.Han, unicode.Hangul, unicode.Hiragana, unicode.Katakana, unicode.Thai)
}

// NameKey is the same for one name in any order of its words, and with any case, accents or punctuation.
func NameKey(name string) string {
	return strings.Join(slices.Sorted(strings.FieldsSeq(string(appendFolded(nil, plain.Text(name))))), " ")
}

// NumberKey is the same for every way of writing one member number: "M-0042" and "m42".
// Accounts are opened under it, so it must never change for a number that has a Latin digit.
func NumberKey(number string) string {
	number, _ = plain.Digits(number)
	return string(appendNumberKey(nil, number))
}

// PhoneKey is equal for two ways of writing one phone number.
func PhoneKey(phone string) string { return string(appendDigits(nil, plain.Text(phone))) }

// appendNumberKey keeps a break between digits, since 1-23 is not 12-3.
func appendNumberKey(to []byte, number string) []byte {
	folded := appendFolded(to, number)
	afterBreak := true
	for _, b := range folded[len(to):] {
		afterDigit := len(to) > 0 && isDigit(to[len(to)-1])
		switch {
		case b == ' ':
			afterBreak = true
			continue
		case isDigit(b) && afterDigit && afterBreak:
			to = append(to, '-')
		case isDigit(b) && afterDigit && to[len(to)-1] == '0' && (len(to) == 1 || !isDigit(to[len(to)-2])):
			to = to[:len(to)-1]
		}
		to, afterBreak = append(to, b), false
	}
	return to
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

// appendDigits leaves out leading zeros and the one in "+44 (0)1595", which depend on where a call is made from.
func appendDigits(to []byte, phone string) []byte {
	for i := range len(phone) {
		if isDigit(phone[i]) && (phone[i] != '0' || len(to) > 0 && !strings.HasPrefix(phone[i-1:], "(0)")) {
			to = append(to, phone[i])
		}
	}
	return to
}

// plainLetters has those that Unicode does not take apart into a letter and an accent.
var plainLetters = map[rune]string{'ø': "o", 'æ': "ae", 'œ': "oe", 'ß': "ss", 'ð': "d", 'đ': "d", 'þ': "th", 'ł': "l", 'ı': "i", 'ς': "σ"}

// appendFolded writes small letters with no accents, and digits. Apostrophes are dropped, and all else is a space.
func appendFolded(to []byte, text string) []byte {
	for _, r := range text {
		switch {
		case 'a' <= r && r <= 'z', '0' <= r && r <= '9':
			to = append(to, byte(r))
		case 'A' <= r && r <= 'Z':
			to = append(to, byte(r-'A'+'a'))
		case r == '\'':
		case r < utf8.RuneSelf:
			to = append(to, ' ')
		default:
			to = appendUnaccented(to, unicode.ToLower(r))
		}
	}
	return to
}

func appendUnaccented(to []byte, r rune) []byte {
	whole := utf8.AppendRune(to, r)
	switch parts := norm.NFKD.Properties(whole[len(to):]).Decomposition(); {
	case parts != nil:
		return appendFolded(to, string(parts))
	case unicode.In(r, unicode.Mn, unicode.Cf), strings.ContainsRune("‘’ʻʼ", r):
		return to
	case plainLetters[r] != "":
		return append(to, plainLetters[r]...)
	case unicode.In(r, unicode.Letter, unicode.Number, unicode.Mark):
		return whole
	}
	return append(to, ' ')
}
