package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	strict "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

const (
	public fs.FileMode = 0o644
	secret fs.FileMode = 0o600
)

func marshal(content any) []byte {
	text, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		panic(err) // Every type written here can be marshalled.
	}
	return append(text, '\n')
}

// readJSON refuses an unknown or repeated field, and text after the end, so that no setting is ignored.
func readJSON(path string, content any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	err = strict.Unmarshal(text, content, strict.RejectUnknownMembers(true), strict.MatchCaseInsensitiveNames(true), jsonv1.MatchCaseSensitiveDelimiter(true))
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		before := text[:min(int(syntax.ByteOffset), len(text))]
		return fmt.Errorf("%s, line %d: %w", path, 1+bytes.Count(before, []byte("\n")), err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
