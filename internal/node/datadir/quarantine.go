package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// QuarantineStore moves a corrupt store away. It leaves the log, which holds the node's
// votes and acknowledgements, so that the node goes on voting.
func (d Dir) QuarantineStore() (moved string, err error) {
	return d.quarantine(quarantinePrefix, storeDir, corruptFile, unreadFile)
}

// QuarantineForeign moves away a log and a store that are not this node's. The log goes
// first: a store without one counts for nothing, so a crash halfway is safe.
func (d Dir) QuarantineForeign() (moved string, err error) {
	return d.quarantine(foreignPrefix, logDir, storeDir, corruptFile, unreadFile)
}

// QuarantineAll is QuarantineForeign, and takes along what was quarantined or kept earlier.
func (d Dir) QuarantineAll() (moved string, err error) {
	names := []string{logDir, storeDir, corruptFile, unreadFile}
	entries, err := os.ReadDir(d.Path)
	if err != nil {
		return "", err
	}
	for _, entry := range entries { // They are of the same history, and would raise alarms in the next.
		if name := entry.Name(); isKeptCopy(name) {
			names = append(names, name)
		}
	}
	return d.quarantine(foreignPrefix, names...)
}

func isKeptCopy(name string) bool {
	return strings.HasPrefix(name, quarantinePrefix) || strings.HasPrefix(name, keptPrefix) || strings.HasPrefix(name, keptLogPrefix)
}

// quarantine moves those of the named files that exist into a new directory, in order.
func (d Dir) quarantine(prefix string, names ...string) (moved string, err error) {
	moved, err = os.MkdirTemp(d.Path, prefix+time.Now().UTC().Format("20060102-"))
	if err != nil {
		return "", err
	}
	for _, name := range names {
		if err := os.Rename(d.file(name), filepath.Join(moved, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return moved, nil
}

// QuarantinedStores returns the directories that QuarantineStore has made.
func (d Dir) QuarantinedStores() []string { return d.glob(quarantinePrefix + "*") }

// SpareStores returns the stores in those directories. A new store may reuse their sound files.
func (d Dir) SpareStores() []string { return d.glob(filepath.Join(quarantinePrefix+"*", storeDir)) }

// KeptLogPrefix begins the path of each old log that consensus keeps.
func (d Dir) KeptLogPrefix() string { return d.file(keptLogPrefix) }

// KeptLogs returns those logs.
func (d Dir) KeptLogs() []string { return d.glob(keptLogPrefix + "*") }

func (d Dir) glob(pattern string) []string {
	paths, _ := filepath.Glob(d.file(pattern))
	return paths
}
