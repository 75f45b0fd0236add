package audit

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"reflect"
	"sync"

	"kestrelsound.coop/islandline/internal/version"
	"kestrelsound.coop/islandline/internal/wire"
)

// A checkpoint is the file that a deep audit which found nothing wrong leaves for the next:
//
//	extracts   what later history may ask about earlier. Each audit adds to those of the last
//	sales      which payment the books had filed for each
//	state      all that the audit had in memory, which also says where the parts above lie
//	           8 bytes, big-endian: where that state begins
//	layout     SHA-256 of the release's number and the state's types
//	checksum   SHA-256 of all before it
//
// The checksum is against damage. [Checkpoints] guard the file against forgery.
const checkpointTrailer = 8 + 2*sha256.Size

// stateLayout names the release too, since another may have other rules.
var stateLayout = sync.OnceValue(func() []byte {
	layout := sha256.New()
	fmt.Fprintln(layout, version.Release)
	newStateCodec().describe(layout, reflect.TypeFor[deep]())
	return layout.Sum(nil)
})

// A span is a part of a checkpoint.
type span struct{ at, length int64 }

// A checkpointWriter keeps its first error for the end, since the audit must go on without it.
type checkpointWriter struct {
	to       *bufio.Writer
	checksum hash.Hash
	written  int64
}

func newCheckpointWriter(to io.Writer) *checkpointWriter {
	return &checkpointWriter{to: bufio.NewWriterSize(to, blockBytes), checksum: sha256.New()}
}

func (w *checkpointWriter) Write(data []byte) (int, error) {
	w.add(data)
	return len(data), nil
}

func (w *checkpointWriter) add(data []byte) span {
	added := span{w.written, int64(len(data))}
	_, _ = w.to.Write(data) // Flush reports it.
	w.checksum.Write(data)
	w.written += added.length
	return added
}

func (w *checkpointWriter) finish(d *deep) error {
	layout := stateLayout()
	state := w.add(newStateCodec().append(nil, reflect.ValueOf(d).Elem()))
	w.add(binary.BigEndian.AppendUint64(nil, uint64(state.at)))
	w.add(layout)
	w.add(w.checksum.Sum(nil))
	return w.to.Flush()
}

// A checkpointReader keeps its first error for the end too, since the rules have no place for one.
type checkpointReader struct {
	file *io.SectionReader
	err  error
}

// read returns nil if it fails.
func (r *checkpointReader) read(part span) []byte {
	data := make([]byte, part.length)
	if read, err := r.file.ReadAt(data, part.at); read < len(data) {
		r.err = unreadable(err)
		return nil
	}
	return data
}

// copyTo copies the file's first so many bytes.
func (r *checkpointReader) copyTo(to io.Writer, length int64) {
	if _, err := io.CopyN(to, io.NewSectionReader(r.file, 0, length), length); err != nil {
		r.err = unreadable(err)
	}
}

// readState checks the whole file, and gives a new audit the state of the one that wrote it.
func (r *checkpointReader) readState(d *deep) error {
	end := r.file.Size() - checkpointTrailer
	if end < 0 {
		return errDamaged
	}
	checksum := sha256.New()
	r.copyTo(checksum, r.file.Size()-sha256.Size)
	trailer := wire.NewReader(r.read(span{end, checkpointTrailer}))
	at, layout := trailer.Uint64(), trailer.Take(sha256.Size)
	switch {
	case r.err != nil:
		return r.err
	case !bytes.Equal(trailer.Rest(), checksum.Sum(nil)) || at > uint64(end):
		return errDamaged
	case !bytes.Equal(layout, stateLayout()):
		return errOtherVersion
	}
	state := wire.NewReader(r.read(span{int64(at), end - int64(at)}))
	newStateCodec().read(state, reflect.ValueOf(d).Elem())
	if state.Close() != nil {
		return errDamaged
	}
	return nil
}

func unreadable(err error) error { return Unusable("it cannot be read: " + err.Error()) }
