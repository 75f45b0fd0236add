package home

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

const maxSiteLetters = 40

// ParseSite returns a building's name in one spelling, so that "Harbour  Office" and "harbour office" are one site.
// The empty name is none.
func ParseSite(name string) (string, error) {
	site := strings.ToLower(strings.Join(strings.Fields(name), " "))
	unprintable := func(r rune) bool { return !unicode.IsPrint(r) }
	if !utf8.ValidString(name) || strings.ContainsFunc(site, unprintable) || utf8.RuneCountInString(site) > maxSiteLetters {
		return "", fmt.Errorf("a site is the name of a building, in up to %d printable characters, and %q is not", maxSiteLetters, name)
	}
	return site, nil
}
