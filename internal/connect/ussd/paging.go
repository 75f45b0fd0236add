package ussd

import (
	"strings"
	"unicode/utf16"

	"kestrelsound.coop/islandline/internal/language"
)

// more is the input that turns a page. It is no PIN, choice or amount. The menus never
// see it, so to them a turn is a repeated callback, which changes nothing.
const more = "00"

// hasPages is false of a phone that has only ever been shown English, whose screens were written to fit one message.
func (c *call) hasPages() bool { return c.Language != "" || c.languageOf("") != language.English }

func fits(text string) bool {
	size := len(utf16.Encode([]rune(text)))
	return size <= wideScreenful || size <= screenful && plainly(text) == text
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
