package idindex

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openSummarized(t *testing.T, fs vfs.FS, rows memRows, bytes int) *rig {
	r := &rig{TB: t, rows: rows}
	r.Index = must(Open(Config{FS: fs, Dir: "/", Rows: rows, Shape: medium, SummaryBytes: bytes}))
	t.Cleanup(r.Close)
	return r
}

// readsPerNewKey also checks every answer.
func (r *rig) readsPerNewKey() float64 {
	must(0, r.verify())
	r.TakeReads()
	for i := range r.Len() {
		must(r.Find(nthKey(r.Len() + i)))
	}
	return float64(r.TakeReads()) / float64(r.Len())
}

func (r *rig) summaryFiles() (names []string, bytes int64) {
	names = slices.DeleteFunc(must(r.FS.List("/")), func(name string) bool { return !strings.HasSuffix(name, summarySuffix) })
	for _, name := range names {
		bytes += must(r.FS.Stat(r.path(name))).Size()
	}
	return names, bytes
}

func TestSummariesSpareReadsWithinTheirMemoryAndOutlastARestart(t *testing.T) {
	for bytes, most := range map[int]float64{1 << 20: 0.05, 16 << 10: 0.3, 1 << 10: 1.5} {
		fs := vfs.NewMem()
		r := openSummarized(t, fs, memRows{}, bytes).growTo(30_000)
		r.settle()
		r.removeRetired()
		if names, size := r.summaryFiles(); len(names) > 9 || size > int64(bytes+bytes/4) {
			t.Errorf("%d bytes were allowed, and %d lie in %v", bytes, size, names)
		}
		before := r.readsPerNewKey()
		r.Close()
		if after := openSummarized(t, fs, r.rows, bytes).readsPerNewKey(); before > most || after != before {
			t.Errorf("with %d bytes a new key cost %.3f reads, and %.3f after a restart", bytes, before, after)
		}
	}
}

func TestASummaryThatIsWrongOrMissingIsNotBelievedAndIsMadeAgain(t *testing.T) {
	fs := vfs.NewMem()
	r := openSummarized(t, fs, memRows{}, 1<<20).growTo(30_000)
	r.Close()
	var paths []string
	for base := range r.current.runs {
		if base.summary.Load() != nil {
			paths = append(paths, r.path(base.file.Name+summarySuffix))
		}
	}
	rewrite := func(path string, raw []byte) {
		file := must(fs.Create(path, vfs.WriteCategoryUnspecified))
		must(file.Write(raw))
		must(0, file.Close())
	}
	raw := must(io.ReadAll(must(fs.Open(paths[0]))))
	rewrite(paths[1], slices.Clone(raw))
	clear(raw[64:512])
	rewrite(paths[0], raw)
	must(0, fs.Remove(paths[2]))

	r = openSummarized(t, fs, r.rows, 1<<20)
	for slices.ContainsFunc(slices.Collect(r.current.runs), r.lacksSummary) {
		must(0, r.verify())
	}
	if reads := r.readsPerNewKey(); reads > 0.05 {
		t.Errorf("a new key costs %.3f reads", reads)
	}
}
