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

// A witness detects a rollback. It is the stamp of the newest write to the log, kept
// off the log's disk. It is written after the log and before any promise that
// rests on the write, so a log that matches it has forgotten nothing, unless the
// node has since run without it. Only its peers can know that: see rejoin.go.
//
// No rarer write would do: see journal/mark-device.md.
type witness struct {
	number    uint64 // counts the witnesses written to one file
	clusterID ClusterID
	raftlog.Stamp
	rejoinIndex uint64 // as in the log's state
	run         uint64 // for the next boot to go on with, or 0 if it is to begin one
	clean       bool   // the node that wrote it had itself forgotten nothing
	// These stand in for the write itself, if that is corrupted.
	term, vote, incarnation uint64
	reach                   raftlog.Point
	// nextTorn is set on a witness that was read, if exactly one later witness is damaged.
	nextTorn bool
}

// proves reports whether a log with these two last writes has all that its node promised.
// A crash can come between a write and its witness, but then nothing was promised on the
// strength of that write. A damaged witness may have been whole once, so the log must
// have the write that it was for.
func (m witness) proves(newest, previous raftlog.Stamp) bool {
	return m.clean && (m.Stamp == newest && !m.nextTorn || m.Stamp == previous)
}

// maxCorruptWrites is more than two sectors hold.
const maxCorruptWrites = 256

// standsInFor reports whether the witness is of a write that the log had, and lost to corruption along with
// a bad record. It must be the newest witness: a later one may have held a later promise.
func (m witness) standsInFor(torn raftlog.Stamp) bool {
	among := m.Salt == torn.Salt && torn.Sequence <= m.Sequence && m.Sequence < torn.Sequence+maxCorruptWrites
	return m.clean && !m.nextTorn && among
}

const (
	witnessBytes = 11*8 + 1 + 4
	// On a second device, witnesses go round a ring of slots, each a page of flash, so that
	// no one page takes them all.
	slotBytes           = 4 << 10
	defaultWitnessSlots = 2048
)

func (m *witness) numbers() [11]*uint64 {
	return [...]*uint64{
		&m.number, (*uint64)(&m.clusterID), &m.Salt, &m.Sequence, &m.rejoinIndex, &m.run,
		&m.term, &m.vote, &m.incarnation, &m.reach.Index, &m.reach.Term,
	}
}

// A witnessFile holds one node's witnesses.
type witnessFile struct {
	file       vfs.File
	dir        string
	owner      string
	generation []byte
	machine    uint64
	slots      uint64
	synced     bool
	next       uint64 // the number of the next witness
}

// openWitnessFile returns nil if the node keeps no witness.
func openWitnessFile(config DiskConfig) (*witnessFile, witness, error) {
	f, err := witnessFileOf(config)
	if f == nil {
		return nil, witness{}, err
	}
	return f.open(config.FS)
}

// peekWitness returns the newest witness, or the zero one if none can be read. It writes nothing.
func peekWitness(config DiskConfig) witness {
	config.FS = config.files()
	f, _ := witnessFileOf(config)
	if f == nil {
		return witness{}
	}
	file, err := config.FS.Open(f.path(config.FS))
	if err != nil {
		return witness{}
	}
	defer file.Close()
	f.file = file
	newest, _ := f.read()
	return newest
}

// witnessFileOf returns a file that is not open yet, or nil if the node keeps no witness.
func witnessFileOf(config DiskConfig) (*witnessFile, error) {
	f := &witnessFile{dir: cmp.Or(config.WitnessDir, config.RunDir), owner: config.Owner, machine: machineNumber(config.FS), slots: 1}
	if f.dir == "" {
		return nil, nil
	}
	if config.WitnessDir != "" {
		f.synced = true
		f.slots = cmp.Or(config.WitnessSlots, defaultWitnessSlots)
	}
	if config.GenerationFile != "" {
		var err error
		if f.generation, err = readFile(config.FS, config.GenerationFile); err != nil {
			return nil, fmt.Errorf("reading the machine's generation id: %w", err)
		}
	}
	return f, nil
}

func (f *witnessFile) path(files vfs.FS) string { return files.PathJoin(f.dir, f.owner+".mark") }

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

var errWitnessDamaged = errors.New("the newest mark may be damaged")

// open returns the newest witness too. A file that may have lost more than one is begun afresh.
func (f *witnessFile) open(files vfs.FS) (*witnessFile, witness, error) {
	if err := raftlog.MakeDir(files, f.dir); err != nil {
		return nil, witness{}, err
	}
	path := f.path(files)
	var err error
	if f.file, err = files.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, witness{}, err
	}
	newest, err := f.read()
	if errors.Is(err, errWitnessDamaged) {
		if err := errors.Join(f.close(), files.Remove(path)); err != nil {
			return nil, witness{}, err
		}
		f.next = 0
		return f.open(files)
	}
	if err == nil {
		err = raftlog.SyncDir(files, f.dir)
	}
	if err != nil {
		return nil, witness{}, errors.Join(err, f.close())
	}
	return f, newest, nil
}

func (f *witnessFile) read() (newest witness, err error) {
	ring := make([]byte, f.slots*slotBytes)
	if _, err := f.file.ReadAt(ring, 0); err != nil && !errors.Is(err, io.EOF) {
		return witness{}, fmt.Errorf("reading the high-water mark: %w", err)
	}
	slot := func(number uint64) []byte { return ring[number%f.slots*slotBytes:][:witnessBytes] }
	for i := range f.slots {
		if m, sound := f.decode(slot(i)); sound && m.number >= f.next {
			newest = m
			f.next = m.number + 1
		}
	}
	damaged := func(number uint64) bool {
		_, sound := f.decode(slot(number))
		return !sound && len(bytes.Trim(slot(number), "\x00")) > 0
	}
	// A damaged slot may have held a newer witness. The one after it shows whether that was the last.
	newest.nextTorn = damaged(f.next)
	if newest.nextTorn && (f.slots <= 2 || damaged(f.next+1)) {
		return witness{}, errWitnessDamaged
	}
	return newest, nil
}

func (f *witnessFile) write(m witness) error {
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

func (f *witnessFile) close() error {
	if f == nil {
		return nil
	}
	return f.file.Close()
}

func (f *witnessFile) encode(m witness) []byte {
	data := make([]byte, 0, witnessBytes)
	for _, number := range m.numbers() {
		data = binary.BigEndian.AppendUint64(data, *number)
	}
	data = wire.AppendBool(data, m.clean)
	return binary.BigEndian.AppendUint32(data, f.checksum(data))
}

func (f *witnessFile) decode(data []byte) (m witness, sound bool) {
	r := wire.NewReader(data)
	for _, number := range m.numbers() {
		*number = r.Uint64()
	}
	m.clean = r.Bool()
	return m, r.Uint32() == f.checksum(data[:witnessBytes-4]) && r.Close() == nil
}

// checksum covers the owner and the generation, so that another node's witness is as good as
// damaged, and so is one that came back with a snapshot of the machine.
func (f *witnessFile) checksum(body []byte) uint32 {
	sum := crc32.Update(crc32.ChecksumIEEE([]byte(f.owner)), crc32.IEEETable, f.generation)
	return crc32.Update(sum, crc32.IEEETable, body)
}
