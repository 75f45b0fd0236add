package tables

import (
	"errors"
	"strings"

	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/internal/sheet/collection"
)

// ReadCollection fills in the source's content from a file.
func (tb *Tables) ReadCollection(path string, source collection.Source) (_ *collection.File, err error) {
	if source.Content, err = ReadFile(path); err != nil {
		return nil, err
	}
	file, err := collection.Read(source, tb.Charter, tb.keys.ParseAddress)
	if err != nil {
		f := failure.Usagef("%s, %s Nothing was collected.", path, failure.Sentence(strings.ReplaceAll(err.Error(), "\n", "\n  ")))
		if _, is := errors.AsType[sheet.UnnamedAmounts](err); is {
			f.Hinting("name the column of the sums to collect, in %s, with --amount-column HEADING", tb.Charter.Currency.Code)
		}
		return nil, f
	}
	tb.tellTitles(path, file.Titles)
	return file, nil
}
