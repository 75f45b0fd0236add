package certificate

import (
	"encoding/binary"
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// Why bytes were not accepted. None of them says anything about the exports
// within: a good copy may come later.
var (
	ErrMalformed     = wire.ErrMalformed
	ErrNewerFormat   = errors.New("certificate: written in a newer format; upgrade islandline")
	ErrOlderFormat   = errors.New("certificate: written in an older format, which this version does not read")
	ErrWrongNetwork  = errors.New("certificate: belongs to another network")
	ErrUnknownSigner = errors.New("certificate: the charter has no such region, generation or key epoch; an amendment may be missing")
	ErrNoQuorum      = errors.New("certificate: not signed by three nodes of its region")
	ErrVoidKeys      = errors.New("certificate: signed by keys that were retired before their region's streams were restarted")
	ErrBadProof      = errors.New("certificate: the records do not lead to the signed root")
)

// A Kind tells apart the two streams from one region to another.
type Kind uint8

// Control has a stream of its own so that a cancel can overtake its export.
const (
	Exports Kind = iota
	Controls
)

func (k Kind) String() string {
	if k == Exports {
		return "exports"
	}
	return "control"
}

// A Stream names an append-only log from one region to one other.
type Stream struct {
	Source      charter.RegionID `json:"source"`
	Destination charter.RegionID `json:"destination"`
	Kind        Kind             `json:"kind" doc:"0 for exports, 1 for control"`
}

func (s Stream) String() string {
	return fmt.Sprintf("%d/%d/%s", s.Source, s.Destination, s.Kind)
}

// A Head identifies the first Size records of a stream.
type Head struct {
	Size uint64
	Root Hash
}

// maxSize bounds a stream, so that no sum of two indexes can overflow.
const maxSize = 1 << 62

func (h Head) append(b []byte) []byte {
	return append(binary.AppendUvarint(b, h.Size), h.Root[:]...)
}

func readHead(r *wire.Reader) Head {
	return Head{readIndex(r), readHash(r)}
}

func readHash(r *wire.Reader) (hash Hash) {
	r.Fill(hash[:])
	return hash
}

// GenerationLevel gives each generation of a stream 2^36 indexes. After a fork
// the trustees begin a new one, so that no index of either history is used again.
// Closed generations stand in the tree as subtrees whose hashes are all zeros.
const GenerationLevel = 36

// Floor returns the first index of a generation. The generation of the streams
// between two regions is the sum of the two regions' own.
func Floor(generation uint32) uint64 { return uint64(generation) << GenerationLevel }

// GenerationOf returns the generation that an index lies in.
func GenerationOf(index uint64) uint32 { return uint32(index >> GenerationLevel) }

// Ceiling returns the highest number, be it an index or a size, of the generation
// that an index lies in. Whatever a record or a statement counts is kept at or below
// its own ceiling, so no number that a thief signs can outlast his generation.
func Ceiling(index uint64) uint64 { return index | (1<<GenerationLevel - 1) }
