package home

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"

	"kestrelsound.coop/islandline/internal/durable"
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

// readJSON refuses unknown fields, so that a misspelt setting is not ignored.
func readJSON(path string, content any) error {
	text, err := durable.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
