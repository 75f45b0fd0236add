// Package cells is a file of small numbered records that can all be made again. Any one is a single
// read away. Each is written in place, with no log, and is believed only if its checksum holds:
//
//	cell = checksum:u32 length:u16 record padding        three to a page of 4 KiB
//
// So a torn write, rot, or a file that is short or missing costs only those cells.
package cells

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/sys/pagecache"
)

const (
	pageBytes, perPage = 4096, 3
	cellBytes          = pageBytes / perPage
	headBytes          = 4 + 2
	// RecordBytes is the most that a cell holds.
	RecordBytes = cellBytes - headBytes
	// PerRun cells are read and written together.
	PerRun   = 8 * perPage
	runBytes = PerRun / perPage * pageBytes
	// syncRuns make 1 MiB. More that was unwritten would come before a sync of the log.
	syncRuns = 32
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A File is safe for concurrent use, and a read never waits for an edit.
type File struct {
	fs       vfs.FS
	path     string
	held     atomic.Pointer[vfs.File] // nil until there is a file
	editing  sync.Mutex
	unsynced int // runs
}

// Open makes no file: the first write does.
func Open(in vfs.FS, path string) *File {
	f := &File{fs: in, path: path}
	if _, err := in.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		_ = f.open() // It is as good as empty, then.
	}
	return f
}

func (f *File) open() error {
	file, err := f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		f.held.Store(&file)
	}
	return err
}

// Close must be the last call.
func (f *File) Close() {
	if file := f.held.Swap(nil); file != nil {
		(*file).Close() // Nothing in it has to last.
	}
}

// Bytes returns the file's length.
func (f *File) Bytes() uint64 {
	if file := f.held.Load(); file != nil {
		if info, err := (*file).Stat(); err == nil {
			return uint64(info.Size())
		}
	}
	return 0
}

func offsetOf(number int) int64 {
	return int64(number/perPage)*pageBytes + int64(number%perPage)*cellBytes
}

// Get returns a cell's record, or nil. Its only errors are aside's.
func (f *File) Get(number int, aside pagecache.Aside) ([]byte, error) {
	file := f.held.Load()
	if file == nil {
		return nil, nil
	}
	if err := aside.Fetch(*file, offsetOf(number)); err != nil {
		return nil, err
	}
	cell := make([]byte, cellBytes)
	_, _ = (*file).ReadAt(cell, offsetOf(number)) // The checksum says what came of it.
	return recordIn(cell), nil
}

func recordIn(cell []byte) []byte {
	end := headBytes + int(binary.BigEndian.Uint16(cell[4:]))
	if end == headBytes || end > cellBytes || binary.BigEndian.Uint32(cell) != crc32.Checksum(cell[4:end], castagnoli) {
		return nil
	}
	return cell[headBytes:end]
}

// Edit gives change the record of each cell in the nth run, or nil. It returns another record, or nil to leave that one.
func (f *File) Edit(n int, aside pagecache.Aside, change func(number int, record []byte) []byte) error {
	f.editing.Lock()
	defer f.editing.Unlock()
	if f.held.Load() == nil {
		if err := f.open(); err != nil {
			return err
		}
	}
	file, run, at := *f.held.Load(), make([]byte, runBytes), int64(n)*runBytes
	if err := aside.Fetch(file, at); err != nil {
		return err
	}
	if _, err := file.ReadAt(run, at); err != nil && err != io.EOF {
		clear(run) // To write over a bad sector mends it.
	}
	changed := false
	for i := range PerRun {
		cell := run[offsetOf(i):][:cellBytes]
		if record := change(n*PerRun+i, recordIn(cell)); record != nil {
			binary.BigEndian.PutUint16(cell[4:], uint16(len(record)))
			end := headBytes + copy(cell[headBytes:][:len(record):RecordBytes], record)
			binary.BigEndian.PutUint32(cell, crc32.Checksum(cell[4:end], castagnoli))
			changed = true
		}
	}
	if !changed {
		return nil
	}
	if _, err := file.WriteAt(run, at); err != nil {
		return err
	}
	if f.unsynced++; f.unsynced < syncRuns {
		return nil
	}
	f.unsynced = 0
	return file.SyncData()
}
