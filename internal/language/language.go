// Package language holds the catalogues by which the wallet, the till and the USSD gateway are translated.
//
// A catalogue is a JSON file that is named for its language, such as ar.json. A text's key is its English, with
// placeholders in braces. What a catalogue lacks is shown in English, so one that was made for another release still works.
package language

import (
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A Catalogue is one language.
type Catalogue struct {
	Tag       string `json:"-"`         // from the file's name
	Name      string `json:"name"`      // in the language itself
	Locale    string `json:"locale"`    // by which a browser writes numbers and dates
	Direction string `json:"direction"` // ltr or rtl
	ByModel   bool   `json:"by_model"`  // which the pages and the gateway then say
	Sections
}

// Sections are texts by who reads them.
type Sections struct {
	Wallet Texts `json:"wallet"` // with the till
	USSD   Texts `json:"ussd"`
	Node   Texts `json:"node"` // what a node tells a member
}

// Texts are translations by their English. An empty one is not made yet.
type Texts map[string]Translation

// A Translation is one text, or if it depends on a number, one for each of the language's plural forms.
type Translation struct {
	Text  string
	Forms map[string]string
}

func (t Translation) isMade() bool { return t.Text != "" || t.Forms["other"] != "" }

type section struct {
	name  string
	texts *Texts
}

func (s *Sections) each() []section {
	return []section{{"wallet", &s.Wallet}, {"ussd", &s.USSD}, {"node", &s.Node}}
}

// English has no texts, since they are the keys.
var English = &Catalogue{Tag: "en", Name: "English", Locale: "en-GB", Direction: "ltr"}

//go:embed catalogues
var embedded embed.FS

// BuiltIn returns English, and then the catalogues that come with the program.
var BuiltIn = sync.OnceValue(func() []*Catalogue {
	folder, _ := fs.Sub(embedded, "catalogues")
	all, err := readAll([]*Catalogue{English}, folder)
	if err != nil {
		panic(err) // A test reads them.
	}
	return all
})

// Load adds the catalogues in a directory, if it exists, to those built in, and in place of any with the same tag.
// A bad file is left out and named in the error, so the result is of use either way.
func Load(dir string) ([]*Catalogue, error) {
	all, err := readAll(slices.Clone(BuiltIn()), os.DirFS(dir))
	if err != nil {
		err = fmt.Errorf("in %s: %w", dir, err)
	}
	return all, err
}

func readAll(all []*Catalogue, folder fs.FS) ([]*Catalogue, error) {
	entries, faults := fs.ReadDir(folder, ".")
	if errors.Is(faults, fs.ErrNotExist) {
		return all, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		c, err := Read(folder, entry.Name())
		if err != nil {
			faults = errors.Join(faults, err)
		} else if i := slices.IndexFunc(all, func(other *Catalogue) bool { return other.Tag == c.Tag }); i >= 0 {
			all[i] = c
		} else {
			all = append(all, c)
		}
	}
	return all, faults
}

// Find returns the catalogue with a tag, or nil.
func Find(all []*Catalogue, tag string) *Catalogue {
	for _, c := range all {
		if strings.EqualFold(c.Tag, tag) {
			return c
		}
	}
	return nil
}

var tagForm = regexp.MustCompile(`^[a-z]{2,3}(-[a-z0-9]{2,8})*$`)

func tagOf(file string) (string, error) {
	tag, isJSON := strings.CutSuffix(strings.ToLower(path.Base(file)), ".json")
	if !isJSON || !tagForm.MatchString(tag) || tag == English.Tag {
		return "", fmt.Errorf("%s: a catalogue is named for a language other than English, such as sw.json or pt-br.json", file)
	}
	return tag, nil
}

var placeholder = regexp.MustCompile(`\{\w+\}`)

// ForPhone translates one of the gateway's texts. The values fill the placeholders in the order that the English has them.
func (c *Catalogue) ForPhone(english string, values ...string) string {
	translation, names := c.USSD[english].Text, placeholder.FindAllString(english, -1)
	// Plain phones are older than Unicode's isolates. A right-to-left mark keeps a value from running into the next.
	mark := ""
	if translation != "" && c.Direction == "rtl" {
		mark = "\u200f"
	}
	return placeholder.ReplaceAllStringFunc(cmp.Or(translation, english), func(name string) string {
		return strings.TrimSuffix(values[slices.Index(names, name)], mark) + mark
	})
}

// ForPages returns what lib/words.js fetches.
func (c *Catalogue) ForPages() []byte {
	made := func(texts Texts) Texts {
		some := maps.Clone(texts)
		maps.DeleteFunc(some, func(_ string, t Translation) bool { return !t.isMade() })
		return some
	}
	return marshal(map[string]any{
		"tag": c.Tag, "locale": c.Locale, "direction": c.Direction, "by_model": c.ByModel,
		"wallet": made(c.Wallet), "node": made(c.Node),
	})
}
