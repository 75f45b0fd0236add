package web_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/language"
)

var arabic = language.Find(language.BuiltIn(), "ar")

// pseudoLanguage has every text, with no Latin letter but in placeholders. It is served in Arabic's place.
func pseudoLanguage(t *testing.T) *language.Catalogue {
	c := &language.Catalogue{Tag: "ar"}
	check(t, json.Unmarshal(must(language.Draft(fstest.MapFS{}, "de.json"))(t), c))
	latin := regexp.MustCompile(`\{\w+\}|[A-Za-z]`)
	for _, texts := range []language.Texts{c.Wallet, c.Node} {
		for english, blank := range texts {
			text := latin.ReplaceAllStringFunc(english, func(piece string) string {
				if len(piece) > 1 {
					return piece
				}
				return string('А' + rune(piece[0]-'A'))
			})
			if texts[english] = (language.Translation{Text: text}); blank.Forms != nil {
				texts[english] = language.Translation{Forms: map[string]string{"other": text}}
			}
		}
	}
	c.Locale = "ru"
	return c
}

// A reader uses a tab in another language. Tests name its texts by their English.
type reader struct {
	tab
	*language.Catalogue
}

// reads sets the language of a tab's browser.
func (b tab) reads(c *language.Catalogue) reader {
	b.beforeEachPage(`Object.defineProperty(navigator, "languages", { value: ["xx", "ar-EG", "en"] })`)
	if c != arabic {
		b.beforeEachPage(fmt.Sprintf(`{ const real = fetch;
			window.fetch = async (url, options) => url === "/languages/ar.json" ? Response.json(%s) : real(url, options) }`, c.ForPages()))
	}
	return reader{b, c}
}

// says returns a text as far as its first placeholder.
func (r reader) says(english string) string {
	r.Helper()
	text, _, _ := strings.Cut(cmp.Or(r.Wallet[english].Text, r.Node[english].Text), "{")
	if text == "" {
		r.Fatalf("no translation of %q begins with a word", english)
	} else if r.Direction == "rtl" {
		return "\u200f" + text
	}
	return text
}

func (r reader) press(english string)       { r.Helper(); r.tab.press(r.says(english)) }
func (r reader) fill(english, value string) { r.Helper(); r.tab.fill(r.says(english), value) }

// shows waits for words of the language itself, whatever invisible marks are among them.
func (r reader) shows(phrases ...string) {
	r.Helper()
	r.await(`return %s.every((phrase) => `+pageText+`.replace(/\p{Bidi_Control}/gu, "").includes(phrase))`, phrases)
}

// see waits for a text, and then checks the whole screen.
func (r reader) see(english string) {
	r.Helper()
	r.tab.see(r.says(english))
	if found := r.await(untranslated); found != "[]" {
		r.Errorf("the screen with %q has the English %s:\n%s", english, found, r.text())
	}
	if found := r.await(reordered); found != "[]" {
		r.Errorf("the screen with %q jumbles %s", english, found)
	}
	r.look(r.Locale[:2] + "-" + regexp.MustCompile(`\W+`).ReplaceAllString(fmt.Sprintf("%.24s", english), "-"))
}

// untranslated lists the Latin words that are seen or spoken, and are no name, address or code.
const untranslated = `const { charter } = await (await import("/lib/network.js")).Network.load();
	const spoken = [...document.querySelectorAll("[aria-label], [placeholder]")].map((e) => e.ariaLabel ?? e.placeholder);
	const text = [document.title, document.body.innerText, ...spoken].join(" ").replace(charter.name, "")
		.replace(/\S+-\d+-\w{4}\S*|\S+\/wallet|\b[0-9a-f]{4,}\b/g, "");
	const names = ["islandline", "english", "ksd", "csv", ...charter.regions.map(({ name }) => name)];
	return JSON.stringify((text.match(/[a-z]\w*/gi) ?? []).filter((word) => !names.includes(word.toLowerCase())))`

// reordered lists the addresses, codes and sums whose characters are not side by side, from left to right.
const reordered = `const jumbled = [], texts = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
	for (let text; (text = texts.nextNode()); ) {
		for (const { 0: whole, index } of text.data.matchAll(/\w+-\d+-[\w-]+|#[0-9a-f]{8}|([0-9a-f]{4} ){3}\w+|[+−]?[٠-٩٬]+٫[٠-٩]+/g)) {
			const boxes = [...whole].map((_, i) => {
				const range = new Range();
				range.setStart(text, index + i);
				range.setEnd(text, index + i + 1);
				return [...range.getClientRects()].find(({ width }) => width);
			});
			if (boxes.some((box, i) => i && box && box.top === boxes[i - 1]?.top && Math.abs(box.left - boxes[i - 1].right) > 1)) jumbled.push(whole);
		}
	}
	return JSON.stringify(jumbled)`

