package language

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/language"

	"kestrelsound.coop/islandline/internal/sheet"
)

// listed is every text of the program, with no translation. "go test -update" writes it from the sources.
//
//go:embed texts.json
var listed []byte

var allTexts = sync.OnceValue(func() (all *Sections) {
	if err := json.Unmarshal(listed, &all); err != nil {
		panic(err) // A test reads it.
	}
	return all
})

// Read returns a catalogue that is fit to be shown, or all that is wrong with it.
func Read(folder fs.FS, file string) (*Catalogue, error) {
	c, err := parse(folder, file)
	if err != nil {
		return nil, err
	}
	var faults []error
	for _, fault := range c.faults() {
		faults = append(faults, fmt.Errorf("%s: %s", file, fault))
	}
	return c, errors.Join(faults...)
}

func parse(folder fs.FS, file string) (*Catalogue, error) {
	tag, err := tagOf(file)
	if err != nil {
		return nil, err
	}
	text, err := fs.ReadFile(folder, file)
	if err != nil {
		return nil, err
	}
	if text, err = sheet.DecodeText(text); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	c := &Catalogue{}
	err = json.Unmarshal(text, c, json.RejectUnknownMembers(true))
	at := func(offset int64) string {
		return fmt.Sprintf("%s, line %d", file, 1+bytes.Count(text[:min(int(offset), len(text))], []byte("\n")))
	}
	if wrong, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return nil, fmt.Errorf("%s: it is not valid JSON: %w", at(wrong.ByteOffset), wrong.Err)
	} else if wrong, ok := errors.AsType[*json.SemanticError](err); ok {
		return nil, fmt.Errorf("%s: %q is no part of a catalogue, or has the wrong kind of value", at(wrong.ByteOffset), wrong.JSONPointer.LastToken())
	}
	c.Tag = tag
	return c, err
}

// Draft returns a file for a translator: all that the named one has, and an empty place for each text that it lacks.
// If there is no such file, it begins from the built-in catalogue of that name, or from nothing.
func Draft(folder fs.FS, file string) ([]byte, error) {
	c, err := parse(folder, file)
	if errors.Is(err, fs.ErrNotExist) {
		tag, _ := tagOf(file)
		c = &Catalogue{Locale: tag, Direction: "ltr"}
		if script, _ := language.Make(tag).Script(); strings.Contains("Adlm Arab Hebr Nkoo Rohg Syrc Thaa", script.String()) {
			c.Direction = "rtl"
		}
		if known := Find(BuiltIn(), tag); known != nil {
			*c = *known
		}
	} else if err != nil {
		return nil, err
	}
	forms := map[string]string{}
	for form := range pluralForms(c.Locale) {
		forms[form] = ""
	}
	for i, section := range c.each() {
		texts := maps.Clone(*allTexts().each()[i].texts)
		for english, blank := range texts {
			if blank.Forms != nil {
				texts[english] = Translation{Forms: forms}
			}
		}
		maps.Copy(texts, *section.texts)
		*section.texts = texts
	}
	return marshal(c, jsontext.WithIndent("  ")), nil
}

func marshal(value any, options ...json.Options) []byte {
	text, err := json.Marshal(value, append(options, json.Deterministic(true))...)
	if err != nil {
		panic(err) // It holds only strings that were read as JSON.
	}
	return append(text, '\n')
}

// MarshalJSON writes a string, or an object of forms.
func (t Translation) MarshalJSON() ([]byte, error) {
	if t.Forms != nil {
		return json.Marshal(t.Forms, json.Deterministic(true))
	}
	return json.Marshal(t.Text)
}

// UnmarshalJSON reads either.
func (t *Translation) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, &t.Text) != nil && json.Unmarshal(text, &t.Forms) != nil {
		return errors.New("it is neither a text nor plural forms")
	}
	return nil
}
