package backup

import (
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"

	"kestrelsound.coop/islandline/charter"
)

// A keptFile is one that a restore would need, as it was when the follower wrote it or last found it sound.
type keptFile struct {
	path  string
	stamp stamp
	// sum is the CRC-32C of its first bytes. Only a segment with a torn end has more.
	sum   uint32
	bytes int64
}

// A stamp changes when a file is written, cut or replaced. It covers all of the file's pieces.
type stamp struct{ bytes, modified int64 }

func (d Dir) stampOf(path string) (total stamp, err error) {
	later, err := d.laterPieces(path)
	if err != nil {
		return total, err
	}
	for number := range later + 1 {
		piece, err := d.FS.Stat(piecePath(path, number))
		if err != nil {
			return total, err
		}
		total = stamp{total.bytes + piece.Size(), max(total.modified, piece.ModTime().UnixNano())}
	}
	return total, nil
}

func (d Dir) keep(path string, sum uint32) (keptFile, error) {
	found, err := d.stampOf(path)
	return keptFile{path, found, sum, found.bytes}, err
}

var errChanged = errors.New("its content has changed")

// A fileFault says that a keptFile may no longer be sound.
type fileFault struct {
	path  string
	cause error
}

func (f fileFault) Error() string {
	return fmt.Sprintf("%s is no longer as it was left: %v", f.path, f.cause)
}

const (
	// stampsPerPoll take about a millisecond. A copy with more files than that is looked over in several polls.
	stampsPerPoll = 256
	// readPerPoll comes to 3 MiB a second in a busy region, and at least 128 KiB in an idle one.
	readPerPoll = 64 << 10
	// readingInterval, in milliseconds, keeps a small copy from being read at every poll.
	readingInterval = 5000
)

// A watch goes round some files, a little at each poll. Their stamps show at once
// what a program has done to them, and reading them shows what the drive has.
type watch struct {
	files   []*keptFile
	stamped int

	unread []*keptFile // of this round
	began  charter.Time
	reader *pieceReader // of the first of those, once it is begun
	sum    hash.Hash32
	read   int64
}

func (w *watch) checkStamps(d Dir) error {
	for range min(len(w.files), stampsPerPoll) {
		w.stamped = (w.stamped + 1) % len(w.files)
		file := w.files[w.stamped]
		if found, err := d.stampOf(file.path); err != nil {
			return fileFault{file.path, err}
		} else if found != file.stamp || found.bytes < file.bytes {
			return fileFault{file.path, errChanged}
		}
	}
	return nil
}

func (w *watch) readOn(d Dir, now charter.Time) error {
	if len(w.unread) == 0 && (now < w.began || now >= w.began+readingInterval) {
		w.unread, w.began = w.files, now
	}
	for left := int64(readPerPoll); left > 0 && len(w.unread) > 0; {
		file := w.unread[0]
		if w.reader == nil {
			w.reader, w.sum, w.read = &pieceReader{dir: d, path: file.path, uncached: true}, crc32.New(castagnoli), 0
		}
		n, err := io.CopyN(w.sum, w.reader, min(readPerPoll, file.bytes-w.read))
		if err != nil {
			return fileFault{file.path, err}
		}
		if w.read, left = w.read+n, left-n; w.read < file.bytes {
			continue
		}
		if w.sum.Sum32() != file.sum {
			return fileFault{file.path, errChanged}
		}
		w.reader.Close()
		w.reader, w.unread = nil, w.unread[1:]
	}
	return nil
}

// clear leaves it watching nothing.
func (w *watch) clear() {
	if w.reader != nil {
		w.reader.Close()
	}
	*w = watch{}
}
