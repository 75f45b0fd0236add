package record

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// A file is a Zstandard stream of gobs: this label, the number of pieces, and
// the pieces, which are records to be merged.
const label = "islandline drill record v2"

// Save writes the record to a file.
func (r *Record) Save(path string) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	compressed, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(compressed)
	return errors.Join(encoder.Encode(label), r.Encode(encoder), compressed.Close())
}

// Encode writes the record to a stream, for Decode.
func (r *Record) Encode(encoder *gob.Encoder) error {
	pieces := r.pieces()
	err := encoder.Encode(len(pieces))
	for _, piece := range pieces {
		if err == nil {
			err = encoder.Encode(piece)
		}
	}
	return err
}

// pieces cuts the record up, because gob holds a whole value in memory twice.
func (r *Record) pieces() []*Record {
	rest := *r
	rest.Orders, rest.Pages, rest.Backlogs = nil, nil, nil
	rest.Feeds = nil
	pieces := []*Record{&rest}
	for feeds := range slices.Chunk(r.Feeds, 1<<8) {
		pieces = append(pieces, &Record{Feeds: feeds})
	}
	for orders := range slices.Chunk(r.Orders, blockEntries) {
		pieces = append(pieces, &Record{Orders: orders})
	}
	for pages := range slices.Chunk(r.Pages, 1<<10) {
		pieces = append(pieces, &Record{Pages: pages})
	}
	for backlog := range slices.Chunk(r.Backlogs, 1) {
		pieces = append(pieces, &Record{Backlogs: backlog})
	}
	return pieces
}

// Load reads the saved shares of one run, and merges them.
func Load(paths ...string) (*Record, error) {
	merged := new(Record)
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(merged.mergeFrom(file), file.Close()); err != nil {
			return nil, fmt.Errorf("%s is not a whole drill record: %w", path, err)
		}
	}
	return merged, nil
}

func (r *Record) mergeFrom(file io.Reader) error {
	compressed, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer compressed.Close()
	decoder := gob.NewDecoder(compressed)
	var found string
	if err := decoder.Decode(&found); err != nil {
		return err
	}
	if found != label {
		return fmt.Errorf("it is labelled %q", found)
	}
	return r.Decode(decoder)
}

// Decode merges in the next record of a stream.
func (r *Record) Decode(decoder *gob.Decoder) error {
	var pieces int
	if err := decoder.Decode(&pieces); err != nil {
		return err
	}
	for range pieces {
		var piece Record
		if err := decoder.Decode(&piece); err != nil {
			return err
		}
		r.Merge(&piece)
	}
	return nil
}
