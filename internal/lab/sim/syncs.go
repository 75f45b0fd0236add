package sim

import (
	"bytes"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/lab/disktest"
)

// cached returns the log's file system as a process sees it.
func (d *disk) cached() vfs.FS {
	if d.cache == nil {
		return d.log
	}
	return d.cache
}

// failSync makes one of the next syncs of the log or the mark fail as Linux does.
// A node's first such fault comes with a restart, to open its files through the cache.
func (m *member) failSync() {
	if m.disk.cache == nil {
		m.restart(false)
		m.disk.cache = disktest.NewCache(m.disk.log)
	}
	spared := m.IntN(12)
	m.disk.cache.FailSync(func(path string) bool {
		spared--
		return spared < 0 && !m.calm && !strings.HasPrefix(path, runDir) // That one is never synced.
	})
}

// stopAtFailedSync ends the process and leaves the machine, and so its cache, running.
func (m *member) stopAtFailedSync() {
	m.note("sync failed", m)
	m.restart(false)
}

// checkLogIsOnDisk runs as a node starts, and may acknowledge all that it has read.
func (m *member) checkLogIsOnDisk() {
	if m.disk.cache == nil {
		return
	}
	onDisk := m.photograph(m.disk.log.CrashClone(vfs.CrashCloneCfg{}))
	for name, read := range m.photograph(m.disk.cache) {
		if strings.HasSuffix(name, ".log") && !bytes.Equal(read, onDisk[name]) {
			m.fail("P1: %v starts on a log that its disk does not hold", m)
		}
	}
}
