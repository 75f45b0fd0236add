package consensus

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// A ClusterID names one history of a region: all that follows from one founding,
// or from one restore of the whole region. Indexes and terms mean nothing across
// cluster IDs, so every log record, applied state, witness and message names its own. Zero
// is none.
type ClusterID uint64

// NewShare draws one founder's part in a new cluster ID.
func NewShare() ClusterID { return ClusterID(rand.Uint64() | 1) }

func (l ClusterID) String() string {
	if l == 0 {
		return "none"
	}
	return fmt.Sprintf("%016x", uint64(l))
}

// MarshalText gives sixteen hexadecimal digits.
func (l ClusterID) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText reads what MarshalText gives of any cluster ID but zero.
func (l *ClusterID) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(string(text))
	if err != nil || len(raw) != 8 || binary.BigEndian.Uint64(raw) == 0 {
		return fmt.Errorf("%q is not a lineage, which is 16 hexadecimal digits", text)
	}
	*l = ClusterID(binary.BigEndian.Uint64(raw))
	return nil
}

// ClusterIDOf returns the cluster ID of a Machine, a snapshot or a backup, given its
// applied state. It is zero for one that has applied nothing.
func ClusterIDOf(machineState []byte) (ClusterID, error) {
	at, err := decodeAppliedState(machineState)
	return at.clusterID, err
}

// A Pin is a node's note of the cluster that it belongs to. It is kept apart from
// the data, so that whichever disk is put in the machine must answer to it.
type Pin struct {
	// ClusterID is zero on a node that has yet to be told it. On a founder it is
	// the founder's share until all have met.
	ClusterID ClusterID `json:"lineage,omitzero"`
	Founding  Founding  `json:"founding,omitzero"`
}

// Unsettled reports whether the node is a founder that has yet to meet the others.
func (p Pin) Unsettled() bool { return p.ClusterID != 0 && p.ClusterID == p.Founding.Share }

// Check returns a *ForeignError unless the node may believe data with a cluster ID.
// It believes what has none, since that holds nothing.
func (p Pin) Check(what string, clusterID ClusterID) error {
	if clusterID == 0 || clusterID == p.ClusterID || clusterID == p.Founding.Share {
		return nil
	}
	return &ForeignError{What: what, Owner: "lineage " + clusterID.String(), Want: "lineage " + p.ClusterID.String()}
}

// A ForeignError refuses data that is another node's, or another cluster's.
type ForeignError struct{ What, Owner, Want string }

func (e *ForeignError) Error() string {
	return fmt.Sprintf("%s belongs to %s, and this node to %s", e.What, e.Owner, e.Want)
}

// PinFile is the name of the Pin in DiskConfig.HomeDir.
const PinFile = "lineage"

// A pinFile is a Pin with its checksum. On an empty node nothing else would show that a digit had been corrupted.
type pinFile struct {
	Pin
	Checksum uint32 `json:"checksum"`
}

func (p Pin) checksum() uint32 {
	text, err := json.Marshal(p)
	must(err)
	return crc32.ChecksumIEEE(text)
}

// ReadPin returns the node's Pin, which is zero if it has none.
func (c DiskConfig) ReadPin() (Pin, error) {
	path := c.files().PathJoin(c.HomeDir, PinFile)
	file, err := c.files().Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Pin{}, nil
	}
	if err != nil {
		return Pin{}, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	var read pinFile
	err = decoder.Decode(&read)
	if err == nil && read.Checksum != read.checksum() {
		err = errors.New("its checksum is wrong")
	}
	if err != nil {
		return Pin{}, fmt.Errorf(`%s is damaged, and "islandline init rejoin LINEAGE" writes it anew: %w`, path, err)
	}
	return read.Pin, nil
}

// WritePin replaces the node's Pin, atomically and durably.
func (c DiskConfig) WritePin(pin Pin) error {
	files := c.files()
	path := files.PathJoin(c.HomeDir, PinFile)
	text, err := json.Marshal(pinFile{pin, pin.checksum()})
	must(err)
	if err := raftlog.MakeDir(files, c.HomeDir); err != nil {
		return err
	}
	file, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(text, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := files.Rename(path+".new", path); err != nil {
		return err
	}
	return raftlog.SyncDir(files, c.HomeDir)
}

// CheckLog returns an error unless the log, if there is one, is in this version's
// format, and is this node's in the pinned cluster. It changes nothing.
func (c DiskConfig) CheckLog(pin Pin) error {
	state, err := raftlog.Peek(c.files(), c.Dir)
	if err != nil {
		return err
	}
	what := "the log in " + c.Dir
	if state.Owner != "" && state.Owner != c.Owner {
		return &ForeignError{What: what, Owner: state.Owner, Want: c.Owner}
	}
	return pin.Check(what, ClusterID(state.ClusterID))
}
