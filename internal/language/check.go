package language

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var (
	// localeForm admits only what every browser's Intl does. Any other would stop the pages from opening.
	localeForm = regexp.MustCompile(`^[a-z]{2,3}(-[A-Za-z]{4})?(-[A-Za-z]{2}|-\d{3})?(-u(-[a-z]{2}-[a-z0-9]{3,8})+)?$`)
	// markup would be shown as it is written, which no translator means.
	markup = regexp.MustCompile(`</?[A-Za-z!][^>]*>?|&#?\w+;`)
	// unseen could reorder a sum. The marks of direction and the joiners, which scripts need, cannot.
	unseen = regexp.MustCompile(`[\x00-\x09\x0b-\x1f\x7f-\x9f\x{2028}-\x{202e}\x{2066}-\x{2069}]`)
)

func (c *Catalogue) faults() (faults []string) {
	if strings.TrimSpace(c.Name) == "" || strings.Contains(c.Name, "\n") || faultOf("", c.Name, false) != "" {
		faults = append(faults, `"name" must be the language's name for itself, as plain text`)
	}
	if !localeForm.MatchString(c.Locale) {
		faults = append(faults, fmt.Sprintf(`"locale" is %q, and must be such as "sw", "pt-BR" or "ar-u-nu-arab"`, c.Locale))
	}
	if c.Direction != "ltr" && c.Direction != "rtl" {
		faults = append(faults, `"direction" must be "ltr" or "rtl"`)
	}
	forms, olderForms := pluralForms(c.Locale), olderPluralForms(c.Locale)
	for i, section := range c.each() {
		for _, english := range slices.Sorted(maps.Keys(*section.texts)) {
			translation, fault := (*section.texts)[english], ""
			blank, isUsed := (*allTexts().each()[i].texts)[english]
			switch {
			case translation.Text != "" && blank.Forms != nil:
				fault = fmt.Sprintf("it depends on a number, so it needs the forms %q", slices.Sorted(maps.Keys(forms)))
			case translation.Text != "":
				fault = faultOf(english, translation.Text, false)
			case strings.Join(slices.Collect(maps.Values(translation.Forms)), "") == "":
			case blank.Forms == nil && (isUsed || section.name == "node"):
				fault = "it does not depend on a number, so it is one text"
			case faultOfForms(english, translation.Forms, olderForms) == "":
			default:
				fault = faultOfForms(english, translation.Forms, forms)
			}
			if fault != "" {
				faults = append(faults, fmt.Sprintf("%s: %q: %s", section.name, english, fault))
			}
		}
	}
	return faults
}

// faultOfForms allows more of CLDR's forms than are needed: a browser may have one for millions, or newer rules.
func faultOfForms(english string, given map[string]string, needed map[string]int) string {
	has, want := slices.Sorted(maps.Keys(given)), slices.Sorted(maps.Keys(needed))
	if !isAmong(want, has) || !isAmong(has, slices.Collect(maps.Values(formNames))) {
		return fmt.Sprintf("this language has the forms %q", want)
	}
	for _, form := range has {
		if fault := faultOf(english, given[form], needed[form] == 1); fault != "" {
			return fmt.Sprintf("in the form %q, %s", form, fault)
		}
	}
	return ""
}

func isAmong(some, all []string) bool {
	return !slices.ContainsFunc(some, func(form string) bool { return !slices.Contains(all, form) })
}

func faultOf(english, translation string, impliesCount bool) string {
	wanted := placeholder.FindAllString(english, -1)
	if strings.TrimSpace(translation) == "" {
		return "it is blank"
	}
	for _, name := range placeholder.FindAllString(translation, -1) {
		if !slices.Contains(wanted, name) {
			return "it has the placeholder " + name + ", which the English has not"
		}
	}
	for _, name := range wanted {
		if !strings.Contains(translation, name) && (name != "{count}" || !impliesCount) {
			return "it lacks the placeholder " + name
		}
	}
	if strings.ContainsAny(placeholder.ReplaceAllString(translation, ""), "{}") {
		return "it has a brace that is no placeholder's"
	}
	if found := markup.FindString(translation); found != "" {
		return fmt.Sprintf("it has the markup %q, and a translation is plain text", found)
	}
	if found := unseen.FindString(translation); found != "" {
		return fmt.Sprintf("it has the control character %+q", found)
	}
	return ""
}

// Progress is how much of one section is translated.
type Progress struct {
	Section    string `json:"section"`
	Translated int    `json:"translated"`
	Of         int    `json:"of"`
	// Unused are keys that this release never shows: an older one's, or mistyped.
	Unused []string `json:"unused,omitempty"`
}

// Progress compares a catalogue with the program's texts.
func (c *Catalogue) Progress() (all []Progress) {
	for i, section := range c.each() {
		used := *allTexts().each()[i].texts
		p := Progress{Section: section.name, Of: len(used)}
		for _, english := range slices.Sorted(maps.Keys(*section.texts)) {
			if _, isUsed := used[english]; !isUsed {
				p.Unused = append(p.Unused, english)
			} else if (*section.texts)[english].isMade() {
				p.Translated++
			}
		}
		all = append(all, p)
	}
	return all
}
