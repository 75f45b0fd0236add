package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/archive"
	"kestrelsound.coop/islandline/internal/sys/watchfs"
	"kestrelsound.coop/islandline/internal/version"
)

// Config says which node this is, and where it keeps things.
type Config struct {
	// Charter is the founding charter. Amendments need reach only as far as the
	// one that admits this node; the rest come through the log. A founder's ledger
	// begins with all that it has.
	Charter    *charter.Charter
	Amendments [][]byte
	// Swaps are those that the node has heard of, signed.
	Swaps [][]byte
	// Departed is what Node.Departed last returned, kept away from DataDir.
	Departed []charter.NodeID
	Region   charter.RegionID
	ID       charter.NodeID
	Keys     *charter.NodeKeys

	// HomeDir holds the note of the node's cluster id, apart from the data.
	HomeDir string
	DataDir string
	// RunDir, in memory, and WitnessDir, on a second device, hold the witness that proves
	// DataDir current, as in consensus.DiskConfig. Each is optional, and must lie
	// outside DataDir.
	RunDir, WitnessDir string
	// GenerationFile is as in consensus.DiskConfig.
	GenerationFile string
	// WitnessErr says why a place that the operator named for the witness is not used. It raises an alarm.
	WitnessErr error

	// Listen is where peers connect. The default is the charter's address.
	Listen string
	// Via maps addresses in the charter, now or once amended, to those to dial instead.
	Via map[string]string
	// LogBytes of the Raft log are kept for nodes that fall behind. Zero is the default.
	LogBytes int64
	// VolumeBytes is how long a volume grows before this node, if it leads, closes it. Zero is the default.
	VolumeBytes int64
	// Archive, unless it is zero, lets old volumes leave DataDir.
	Archive archive.Settings
	// ArchiveAnywhere takes each of its directories for a device, for a rehearsal.
	ArchiveAnywhere bool
	// FloorBytes is the free room below which the disk counts as full. Zero is the default.
	FloorBytes uint64
	// BudgetBytes is what one key may write at once, and sets the rate of refill. Zero is the default.
	BudgetBytes uint64
	// DiskUsage, if set, measures DataDir's disk in place of the system.
	DiskUsage func(dir string) (vfs.DiskUsage, error)
	// ClockSkew sets the node's clock wrong from the start, for a rehearsal.
	ClockSkew time.Duration
	// Uptime, if set, stands in for [consensus.Uptime].
	Uptime func() time.Duration
	// Processor, if set, lets the background yield before members wait. The node fills in Members.
	Processor consensus.Processor
	// Patience is how long a leader may leave this node unanswered. Zero is the default.
	Patience time.Duration
	// Small shrinks the caches, for many nodes on one machine.
	Small bool
	// FollowerRemains keeps a region that had a backup follower from being restored from anything but its copy.
	FollowerRemains bool
	// NoFollower is for rehearsals, whose regions are then healthy without a backup follower.
	NoFollower bool
	Log        *slog.Logger

	files   *watchfs.FS      // of a running node
	archive *archive.Archive // likewise, if it has one
	// logSuperseded is set at the start that follows ErrOpenAgain. A majority holds all that the log has committed, so no copy of it is kept.
	logSuperseded bool
	// mustCopy is as in consensus.DiskConfig.
	mustCopy bool
	// device takes the place of the real disk: one whose reads a start watches, or in tests one that fails.
	device vfs.FS
	// neverPatches lets tests reach what follows a patch that fails.
	neverPatches bool
	// otherBuild lets tests mix builds in one process.
	otherBuild string
}

func (c Config) build() string { return cmp.Or(c.otherBuild, version.Build()) }

// ErrMigrated keeps a region that has a past from being founded empty.
var ErrMigrated = errors.New("the charter has this region begin from the books of an earlier release, so it cannot be founded empty")

// Found writes a founder's first log. It is the only way for an empty disk to
// get a vote without catching up, so nothing calls it but an operator's command.
// The region opens once all its founders but the absent have met, with the same amendments.
func Found(config Config, absent ...charter.NodeID) error {
	if _, migrated := config.Charter.Openings[config.Region]; migrated {
		return ErrMigrated
	}
	return config.Dir().Fill(func() error { return found(config, absent) })
}

func found(config Config, absent []charter.NodeID) error {
	if len(config.Amendments) > 0 {
		return foundAmended(config, absent)
	}
	founding, err := config.Founding(consensus.NewShare(), absent...)
	if err != nil {
		return err
	}
	return consensus.Found(config.disk(), founding)
}

// foundAmended begins the log after the amendments. A node that comes later is then sent a
// copy of the ledger: its own charter may have reached the same hash by another branch.
func foundAmended(config Config, absent []charter.NodeID) error {
	books, err := config.openStore()
	if err != nil {
		return err
	}
	founding, err := config.BeginAmended(books, consensus.NewShare(), absent...)
	appliedState := books.Applied().Consensus
	if err := errors.Join(err, books.Close()); err != nil {
		return errors.Join(err, os.RemoveAll(config.Dir().Store())) // so that it can be tried again
	}
	return consensus.FoundAgain(config.disk(), founding, appliedState)
}

// BeginAmended gives new books all the node's amendments, and makes them the start of a log.
func (c Config) BeginAmended(books *store.Store, share consensus.ClusterID, absent ...charter.NodeID) (consensus.Founding, error) {
	source := fmt.Sprintf("a new ledger with digest %v", books.Digest())
	return c.beginEra(books, source, share, absent, func(*ledger.Ledger) {})
}

