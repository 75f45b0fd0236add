package ussd

import (
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// A Screen is the reply to a callback. It begins with "CON " if it wants an input, and otherwise with "END ".
type Screen string

func ask(lines ...string) Screen { return Screen("CON " + strings.Join(lines, "\n")) }
func end(lines ...string) Screen { return Screen("END " + strings.Join(lines, "\n")) }

// A USSD message has 160 octets. One letter that GSM's alphabet lacks puts all of it in UCS-2.
// It could hold 182 of that alphabet, but some operators take only 160.
const (
	screenful     = 160
	wideScreenful = 160 / 2
	// gsmAlphabet is the default alphabet of 3GPP TS 23.038, without the signs that take an escape.
	gsmAlphabet = "@£$¥èéùìòÇ\nØøÅåΔ_ΦΓΛΩΠΨΣΘΞÆæßÉ !\"#¤%&'()*+,-./0123456789:;<=>?¡ABCDEFGHIJKLMNOPQRSTUVWXYZÄÖÑÜ§¿abcdefghijklmnopqrstuvwxyzäöñüà"
)

// fitted returns the screen as one message. Each line begins with what matters most, so the longest loses its end.
func (s Screen) fitted() Screen {
	verb, text, _ := strings.Cut(string(s), " ")
	if len(utf16.Encode([]rune(text))) <= wideScreenful {
		return s
	}
	text = plainly(text)
	lines, longest := strings.Split(text, "\n"), 0
	if excess := utf8.RuneCountInString(text) - screenful; excess > 0 {
		for i, line := range lines {
			if len(line) > len(lines[longest]) {
				longest = i
			}
		}
		lines[longest] = shortened(lines[longest], utf8.RuneCountInString(lines[longest])-excess)
	}
	return Screen(verb + " " + strings.Join(lines, "\n"))
}

// lookalikes are for the signs in names that are no letter with an accent.
var lookalikes = strings.NewReplacer("’", "'", "‘", "'", "ʻ", "'", "ł", "l", "Ł", "L", "ð", "d", "Ð", "D", "đ", "d", "Đ", "D", "þ", "th", "Þ", "Th", "œ", "oe", "ı", "i")

// plainly writes a text in GSM's alphabet. It drops the accents that this lacks, and has "?" for any other letter.
func plainly(text string) string {
	return strings.Map(func(letter rune) rune {
		bare, _ := utf8.DecodeRuneInString(norm.NFD.String(string(letter)))
		switch {
		case strings.ContainsRune(gsmAlphabet, letter):
			return letter
		case strings.ContainsRune(gsmAlphabet, bare):
			return bare
		case unicode.IsMark(letter):
			return -1
		}
		return '?'
	}, lookalikes.Replace(norm.NFC.String(text)))
}

// shortName keeps a stranger's name to part of one line, so that it cannot pass for the screen's own words or push them off.
func shortName(name string) string {
	return shortened(strings.Join(strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) || r == ' ' }), " "), 20)
}

func shortened(text string, most int) string {
	if letters := []rune(text); len(letters) > most {
		return string(letters[:max(most-2, 0)]) + ".."
	}
	return text
}
