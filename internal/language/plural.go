package language

import (
	"strings"

	"golang.org/x/text/feature/plural"
	"golang.org/x/text/language"
)

var formNames = map[plural.Form]string{plural.Zero: "zero", plural.One: "one", plural.Two: "two", plural.Few: "few", plural.Many: "many", plural.Other: "other"}

// pluralForms counts the numbers below 200 that take each of a language's forms. A form for just one need not show it.
func pluralForms(locale string) map[string]int {
	base, _, _ := strings.Cut(locale, "-")
	if forms, differs := newerForms[base]; differs {
		return forms
	}
	return olderPluralForms(locale)
}

// olderPluralForms goes by x/text, whose CLDR is that of older browsers and translation tools.
func olderPluralForms(locale string) map[string]int {
	base, _, _ := strings.Cut(locale, "-")
	tag, forms := language.Make(base), map[string]int{"other": 0}
	for number := range 200 {
		forms[formNames[plural.Cardinal.MatchPlural(tag, number, 0, 0, 0, 0)]]++
	}
	return forms
}

// newerForms has every language in which Intl.PluralRules, with CLDR 48, counts otherwise than x/text.
var newerForms = map[string]map[string]int{
	"an":  {"one": 1, "other": 199},
	"bal": {"one": 1, "other": 199},
	"bho": {"one": 2, "other": 198},
	"blo": {"zero": 1, "one": 1, "other": 198},
	"ceb": {"one": 140, "other": 60},
	"csw": {"one": 2, "other": 198},
	"cv":  {"zero": 1, "one": 1, "other": 198},
	"doi": {"one": 2, "other": 198},
	"he":  {"one": 1, "two": 1, "other": 198},
	"ia":  {"one": 1, "other": 199},
	"ie":  {"one": 1, "other": 199},
	"kok": {"one": 2, "other": 198},
	"kw":  {"zero": 1, "one": 1, "two": 10, "few": 10, "many": 9, "other": 169},
	"lij": {"one": 1, "other": 199},
	"lld": {"one": 1, "other": 199},
	"mk":  {"one": 18, "other": 182},
	"mr":  {"one": 1, "other": 199},
	"mt":  {"one": 1, "two": 1, "few": 17, "many": 18, "other": 163},
	"pcm": {"one": 2, "other": 198},
	"sat": {"one": 1, "two": 1, "other": 198},
	"sc":  {"one": 1, "other": 199},
	"scn": {"one": 1, "other": 199},
	"sgs": {"one": 18, "two": 1, "few": 143, "other": 38},
	"vec": {"one": 1, "other": 199},
}
