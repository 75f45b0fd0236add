package language

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"golang.org/x/text/encoding/unicode"
)

func TestTheBuiltInCataloguesAreCompleteAndHaveNothingStale(t *testing.T) {
	for _, c := range BuiltIn()[1:] {
		for _, p := range c.Progress() {
			if p.Section != "node_console" && (p.Translated != p.Of || len(p.Unused) > 0) {
				t.Errorf("%s.json has %d of the %d texts of %q, and these are unused: %q\n\"islandline language draft\" adds the missing ones",
					c.Tag, p.Translated, p.Of, p.Section, p.Unused)
			}
		}
	}
	if arabic := Find(BuiltIn(), "ar"); !arabic.ByModel || arabic.Direction != "rtl" {
		t.Error("Arabic is a model's, and runs from right to left")
	}
}

func russian(texts string) string {
	return `{"name": "Русский", "locale": "ru", "direction": "ltr",` + "\n" + `"wallet": {` + texts + `}}`
}

func folder(name, content string) fstest.MapFS { return fstest.MapFS{name: {Data: []byte(content)}} }

func TestABadCatalogueIsRefusedWithItsCause(t *testing.T) {
	for content, cause := range map[string]string{
		russian(`"Pay {amount}": "Оплатить"`):                    `ru.json: wallet: "Pay {amount}": it lacks the placeholder {amount}`,
		russian(`"Pay {amount}": "{amount} {sum}"`):              "has the placeholder {sum}",
		russian(`"Pay {amount}": "{amount} {сумма}"`):            "a brace",
		russian(`"Pay": "<b>Оплатить</b>"`):                      `the markup "<b>"`,
		russian(`"Pay": "a&nbsp;b"`):                             "markup",
		russian(`"Pay {amount}": "\u202e{amount}"`):              `control character "\u202e"`,
		russian(`"Pay": " "`):                                    "blank",
		russian(`"Pay": 5`):                                      `line 2: "Pay"`,
		russian(`"Pay": "a", "Pay": "b"`):                        "line 2: it is not valid JSON: duplicate",
		russian(`"Pay": "a",`):                                   "line 2: it is not valid JSON",
		russian(`"Pay": {"other": "a"}`):                         "it is one text",
		russian(`"{count} days": "{count} дней"`):                "it needs the forms",
		russian(`"{count} days": {"other": "{count} дня"}`):      `the forms ["few" "many" "one" "other"]`,
		strings.Replace(russian(""), `"ru"`, `"ru_RU"`, 1):       `"locale" is "ru_RU"`,
		strings.Replace(russian(""), "ltr", "left", 1):           `"direction"`,
		strings.Replace(russian(""), "Русский", "<script>", 1):   `"name"`,
		strings.Replace(russian(""), `"wallet"`, `"wallets"`, 1): `"wallets" is no part`,
		"": "not valid JSON",
		// 21 takes the form of 1, so that must show its number.
		russian(`"{count} days": {"one": "день", "few": "{count}", "many": "{count}", "other": "{count}"}`): `in the form "one", it lacks the placeholder {count}`,
	} {
		if _, err := Read(folder("ru.json", content), "ru.json"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s\ngives %v, want %s", content, err, cause)
		}
	}
}

func TestACatalogueIsReadAsEditorsSaveIt(t *testing.T) {
	text := strings.ReplaceAll(russian(`"Pay": "Оплатить"`), "\n", "\r\n")
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for _, content := range []string{text, "\ufeff" + text, wide} {
		if c, err := Read(folder("RU.JSON", content), "RU.JSON"); err != nil || c.Tag != "ru" || c.Wallet["Pay"].Text != "Оплатить" {
			t.Errorf("%q gives %v, %v", content, c, err)
		}
	}
}

func TestADraftLosesNoTranslationAndShowsNoBlank(t *testing.T) {
	draft, err := Draft(folder("ru.json", russian(`"Pay": "Оплатить", "An older text": "Старый"`)), "ru.json")
	if err != nil {
		t.Fatal(err)
	}
	c, err := Read(folder("ru.json", string(draft)), "ru.json")
	if err != nil {
		t.Fatal(err)
	}
	if p := c.Progress()[0]; p.Translated != 1 || len(p.Unused) != 1 || len(c.Wallet) != p.Of+1 || len(c.Wallet["{count} days"].Forms) != 4 {
		t.Errorf("the draft has %d texts, and %+v", len(c.Wallet), p)
	}
	if got := c.ForPhone("Balance {amount}", "{amount} 5"); got != "Balance {amount} 5" || strings.Contains(string(c.ForPages()), `""`) {
		t.Errorf("a phone is told %q, and the pages %s", got, c.ForPages())
	}
}

func TestADraftRunsInItsScriptsDirection(t *testing.T) {
	for file, direction := range map[string]string{"fa.json": `"rtl"`, "dv.json": `"rtl"`, "sw.json": `"ltr"`} {
		if draft, err := Draft(fstest.MapFS{}, file); err != nil || !strings.Contains(string(draft), direction) {
			t.Errorf("%s is not %s: %v", file, direction, err)
		}
	}
}

func TestOneBadFileLeavesTheOtherLanguages(t *testing.T) {
	dir := t.TempDir()
	for name, content := range map[string]string{"ru.json": russian(""), "ar.json": "{", "swahili.json": russian("")} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	all, err := Load(dir)
	if err == nil || !strings.Contains(err.Error(), "ar.json") || !strings.Contains(err.Error(), "such as sw.json") {
		t.Errorf("the error is %v", err)
	}
	if Find(all, "ru") == nil || Find(all, "ar") != Find(BuiltIn(), "ar") || len(all) != len(BuiltIn())+1 {
		t.Errorf("the languages are %v", all)
	}
}
