package ussd

import (
	"regexp"
	"strings"
	"unicode/utf16"
)

const (
	// screenful is the most characters that one USSD message holds, if all are in the GSM alphabet.
	screenful = 182
	// wideScreenful is the most if any is not, since each then takes two of the message's 160 bytes.
	wideScreenful = 80
	// more is the input that turns a page. It is no PIN, choice or amount. The menus never
	// see it, so to them a turn is a repeated callback, which changes nothing.
	more = "00"
)

// gsm matches text whose every character takes seven bits.
var gsm = regexp.MustCompile(`^[\n -Z_a-z£¥èéùìòÇØøÅåΔΦΓΛΩΠΨΣΘΞÆæßÉ¤¡ÄÖÑÜ§¿äöñüà]*$`)

func fits(text string) bool {
	size := len(utf16.Encode([]rune(text)))
	return size <= wideScreenful || size <= screenful && gsm.MatchString(text)
}

// withoutTurns returns a session's other inputs, and how many pages have been turned since the last of them.
func withoutTurns(typed []string) (inputs []string, turns int) {
	for _, input := range typed {
		if turns++; input != more {
			inputs, turns = append(inputs, input), 0
		}
	}
	return inputs, turns
}

// page returns a part of a screen that fits. Each but the last offers the next, under a label.
func (s Screen) page(turns int, label string) Screen {
	kind, rest := s[:len("CON ")], string(s[len("CON "):])
	next := more + " " + shortName(label)
	for ; !fits(rest); turns-- {
		cut := 0
		for i := range rest {
			if fits(rest[:i] + "\n" + next) {
				cut = i
			}
		}
		// A line is kept whole if it can be, and else a word, so that no sum is split.
		if line := strings.LastIndex(rest[:cut+1], "\n"); line > 0 {
			cut = line
		} else if word := strings.LastIndex(rest[:cut+1], " "); word > 0 {
			cut = word
		}
		if turns == 0 {
			return ask(rest[:cut], next)
		}
		rest = strings.TrimLeft(rest[cut:], " \n")
	}
	return kind + Screen(rest)
}