// A memo that ends in digits, and tries to turn round what follows it.
const trickyMemo = "سالم 99\u2069\u202e"

// Each story runs in both. The pseudo-language is made from the list of texts, so it finds a text that is not on it.
func inBothLanguages(t *testing.T, story func(*testing.T, *world, *language.Catalogue)) {
	t.Parallel()
	t.Run("arabic", func(t *testing.T) { story(t, calm(t), arabic) })
	t.Run("pseudo", func(t *testing.T) { story(t, calm(t), pseudoLanguage(t)) })
}

func TestAMemberEnrolsAndLooksAroundInHerLanguage(t *testing.T) {
	inBothLanguages(t, func(t *testing.T, w *world, c *language.Catalogue) {
		phone, origin := newDevice(t).reads(c), w.front(w.skerry)
		visit := func(screens map[string]string) {
			for path, text := range screens {
				phone.open(origin + path)
				phone.see(text)
			}
		}
		visit(map[string]string{
			"/": "Welcome to {island}", "/wallet": "I have an invitation", "/wallet#recover": "Recover your account",
			"/wallet#claim": "As your letter gives it.", "/wallet#pay": "Where is your wallet?", "/till#join": "Type the whole address, such as {address}.",
		})
		phone.open(origin + w.invite(t, w.skerry, "ليلى"))
		phone.see("It works once.")
		phone.fill("Choose a PIN", "١٢٣٤")
		phone.press("Open my account")
		phone.see("A thief would try that PIN first. Choose another.")
		phone.fill("Choose a PIN", "٢٥٨٠") // The second is typed in Latin digits.
		phone.press("Open my account")
		phone.see("History")
		visit(map[string]string{
			"/wallet#receive": "Copy the address", "/wallet#safety": "Left for now", "/wallet#limit": "Set the limit", "/wallet#pin": "Present PIN",
			"/wallet#devices": "Or paste its key", "/wallet#add-device?key=" + strings.Repeat("12ab3456", 8): "It may",
			"/wallet#contact": "New contact", "/wallet#load-purse": "Load the purse", "/wallet#mandates": "Give a mandate",
		})
	})
}

func TestASaleIsRungUpPaidAndRefundedInTheirLanguage(t *testing.T) {
	inBothLanguages(t, func(t *testing.T, w *world, c *language.Catalogue) {
		buyer, stall := w.enrol(t, w.skerry, "ليلى"), w.enrol(t, w.skerry, "سالم 99")
		phone, till := buyer.reads(c), stall.reads(c)
		price, balance := "١٢٫٤٠ KSD", "٨٧٫٦٠ KSD"
		if c != arabic {
			price, balance = "12,40 KSD", "87,60 KSD"
		}
		till.open(stall.origin + "/till")
		till.press("Take payments into {address}")
		till.see("No payments yet today.")
		till.fill("Amount in {currency}", "1٠4")
		till.press("Show the code")
		till.await(`return document.querySelector(".complaint:not(:empty)")`)
		till.see("New sale")
		till.fill("Amount in {currency}", "١٢٫٤")
		till.fill("For (optional)", trickyMemo)
		till.press("Show the code")
		till.see("Waiting for payment")

		phone.open(till.scan())
		phone.fill("PIN", "١١٢٢")
		phone.press("Pay {amount}")
		phone.await(`return document.querySelector(".complaint:not(:empty)")`)
		phone.see("Check and pay")
		phone.shows(price, "سالم 99", stall.address)
		phone.fill("PIN", "٢٥٨٠") // It was chosen in Latin digits.
		phone.press("Pay {amount}")
		phone.await(`return document.querySelector(".verdict.good")`)
		phone.see("Paid")
		till.see("Next sale")
		till.shows(price)
		buyer.has(87_60)
		phone.press("Close")
		phone.shows(balance)
		phone.see("History")
		phone.press("Paid")
		phone.see("Balance after")
		phone.open(buyer.origin + "/wallet#search?q=١٢٫٤")
		phone.see("Paid")
		phone.lacks(phone.says("Received"))

		till.await(`URL.createObjectURL = (file) => { window.saved = file; return "#" }; HTMLAnchorElement.prototype.click = () => {}; return true`)
		till.press("Download today as CSV")
		if file := till.await(`return saved.text()`); !regexp.MustCompile(`\n\d+,[\d-]{10} [\d:]{8},received,12\.40,112\.40,` + buyer.address + `,.*,sale,12\.40`).MatchString(file) {
			t.Errorf("the day's file is %q", file)
		}
		till.press("Refund")
		till.see("Was paid")
		till.press("Give the refund")
		till.see("Refunded")
		buyer.has(100_00)
		till.open(stall.origin + "/till#close")
		till.see("Close it now")

		pay := func(to, amount string) {
			phone.open(buyer.origin + "/wallet#new-payment")
			phone.fill("To", to)
			phone.fill("Amount in {currency}", amount)
			phone.press("Review")
		}
		pay(strings.Replace(stall.address, "-", "-١", 1), "٥")
		phone.await(`return document.querySelector(".complaint").innerText.includes('"')`)
		phone.see("Review")
		pay(stall.address, "٥٠٠")
		phone.press("Pay {amount}")
		phone.see("Refused")
		pay(w.Charter.FormatAddress(charter.Address{Region: w.Regions[2].ID, Account: 7}), "٥")
		phone.press("Pay {amount}")
		phone.see("On its way")
	})
}

