package ussd

import (
	"cmp"
	"strconv"

	"kestrelsound.coop/islandline/internal/language"
)

func (g *Gateway) languages() []*language.Catalogue {
	if g.Languages == nil {
		return language.BuiltIn()
	}
	return g.Languages
}

// languageOf returns the language with a phone's tag, or else the gateway's own.
func (g *Gateway) languageOf(tag string) *language.Catalogue {
	return cmp.Or(language.Find(g.languages(), tag), language.Find(g.languages(), g.FirstLanguage), language.English)
}

// t translates a text for this caller. The values fill its placeholders in order.
func (c *call) t(english string, values ...string) string {
	return c.languageOf(c.Language).ForPhone(english, values...)
}

func (c *call) chooseLanguage(inputs []string) (Screen, error) {
	var choices []string
	for i, offered := range c.languages() {
		key := strconv.Itoa(i + 1)
		if choices = append(choices, key+" "+offered.Name); len(inputs) == 0 || inputs[0] != key {
			continue
		}
		c.Language = offered.Tag
		lines := []string{c.t("The language is set.")}
		if offered.ByModel {
			lines = append(lines, c.t("A model made this translation, so it may have mistakes."))
		}
		return end(lines...), c.save()
	}
	if len(inputs) > 0 {
		return end(c.t("There is no such choice.")), nil
	}
	return ask(choices...), nil
}
