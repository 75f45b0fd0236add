// Package plain gives typed text the form that stays when it is typed again on another keyboard, pasted, or saved by another program.
//
// Text is compared and parsed in that form. Nothing that is stored is found by it alone, so it may come to cover more.
package plain

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/width"
)

// Text returns composed letters of the usual width, Latin digits, plain hyphens, single spaces between words, and no invisible marks.
func Text(typed string) string {
	if !IsASCII(typed) {
		typed, _ = Digits(norm.NFC.String(width.Fold.String(strings.Map(plainMark, typed))))
	}
	if !strings.ContainsFunc(typed, unicode.IsSpace) {
		return typed
	}
	return strings.Join(strings.Fields(typed), " ")
}

// Words is [Text] in small letters.
func Words(typed string) string { return strings.ToLower(Text(typed)) }

// Visible is for text that is kept as it was written. It drops the spaces around it, and the marks that come with copying it.
func Visible(typed string) string {
	if !IsASCII(typed) {
		typed = strings.Map(func(r rune) rune {
			if isInvisible(r) && !unicode.In(r, unicode.Join_Control, unicode.Other_Grapheme_Extend) { // These spell Persian words, and emoji.
				return -1
			}
			return r
		}, typed)
	}
	return strings.TrimSpace(typed)
}

// isInvisible leaves out the mark that shows text backwards: what is read would not be what was seen.
func isInvisible(r rune) bool {
	const rightToLeftOverride = '\u202e'
	return unicode.Is(unicode.Cf, r) && r != rightToLeftOverride
}

func plainMark(r rune) rune {
	switch {
	case isInvisible(r):
		return -1
	case unicode.Is(unicode.Dash, r):
		return '-'
	}
	return r
}

// Digits rewrites one script's digits as 0 to 9. It leaves a text that mixes two as it is, and
// returns false: an Arabic zero between Latin digits looks like a decimal point.
func Digits(text string) (string, bool) {
	if IsASCII(text) {
		return text, true
	}
	zeros := map[rune]bool{}
	latin := strings.Map(func(r rune) rune {
		if !unicode.IsDigit(r) {
			return r
		}
		first := r // Each script's run from zero to nine, though two scripts' may adjoin.
		for unicode.IsDigit(first - 1) {
			first--
		}
		value := (r - first) % 10
		zeros[r-value] = true
		return '0' + value
	}, text)
	if len(zeros) > 1 {
		return text, false
	}
	return latin, true
}

// IsASCII reports whether a text has no letter, digit or mark that has another form.
func IsASCII[Text string | []byte](text Text) bool {
	for i := range len(text) {
		if text[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}