func TestTheConsoleIsInEnglishWhateverTheBrowserAsks(t *testing.T) {
	w := calm(t)
	console := newDevice(t).reads(arabic).tab
	console.open(w.front(w.skerry) + "/console")
	console.signIn(w.KeyFile("skerry-treasurer"))
	console.press("Treasury")
	console.see("Amount in KSD")
	console.await(`return document.dir === "ltr" && document.querySelector("#language").hidden`)
}

func TestALanguageIsFetchedOnlyWhenChosenAndIsThenKept(t *testing.T) {
	w := calm(t)
	tap := w.tap(t, w.skerry.Nodes[0])
	ada := w.enrolBehind(t, tap, "Ada")
	ada.await(`return !(await caches.match("/languages/ar.json")) && !performance.getEntries().some(({ name }) => name.includes("/languages/"))`)
	choose := func(tag string) {
		ada.await(`const chooser = document.querySelector("#language:not([hidden])");
			chooser.value = %s;
			return chooser.dispatchEvent(new Event("change"))`, tag)
	}
	unplug := func() {
		tap.intercept(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	}
	unplug()
	choose("ar")
	ada.see("That language is not on this device yet")

	tap.intercept(func(w http.ResponseWriter, r *http.Request, node http.Handler) { node.ServeHTTP(w, r) })
	choose("ar")
	label := reader{ada.tab, arabic}.says("A model made this translation, so it may have mistakes.")
	ada.see(label)
	tap.upgrade()
	ada.open(ada.linkToPay(w.enrol(t, w.skerry, "Bram").address))
	ada.await(`return (await caches.keys()).join() === %s`, nextEdition)
	unplug()
	ada.open(ada.origin + "/wallet")
	ada.see("Islandline Two", label, "١٠٠٫٠٠")
	ada.await(`return document.dir === "rtl" && document.documentElement.lang === "ar"`)
	choose("en")
	ada.see("100.00 KSD")
	ada.lacks(label)
}

func TestANodeServesTheCooperativesOwnLanguageAndStartsBesideABadOne(t *testing.T) {
	w := rough(t)
	node := w.holm.Nodes[4]
	dir := filepath.Join(node.Home, "languages")
	t.Cleanup(func() {
		check(t, os.RemoveAll(dir))
		check(t, node.Kill())
	})
	check(t, os.CopyFS(dir, fstest.MapFS{
		"sw.json": {Data: []byte(`{"name": "Kiswahili", "locale": "sw", "direction": "ltr", "wallet": {"Welcome to {island}": "Karibu {island} & 1 < 2"}}`)},
		"fr.json": {Data: []byte(`{"name": "Français", "locale": "fr", "direction": "ltr", "wallet": {"Welcome to {island}": "Bienvenue"}}`)},
	}))
	check(t, node.Kill())
	check(t, w.Start(t.Context()))
	phone := newDevice(t)
	phone.beforeEachPage(`Object.defineProperty(navigator, "languages", { value: ["fr", "sw-TZ"] })`)
	phone.open(w.origin(w.holm, node))
	phone.see("Karibu Holm & 1 < 2", "Take payments at a stall")
	phone.lacks("A model made")
}
