package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bytesBeforeAFlush tells a fresh store of commits until it starts a flush.
func bytesBeforeAFlush(t *testing.T) (bytes int) {
	const commit = 4 << 10
	config := configOn(vfs.NewMem())
	config.Memory = Full
	s := check(Open(config))
	defer s.Close()
	for bytes == 0 || s.flushes.unflushed > 0 {
		bytes += commit
		s.flushes.wrote(commit)
		if err := s.keepUp(); err != nil {
			t.Fatal(err)
		}
	}
	return bytes
}

// A majority hides one disk that is busy flushing, and not five.
func TestReplicasThatWriteTheSameBytesDoNotAllFlushTogether(t *testing.T) {
	moments := map[int]bool{}
	for range 5 {
		moments[bytesBeforeAFlush(t)] = true
	}
	if len(moments) == 1 {
		t.Errorf("all five flushed after the same bytes: %v", moments)
	}
}

func TestImportsBringTheNextFlushNearerByLessThanTheyWriteAndPaymentsDoNot(t *testing.T) {
	m := newMarket(t)
	shareCounted := func(entries ...entry) float64 {
		check(0, m.Flush())
		before := m.books.head.history.end()
		m.run(entries...)
		return float64(m.flushes.unflushed) / float64(m.books.head.history.end()-before)
	}
	if imports, payments := shareCounted(m.imports(2000)), shareCounted(m.sales(150, "")...); imports == 0 || imports > 0.5 || payments < 0.8 {
		t.Errorf("%.2f of the imports' bytes were counted, and %.2f of the payments'", imports, payments)
	}
}