// Founding returns this node's part in founding a region whose log begins before any amendment.
func (c Config) Founding(share consensus.ClusterID, absent ...charter.NodeID) (consensus.Founding, error) {
	amended, err := c.amended()
	if err != nil {
		return consensus.Founding{}, err
	}
	return c.founding("a new ledger", amended, share, absent)
}

func (c Config) amended() (*charter.Charter, error) {
	amended := c.Charter
	for _, amendment := range c.Amendments {
		var err error
		if amended, err = amended.Amend(amendment); err != nil {
			return nil, err
		}
	}
	if amended.Region(c.Region) == nil {
		return nil, fmt.Errorf("the charter has no region %d", c.Region)
	}
	return amended.WithSwaps(c.Swaps), nil
}

// Dir returns the node's data directory.
func (c Config) Dir() datadir.Dir { return datadir.Dir{Path: c.DataDir, FS: c.fs()} }

// FreeSpace measures the data disk of a node that need not be running.
func (c Config) FreeSpace() datadir.Space {
	return datadir.SpaceConfig{Usage: c.DiskUsage, FloorBytes: c.FloorBytes, Small: c.Small}.Measure(c.DataDir)
}

func (c Config) fs() vfs.FS {
	if c.files == nil {
		return cmp.Or(c.device, vfs.Default)
	}
	return c.files
}

func (c Config) logger() *slog.Logger {
	if c.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return c.Log
}

func (c Config) disk() consensus.DiskConfig {
	keptPrefix := c.Dir().KeptLogPrefix()
	if c.logSuperseded {
		keptPrefix = ""
	}
	return consensus.DiskConfig{
		FS:             c.fs(),
		Dir:            c.Dir().Log(),
		KeptPrefix:     keptPrefix,
		KeptFS:         vfs.Default,
		Owner:          c.Owner(),
		HomeDir:        c.HomeDir,
		RunDir:         c.RunDir,
		WitnessDir:     c.WitnessDir,
		GenerationFile: c.GenerationFile,
		MustCopy:       c.mustCopy,

		KeepBytes:    c.LogBytes,
		SegmentBytes: min(c.LogBytes/4, raftlog.DefaultSegmentBytes),
	}
}

// tuning flushes the store at least as often as a short log turns over, since
// only what has been flushed can leave the log.
func (c Config) tuning() consensus.Tuning {
	tuning := consensus.Tuning{PatienceMs: c.Patience.Milliseconds()}
	if c.LogBytes < consensus.DefaultFlushBytes {
		tuning.FlushBytes = int(c.LogBytes)
	}
	return tuning
}

func (c Config) openStore() (*store.Store, error) {
	pin, err := c.Pin()
	if err != nil {
		return nil, err
	}
	return c.openStoreUnder(pin)
}

// openStoreUnder asks the log first whose disk this is. A store that has never
// been flushed does not say, and opening it would make it this node's.
func (c Config) openStoreUnder(pin consensus.Pin) (*store.Store, error) {
	if err := c.disk().CheckLog(pin); err != nil {
		return nil, err
	}
	if c.Dir().MarkedCorrupt() {
		return nil, fmt.Errorf("%w, as the last run found", store.ErrCorrupt)
	}
	config := store.Config{FS: c.fs(), Dir: c.Dir().Store(), Charter: c.Charter, Region: c.Region, Log: c.Log}
	config.Spares = c.Dir().SpareStores()
	if c.archive != nil {
		config.Archive = c.archive
	}
	if c.Small {
		config.Memory = store.Small
	}
	books, err := store.Open(config)
	if err != nil {
		return nil, err
	}
	if err := c.AdmitRegion(books); err != nil {
		return nil, errors.Join(err, books.Close())
	}
	return books, nil
}

// AdmitRegion gives the empty ledger of a region that was added to the network the
// amendments up to the one that added it, so that its node knows the region until
// it founds it or is sent a copy.
func (c Config) AdmitRegion(books *store.Store) (err error) {
	if c.Charter.Region(c.Region) != nil || books.Applied().Index > 0 {
		return nil
	}
	failed := books.Apply(store.Position{}, func(l *ledger.Ledger) {
		for _, amendment := range c.Amendments {
			if err == nil && l.Charter().Region(c.Region) == nil {
				err = replica.AmendOffline(l, amendment)
			}
		}
	})
	return errors.Join(err, failed)
}

// Quarantine empties a stopped node's DataDir without deleting anything, and returns where its ledger now is.
func (c Config) Quarantine() (aside string, err error) {
	unlock, err := c.lockStopped()
	if err != nil {
		return "", err
	}
	defer unlock()
	return c.Dir().QuarantineAll()
}

// lockStopped fails while the node runs, and keeps one that has a log from starting.
func (c Config) lockStopped() (unlock func() error, err error) {
	lock, err := c.disk().Lock()
	if errors.Is(err, fs.ErrNotExist) {
		return func() error { return nil }, nil
	}
	if err != nil {
		return nil, fmt.Errorf("the node must be stopped: %w", err)
	}
	return lock.Close, nil
}

func (c *Config) uptime() time.Duration {
	if c.Uptime != nil {
		return c.Uptime()
	}
	return consensus.Uptime()
}
