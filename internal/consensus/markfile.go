package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	markBytes = 7*8 + 1 + 4
	// On a second device, marks go round a ring of slots, each a page of flash, so that
	// no one page takes them all.
	slotBytes        = 4 << 10
	defaultMarkSlots = 2048
)

func (m *mark) numbers() [7]*uint64 {
	return [...]*uint64{&m.number, (*uint64)(&m.lineage), &m.Salt, &m.Sequence, &m.welcomed, &m.run, &m.cachedBy}
}

// A markFile holds one node's marks.
type markFile struct {
	file   vfs.File
	owner  string
	slots  uint64
	synced bool
	next   uint64 // the number of the next mark
}

// openMarkFile returns nil if the node keeps no mark.
func openMarkFile(config DiskConfig) (*markFile, mark, error) {
	f := &markFile{owner: config.Owner, slots: 1}
	dir := cmp.Or(config.MarkDir, config.RunDir)
	if dir == "" {
		return nil, mark{}, nil
	}
	if config.MarkDir != "" {
		f.synced = true
		f.slots = cmp.Or(config.MarkSlots, defaultMarkSlots)
	}
	return f.open(config.FS, dir, ".mark")
}

// openMarkCache uses another name, so that a node without its second device never finds it.
func openMarkCache(config DiskConfig) (*markFile, mark, error) {
	f := &markFile{owner: config.Owner, slots: 1}
	return f.open(config.FS, config.RunDir, ".cached-mark")
}

var errMarkDamaged = errors.New("the newest mark may be damaged")

// open returns the newest mark too. A file that may have lost it is begun afresh: marks
// can be too rare to mend a ring by going round it.
func (f *markFile) open(files vfs.FS, dir, suffix string) (*markFile, mark, error) {
	if err := raftlog.MakeDir(files, dir); err != nil {
		return nil, mark{}, err
	}
	path := files.PathJoin(dir, f.owner+suffix)
	var err error
	if f.file, err = files.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, mark{}, err
	}
	newest, err := f.read()
	if errors.Is(err, errMarkDamaged) {
		if err := errors.Join(f.close(), files.Remove(path)); err != nil {
			return nil, mark{}, err
		}
		f.next = 0
		return f.open(files, dir, suffix)
	}
	if err == nil {
		err = raftlog.SyncDir(files, dir)
	}
	if err != nil {
		return nil, mark{}, errors.Join(err, f.close())
	}
	return f, newest, nil
}

func (f *markFile) read() (newest mark, err error) {
	ring := make([]byte, f.slots*slotBytes)
	if _, err := f.file.ReadAt(ring, 0); err != nil && !errors.Is(err, io.EOF) {
		return mark{}, fmt.Errorf("reading the high-water mark: %w", err)
	}
	slot := func(number uint64) []byte { return ring[number%f.slots*slotBytes:][:markBytes] }
	for i := range f.slots {
		if m, sound := f.decode(slot(i)); sound && m.number >= f.next {
			newest = m
			f.next = m.number + 1
		}
	}
	// If the next slot is damaged, it may have held a newer one.
	if _, sound := f.decode(slot(f.next)); !sound && len(bytes.Trim(slot(f.next), "\x00")) > 0 {
		return mark{}, errMarkDamaged
	}
	return newest, nil
}

func (f *markFile) write(m mark) error {
	if f == nil {
		return nil
	}
	m.number = f.next
	f.next++
	_, err := f.file.WriteAt(f.encode(m), int64(m.number%f.slots*slotBytes))
	if err == nil && f.synced {
		err = f.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("writing the high-water mark: %w", err)
	}
	return nil
}

func (f *markFile) close() error {
	if f == nil {
		return nil
	}
	return f.file.Close()
}

func (f *markFile) encode(m mark) []byte {
	data := make([]byte, 0, markBytes)
	for _, number := range m.numbers() {
		data = binary.BigEndian.AppendUint64(data, *number)
	}
	data = wire.AppendBool(data, m.clean)
	return binary.BigEndian.AppendUint32(data, f.checksum(data))
}

func (f *markFile) decode(data []byte) (m mark, sound bool) {
	r := wire.NewReader(data)
	for _, number := range m.numbers() {
		*number = r.Uint64()
	}
	m.clean = r.Bool()
	return m, r.Uint32() == f.checksum(data[:markBytes-4]) && r.Close() == nil
}

// checksum covers the owner, so that another node's mark is as good as damaged.
func (f *markFile) checksum(body []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(f.owner)), crc32.IEEETable, body)
}
