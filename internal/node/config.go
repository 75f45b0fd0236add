package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/version"
	"kestrelsound.coop/islandline/internal/watchfs"
)

// Config says which node this is, and where it keeps things.
type Config struct {
	// Charter is the founding charter. Amendments need reach only as far as the
	// one that admits this node; the rest come through the log. A founder's ledger
	// begins with all that it has.
	Charter    *charter.Charter
	Amendments [][]byte
	// Departed is what Node.Departed last returned, kept away from DataDir.
	Departed []charter.NodeID
	Region   charter.RegionID
	ID       charter.NodeID
	Keys     *charter.NodeKeys

	// HomeDir holds the note of the node's lineage, apart from the data.
	HomeDir string
	DataDir string
	// RunDir, in memory, and MarkDir, on a second device, hold the mark that proves
	// DataDir current, as in consensus.DiskConfig. Each is optional, and must lie
	// outside DataDir.
	RunDir, MarkDir string
	// GenerationFile is as in consensus.DiskConfig.
	GenerationFile string
	// MarkErr says why a place that the operator named for the mark is not used. It raises an alarm.
	MarkErr error

	// Listen is where peers connect. The default is the charter's address.
	Listen string
	// Via maps addresses in the charter, now or once amended, to those to dial instead.
	Via map[string]string
	// LogBytes of the Raft log are kept for nodes that fall behind. Zero is the default.
	LogBytes int64
	// VolumeBytes is how long a volume grows before this node, if it leads, closes it. Zero is the default.
	VolumeBytes int64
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
	// Processor, if set, lets imports be paced by what this node can spare. The node fills in Serving.
	Processor consensus.Processor
	// Patience is how long a leader may leave this node unanswered. Zero is the default.
	Patience time.Duration
	// Small shrinks the caches, for many nodes on one machine.
	Small bool
	Log   *slog.Logger

	files *watchfs.FS // of a running node
	// device takes the place of the real disk: one whose reads a start watches, or in tests one that fails.
	device vfs.FS
	// neverPatches lets tests reach what follows a patch that fails.
	neverPatches bool
	// otherBuild lets tests mix builds in one process.
	otherBuild string
}

func (c Config) build() string { return cmp.Or(c.otherBuild, version.Build()) }

// What DataDir holds.
const (
	logDir        = "log"
	storeDir      = "store"
	condemnedFile = "corrupt"      // the store failed a checksum while running
	unreadFile    = "unread"       // the store stopped at a read that failed, and may be sound
	asidePrefix   = "set-aside-"   // a corrupt store, kept for an operator
	stagingDir    = "restoring"    // a store from a backup, until it is known to fit the log
	keptPrefix    = "kept-ledger-" // a snapshot of a ledger that was too old to compare with the region's
	keptLogPrefix = "kept-log-"    // a log whose committed entries the node could not apply
	foreignPrefix = "foreign-"     // a log and store that an operator said are not this node's
)

// Found writes a founder's first log. It is the only way for an empty disk to
// get a vote without catching up, so nothing calls it but an operator's command.
// The region opens once all its founders but the absent have met, with the same amendments.
func Found(config Config, absent ...charter.NodeID) error {
	if _, migrated := config.Charter.Openings[config.Region]; migrated {
		return ErrMigrated
	}
	return config.fill(func() error { return found(config, absent) })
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
	bookmark := books.Applied().Consensus
	if err := errors.Join(err, books.Close()); err != nil {
		return errors.Join(err, os.RemoveAll(config.path(storeDir))) // so that it can be tried again
	}
	return consensus.FoundAgain(config.disk(), founding, bookmark)
}

// BeginAmended gives new books all the node's amendments, and makes them the start of a log.
func (c Config) BeginAmended(books *store.Store, share consensus.Lineage, absent ...charter.NodeID) (consensus.Founding, error) {
	source := fmt.Sprintf("a new ledger with digest %v", books.Digest())
	return c.beginEra(books, source, share, absent, func(*ledger.Ledger) {})
}

// Founding returns this node's part in founding a region whose log begins before any amendment.
func (c Config) Founding(share consensus.Lineage, absent ...charter.NodeID) (consensus.Founding, error) {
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
	return amended, nil
}

func (c Config) checkEmpty() error {
	for _, name := range []string{logDir, storeDir} {
		if entries, _ := os.ReadDir(c.path(name)); len(entries) > 0 {
			return fmt.Errorf("%s already holds a ledger", c.DataDir)
		}
	}
	return nil
}

func (c Config) path(name string) string { return filepath.Join(c.DataDir, name) }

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
	return consensus.DiskConfig{
		FS:             c.fs(),
		Dir:            c.path(logDir),
		KeptPrefix:     c.path(keptLogPrefix),
		KeptFS:         vfs.Default,
		Owner:          c.Owner(),
		HomeDir:        c.HomeDir,
		RunDir:         c.RunDir,
		MarkDir:        c.MarkDir,
		GenerationFile: c.GenerationFile,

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
	if c.isCondemned() {
		return nil, fmt.Errorf("%w, as the last run found", store.ErrCorrupt)
	}
	config := store.Config{FS: c.fs(), Dir: c.path(storeDir), Charter: c.Charter, Region: c.Region, Log: c.Log}
	config.Spares, _ = filepath.Glob(c.path(filepath.Join(asidePrefix+"*", storeDir)))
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
				err = amendOffline(l, amendment)
			}
		}
	})
	return errors.Join(err, failed)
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

// setStoreAside leaves the log, which holds the node's promises, so that it goes on voting.
func (c Config) setStoreAside() (aside string, err error) {
	return c.moveAside(asidePrefix, storeDir, condemnedFile, unreadFile)
}

// setAside empties DataDir without deleting anything. The log goes first: a
// store without one counts for nothing, so a crash halfway is safe.
func (c Config) setAside(prefix string) (aside string, err error) {
	return c.moveAside(prefix, logDir, storeDir, condemnedFile, unreadFile)
}

func (c Config) moveAside(prefix string, names ...string) (aside string, err error) {
	aside, err = os.MkdirTemp(c.DataDir, prefix+time.Now().UTC().Format("20060102-"))
	if err != nil {
		return "", err
	}
	for _, name := range names {
		if err := os.Rename(c.path(name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return aside, nil
}

func (c *Config) uptime() time.Duration {
	if c.Uptime != nil {
		return c.Uptime()
	}
	return consensus.Uptime()
}
