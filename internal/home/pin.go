package home

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// ErrOtherCharter means that a charter does not begin with the pinned one.
var ErrOtherCharter = errors.New("this is not the founding charter that was pinned")

// Pin makes a file hold the fingerprint of a founding charter, unless it holds
// another's. A charter vouches only for itself, so this is what keeps a
// counterfeit from taking its place.
func Pin(path string, fingerprint charter.Hash) error {
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 {
		return durable.WriteFile(path, fmt.Appendln(nil, fingerprint), public)
	} else if err != nil {
		return err
	}
	var pinned charter.Hash
	if err := pinned.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if pinned != fingerprint {
		return fmt.Errorf("%w: its fingerprint is %s, and %s holds %s", ErrOtherCharter, fingerprint, path, pinned)
	}
	return nil
}
