package language

import (
	"fmt"
	"strings"
	"testing"
)

func TestACatalogueMayHaveThePluralFormsOfAnyBrowser(t *testing.T) {
	for given, passes := range map[string]bool{
		"mt one two few many other": true, "ceb one other": true, "he one two other": true, "fr one many other": true,
		"mt one few many other": true, "ceb other": true, "he one two many other": true,
		"he one other": false, "fr one mny other": false, "fr one many": false,
	} {
		tag, names, _ := strings.Cut(given, " ")
		var forms []string
		for form := range strings.FieldsSeq(names) {
			forms = append(forms, fmt.Sprintf(`%q: "{count}"`, form))
		}
		content := fmt.Sprintf(`{"name": "Test", "locale": %q, "direction": "ltr", "wallet": {"{count} days": {%s}}}`, tag, strings.Join(forms, ","))
		if _, err := Read(folder(tag+".json", content), tag+".json"); (err == nil) != passes {
			t.Errorf("%s gives %v", given, err)
		}
	}
}

func TestADraftHasTodaysPluralForms(t *testing.T) {
	if draft, err := Draft(folder("another", ""), "mt.json"); err != nil || !strings.Contains(string(draft), `"two": ""`) {
		t.Errorf(`Maltese has no "two" (%v)`, err)
	}
}
