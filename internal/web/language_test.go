package web_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
)

var (
	taggedText  = regexp.MustCompile("[^\\w/$`.]t`([^`]*)`")
	operand     = regexp.MustCompile(`\$\{[^}]*\}`)
	placeholder = regexp.MustCompile(`\{\d\}`)
	translation = regexp.MustCompile(`(?m)^  "(.+)": "(.+)",$`)
)

// textsInUse returns what the pages pass to t, as a language's module must spell it.
func textsInUse(t *testing.T) map[string]bool {
	texts := map[string]bool{}
	for _, path := range slices.Concat(must(filepath.Glob("pages/*.js"))(t), must(filepath.Glob("pages/*/*.js"))(t)) {
		if strings.Contains(path, "third_party") {
			continue
		}
		for _, tagged := range taggedText.FindAllStringSubmatch(string(must(os.ReadFile(path))(t)), -1) {
			n := -1
			number := func(string) string {
				n++
				return fmt.Sprintf("{%d}", n)
			}
			texts[strings.TrimSpace(operand.ReplaceAllStringFunc(tagged[1], number))] = true
		}
	}
	return texts
}

func translations(source string) map[string]string {
	all := map[string]string{}
	for _, pair := range translation.FindAllStringSubmatch(source, -1) {
		all[pair[1]] = pair[2]
	}
	return all
}

// notForMembers are the refusals that the wallet and the till can never be given.
var notForMembers = []ledger.Refusal{
	ledger.AlreadyIssued, ledger.NoSuchAccount, ledger.NoStanding, ledger.AlreadyInvited, ledger.NotFenced, ledger.UnknownInvitation,
	ledger.AlreadyEnrolled, ledger.AlreadyCorrected, ledger.CorrectionOutdated, ledger.Superseded,
}

func TestEveryLanguageHasEveryTextAndEveryRefusal(t *testing.T) {
	inUse := textsInUse(t)
	placeholders := func(text string) []string { return slices.Sorted(slices.Values(placeholder.FindAllString(text, -1))) }
	languages := must(filepath.Glob("pages/languages/*.js"))(t)
	if len(languages) == 0 {
		t.Fatal("there is no second language")
	}
	for _, path := range languages {
		first, second, _ := strings.Cut(string(must(os.ReadFile(path))(t)), "export const reasons")
		texts, reasons := translations(first), translations(second)
		for _, english := range slices.Sorted(maps.Keys(inUse)) {
			if texts[english] == "" || !slices.Equal(placeholders(english), placeholders(texts[english])) {
				t.Errorf("%s has %q for %q", path, texts[english], english)
			}
		}
		for english := range texts {
			if !inUse[english] {
				t.Errorf("%s translates %q, which no page says", path, english)
			}
		}
		for _, refusal := range ledger.Refusals() {
			if reasons[refusal.Code()] == "" && !slices.Contains(notForMembers, refusal) {
				t.Errorf("%s has no words for %s", path, refusal.Code())
			}
		}
	}
}

// What stays in Latin letters: addresses, keys and codes, and names.
var (
	notWords = regexp.MustCompile(`[a-z]+-\d+-[\w-]+|[\w.]+:\d+|\b[0-9a-f]{4,}\b|Islandline|Skerry|Holm|KSD|CSV|English`)
	words    = regexp.MustCompile(`[A-Za-z]{2,}`)
)

// seeInArabic is see, on a screen that must run from right to left and have no English left on it.
func (b tab) seeInArabic(phrases ...string) {
	b.Helper()
	b.see(phrases...)
	b.await(`return document.querySelector(".brand").getBoundingClientRect().left > document.querySelector("#place").getBoundingClientRect().left`)
	if english := words.FindAllString(notWords.ReplaceAllString(b.text(), ""), -1); english != nil {
		b.Errorf("the page says %q:\n%s", english, b.text())
	}
}

func TestASaleIsMadeInArabicWithArabicDigits(t *testing.T) {
	w := calm(t)
	layla, omar := w.enrol(t, w.skerry, "ليلى"), w.enrol(t, w.skerry, "عمر")
	for _, m := range []member{layla, omar} {
		m.press("Devices")
		m.fill("Language", "ar")
		m.seeInArabic("الأجهزة", "كامل الصلاحيات")
	}
	for screen, heading := range map[string]string{"receive": "انسخ العنوان", "lost-key": "إذا ضاع مفتاح", "family": "ليلى", "pin": "الرقم السري الجديد"} {
		layla.open(layla.origin + "/wallet#" + screen)
		layla.seeInArabic(heading)
	}
	layla.open(layla.origin + "/wallet#pin")
	layla.fill("الرقم السري الجديد", "٢٧١٨")
	layla.fill("أعد كتابته", "٢٧١٨")
	layla.press("عيّن الرقم السري")
	layla.seeInArabic("عُيّن الرقم السري")

	omar.open(omar.origin + "/till")
	omar.press("استلم المدفوعات")
	for _, sale := range []struct{ amount, verdict string }{{"۱۰۱", "الرصيد لا يكفي"}, {"١٢٫٤", "تم الدفع 12.40"}} {
		omar.open(omar.origin + "/till")
		omar.fill("المبلغ", sale.amount)
		omar.fill("مقابل", "سمك")
		omar.press("اعرض الرمز")
		omar.seeInArabic("في انتظار الدفع")
		layla.open(omar.scan())
		layla.seeInArabic("راجع وادفع", "عمر")
		layla.fill("الرقم السري", "2718")
		layla.press("ادفع")
		layla.seeInArabic(sale.verdict)
	}
	omar.seeInArabic("تم الدفع 12.40", "ليلى")
	layla.press("إغلاق")
	layla.seeInArabic("87.60", "السجل", "عمر")
	layla.has(87_60)
}
