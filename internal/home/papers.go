package home

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// Papers are a verified charter with its amendments and swaps. Their file is the signed
// documents one after another, so anyone can check it from the founding on.
type Papers struct {
	Founding, Current *charter.Charter
	Amendments        [][]byte
	founding          []byte
}

// ReadPapers reads and verifies a charter file.
func ReadPapers(path string) (*Papers, error) {
	text, err := ReadDocument(path)
	if err != nil {
		return nil, err
	}
	papers, err := OpenPapers(text)
	if err != nil {
		return nil, fmt.Errorf("the charter in %s: %w", path, err)
	}
	return papers, nil
}

// OpenPapers verifies the content of a charter file.
func OpenPapers(text []byte) (*Papers, error) {
	documents := [][]byte{nil}
	for line := range bytes.Lines(text) {
		if charter.Changes(line) {
			documents = append(documents, nil)
		}
		last := &documents[len(documents)-1]
		*last = append(*last, line...)
	}
	founding, err := charter.Open(documents[0])
	if err != nil {
		return nil, err
	}
	papers := &Papers{Founding: founding, Current: founding, founding: documents[0]}
	if err := papers.Amend(documents[1:]...); err != nil {
		return papers, err
	}
	for _, document := range documents {
		if _, err := papers.Current.Swap(document); charter.IsSwap(document) && !errors.Is(err, charter.ErrAlreadySwapped) {
			return papers, fmt.Errorf("a swap: %w", err)
		}
	}
	return papers, nil
}

// Documents returns the amendments, and then the swaps.
func (p *Papers) Documents() [][]byte { return slices.Concat(p.Amendments, p.Current.SignedSwaps()) }

// Amend adds amendments and swaps, each given in order. It passes over those already held, and swaps that do not fit.
func (p *Papers) Amend(documents ...[]byte) error {
	for _, amendment := range slices.DeleteFunc(slices.Clone(documents), charter.IsSwap) {
		amended, err := p.Current.Amend(amendment)
		if errors.Is(err, charter.ErrAlreadyAmended) {
			continue
		} else if err != nil {
			return fmt.Errorf("amendment %d: %w", p.Current.Number+1, err)
		}
		p.Current, p.Amendments = amended, append(p.Amendments, amendment)
	}
	p.Current = p.Current.WithSwaps(documents)
	return nil
}

// Replace takes a whole run of amendments, from the first, in place of those held. It keeps the swaps that still fit.
func (p *Papers) Replace(amendments [][]byte) error {
	replaced := Papers{Founding: p.Founding, Current: p.Founding, founding: p.founding}
	if err := replaced.Amend(slices.Concat(amendments, p.Current.SignedSwaps())...); err != nil {
		return err
	}
	*p = replaced
	return nil
}

// extend adds the amendments that come after those held. The earlier ones stay, since
// branches that have met may still differ in whose keys once served. But where both have the
// same one it takes the other's signatures, so that founders who are given one file hold the same bytes.
func (p *Papers) extend(other *Papers) error {
	if err := p.Current.CheckSameBranch(other.Current); err != nil {
		return err
	}
	common := min(p.Current.Number, other.Current.Number)
	amendments := slices.Concat(p.Amendments, other.Amendments[common:])
	for i := range common {
		if p.Current.At(i+1).MadeBy().Hash() == other.Current.At(i+1).MadeBy().Hash() {
			amendments[i] = other.Amendments[i]
		}
	}
	return p.Replace(slices.Concat(amendments, other.Current.SignedSwaps()))
}

// SameFounding reports whether both began with the same charter.
func (p *Papers) SameFounding(other *Papers) bool {
	return p.Founding.Fingerprint() == other.Founding.Fingerprint()
}

// Write replaces a charter file.
func (p *Papers) Write(path string) error {
	return durable.WriteFile(path, slices.Concat(p.founding, slices.Concat(p.Documents()...)), public)
}
