package cli

import (
	"fmt"
	"io"
	"os"

	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
)

// readPapers verifies a charter file, or the charter in a founding file, which it then returns too. "-" is the standard input.
func readPapers(path string) (papers *home.Papers, file *founding.File, err error) {
	var text []byte
	if path != "-" {
		text, err = home.ReadDocument(path)
	} else if text, err = io.ReadAll(os.Stdin); err == nil {
		text, err = home.DecodeDocument(text)
	}
	if err != nil {
		return nil, nil, err
	}
	if founding.IsFile(text) {
		if file, err = founding.Parse(text); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		text = file.Document
	}
	if papers, err = home.OpenPapers(text); err != nil {
		return nil, nil, fmt.Errorf("the charter in %s: %w", path, err)
	}
	return papers, file, nil
}
