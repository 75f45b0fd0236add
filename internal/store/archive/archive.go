// Package archive lets a node's old volumes of history leave its disk.
//
// An archive is three or more directories, on separate devices. Nodes may share them, or have their own:
//
//	DIR/islandline-archive/NUMBER-HASH-REGION.vol   a closed volume, encrypted as cipher.go says
//
// A node deletes a volume only after it has itself read three copies back against the volume's
// sealed label. It takes nobody's word for that, so the log, the ledger and the other nodes have no
// part in it. No copy is ever deleted.
//
// A volume that has left for such copies is secured, as is one that a restored node reads back from any.
// It has a note of its name in the node's home. So the node
// does not take it for lost, or fetch it again, while any of the archive is out of reach. That says nothing of
// how many copies it has now, which only [Archive.CopiesOf] does.
package archive

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/device"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

const (
	// Copies are needed before a volume may leave, as many as a majority of the nodes had.
	Copies = 3
	// usualStay is how long a volume stays on the node: as far back as a payroll ever looks.
	usualStay = 400 * 24 * time.Hour

	subdir = "islandline-archive"
)

// Settings are what an operator chooses.
type Settings struct {
	// Dirs must each have been through [Init].
	Dirs []string `json:"dirs"`
	// Keep is how many of the newest closed volumes stay on the node. Zero keeps those of the last 400 days.
	Keep uint64 `json:"keep_volumes,omitempty"`
}

// Check accepts the zero Settings, which mean no archive.
func (s Settings) Check() error {
	distinct := slices.Compact(slices.Sorted(slices.Values(s.Dirs)))
	if (len(s.Dirs) > 0 || s.Keep > 0) && (len(distinct) < max(Copies, len(s.Dirs)) || distinct[0] == "") {
		return fmt.Errorf(`"archive" needs at least %d "dirs", each named once`, Copies)
	}
	return nil
}

// A Config is one node's.
type Config struct {
	Settings
	// Region is in each copy's name, since regions that share a drive have volumes of the same numbers.
	Region   charter.RegionID
	FS       vfs.FS // the real disks if nil
	NotesDir string
	// DataDir is on a device that counts for no copy.
	DataDir string
	// Owner tells this node's unfinished files from those of others. It must suit a file's name.
	Owner string
	// DisksOf names what a directory depends on. The default is [device.Disks].
	DisksOf func(dir string) ([]string, error)
	// IdentityOf tells a directory from one that takes its place. The default is [device.Identity].
	IdentityOf func(dir string) (string, error)
	Log        *slog.Logger // silent if nil
}

// An Archive implements [volume.Archive]. It is safe for concurrent use, except that only one goroutine may tend it.
// Only Read, Look and Tend touch the directories, and each gives up on one that hangs.
type Archive struct {
	config          Config
	dirs            []*directory
	looking, noting sync.Mutex
	tending
	// looks counts the calls of Look that have had their turn.
	looks atomic.Uint64

	mu      sync.Mutex
	readOn  map[string][]string // the drives on which a copy was read back; these six by the names of files
	everOn  map[string][]string // those, and any that have since lost it
	secured map[string]bool
	suspect map[string]bool // a copy may be damaged
	spoilt  map[string]bool // no sound copy can be made from what is in reach
	lost    map[string]bool // nor is any elsewhere in the archive, so a peer or a backup must bring one
	failure error           // see Failure
}

// Open needs no directory to be in reach.
func Open(config Config) (*Archive, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.DisksOf == nil {
		config.DisksOf = device.Disks
	}
	if config.IdentityOf == nil {
		config.IdentityOf = device.Identity
	}
	a := &Archive{
		config: config, tending: newTending(), readOn: map[string][]string{}, everOn: map[string][]string{},
		secured: map[string]bool{}, suspect: map[string]bool{}, spoilt: map[string]bool{}, lost: map[string]bool{},
	}
	for _, path := range config.Dirs {
		a.dirs = append(a.dirs, newDirectory(config.FS, path))
	}
	a.Look()
	if err := a.readNotes(); err != nil {
		return nil, err
	}
	return a, nil
}

// Init prepares a directory that exists. Nodes never do so, and therefore write nothing under a bare mount point.
func Init(disk vfs.FS, dir string) error {
	if _, err := disk.Stat(dir); err != nil {
		return err
	}
	return durable.MakeDir(disk, disk.PathJoin(dir, subdir), 0o700)
}

const nameForm = "%08d-%x-%d.vol"

func (a *Archive) nameOf(label volume.Label) string {
	return fmt.Sprintf(nameForm, label.Number, label.Root, a.config.Region)
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

func (a *Archive) is(set map[string]bool, label volume.Label) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return set[a.nameOf(label)]
}

func (a *Archive) mark(set map[string]bool, label volume.Label, member bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if member {
		set[a.nameOf(label)] = true
	} else {
		delete(set, a.nameOf(label))
	}
}

// IsSecured implements [volume.Archive].
func (a *Archive) IsSecured(label volume.Label) bool {
	return a.is(a.secured, label) && !a.is(a.lost, label) && (a.away() > 0 || len(a.holders(label)) > 0)
}

// InReach implements [volume.Archive].
func (a *Archive) InReach(label volume.Label) bool {
	return len(a.holders(label)) > 0 && !a.is(a.spoilt, label)
}

// Adopt implements [volume.Archive]. The peer's word counts for no copy.
func (a *Archive) Adopt(label volume.Label) bool {
	if a.is(a.spoilt, label) || a.away() < Copies && len(a.holders(label)) == 0 {
		return false
	}
	return a.note(label) == nil
}

// holders returns the directories in reach that have a file for a volume.
func (a *Archive) holders(label volume.Label) (holders []*directory) {
	name := a.nameOf(label)
	for _, dir := range a.dirs {
		if dir.seen().names[name] {
			holders = append(holders, dir)
		}
	}
	return holders
}

// away counts the directories that are out of reach.
func (a *Archive) away() (count int) {
	for _, dir := range a.dirs {
		if dir.seen().err != nil {
			count++
		}
	}
	return count
}

// OutOfReach says why, for each directory that is, or that has left a call of Tend unanswered.
func (a *Archive) OutOfReach() (reasons []error) {
	for _, dir := range a.dirs {
		if err := dir.seen().err; err != nil {
			reasons = append(reasons, fmt.Errorf("%s: %w", dir.root, err))
		} else if dir.checking.isStalled() || dir.writing.isStalled() {
			reasons = append(reasons, fmt.Errorf("%s: %w", dir.root, errSilent))
		}
	}
	return reasons
}

// Failure says why a copy could not be made or read back, unless that is only for want of a directory that is out of reach.
func (a *Archive) Failure() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.failure
}

// Read implements [volume.Archive].
func (a *Archive) Read(secret []byte, label volume.Label, offset, length int64, pass func([]byte) bool) ([]byte, error) {
	for _, dir := range a.holders(label) {
		data, err := dir.read(a.cipherOf(secret, label), offset, length)
		if err == nil && pass(data) {
			return data, nil
		}
		if err != errSilent {
			a.mark(a.suspect, label, true)
		}
	}
	return nil, volume.OutOfReach{Volume: label.Number, Archived: true}
}
