package consensus

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Every copy that could be made of the disk, write by write, comes back after every kind of stop.
func TestNoDiskThatLacksAnAcknowledgedWritePassesForCurrent(t *testing.T) {
	stops := map[string]func(*member){
		"a crash": (*member).kill, "a power cut": (*member).cutPower, "an orderly stop": (*member).shutDown,
	}
	for name, stop := range stops {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 1, withCachedMark)
			leader, n, _, _, _ := r.settle()
			n.shutDown()
			copies := []image{n.image()}
			n.start()
			for i := range 30 {
				copies = append(copies, n.image())
				leader.commit(fmt.Sprint(i))
				r.run(50)
			}
			stop(n)
			stopped := n.clone()
			for i, old := range copies {
				n.fs = stopped.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: n.rand})
				n.swapDisk(old)
				if n.start(); n.core.self.standing == Clean {
					t.Fatalf("copy %d is clean, because %s", i, n.core.reason())
				}
				n.kill()
			}
		})
	}
}

func TestASecondDeviceIsWrittenSeldomAndStillExposesAnOldDisk(t *testing.T) {
	r := newRegion(t, 2, withCachedMark)
	leader, n, _, _, _ := r.settle()
	old := n.image()
	began, before := r.now, n.store.marks.file.next
	for r.now < began+5*r.disk.MarkRefreshMs {
		leader.commit("paid")
	}
	if writes := n.store.marks.file.next - before; writes > 6 {
		t.Errorf("in five periods it took %d writes", writes)
	}
	n.cutPower()
	n.swapDisk(old)
	if n.start(); n.core.self.standing != Lost {
		t.Errorf("an old disk is %v", n.core.self.standing)
	}
}

func TestNodesThatOutlastTheirQuorumComeBackClean(t *testing.T) {
	r := newRegion(t, 3, withCachedMark)
	leader, a, b, c, d := r.settle()
	leader.commit("paid")
	b.shutDown()
	c.cutPower()
	d.cutPower()
	r.run(10_000)
	leader.cutPower()
	a.cutPower()
	for _, n := range []*member{leader, a, b} {
		n.start()
	}
	a.commit("later")
}

func TestACachedMarkSurvivesACrashAtEveryStep(t *testing.T) {
	for fuse := 2; fuse < 60; fuse++ {
		r := newRegion(t, 4, withCachedMark, withShortLog)
		leader, n, _, _, _ := r.settle()
		n.keepsPower = true
		n.kill()
		for range 2 {
			n.fuse = fuse
			for n.start(); n.core != nil; {
				leader.commit("paid")
			}
		}
		if n.start(); n.core.self.standing != Clean {
			t.Fatalf("after a crash at operation %d: %s", fuse, n.store.reason)
		}
	}
}

// With two nodes down nobody else would hear that the node has run on, so the cache must know.
func TestACacheThatWasLeftBehindProvesNothing(t *testing.T) {
	r := newRegion(t, 5, withCachedMark)
	_, _, n, b, c := r.settle()
	b.kill()
	c.kill()
	n.check(n.store.FlushMark())
	n.kill()
	old := n.image()
	n.startWithout(&r.disk.RunDir)
	n.commit("from a shell")
	n.swapDisk(old)
	if n.start(); n.core.self.standing != Lost {
		t.Fatalf("it is %v, because %s", n.core.self.standing, n.core.reason())
	}
}

func TestADeviceFullOfJunkIsUsableAfterOneStart(t *testing.T) {
	config := DiskConfig{FS: vfs.NewMem(), Owner: "a node", MarkDir: "/second", MarkSlots: 8}
	f, _, err := openMarkFile(config)
	must(err)
	_, err = f.file.WriteAt(bytes.Repeat([]byte("junk"), 2*slotBytes), 0)
	must(err)
	f, _, err = openMarkFile(config)
	must(err)
	must(f.write(mark{clean: true}))
	if _, found, err := openMarkFile(config); err != nil || !found.clean {
		t.Errorf("it holds %+v (%v)", found, err)
	}
}

func TestMarksAreSpreadOverASecondDevice(t *testing.T) {
	config := DiskConfig{FS: vfs.NewMem(), Owner: "a node", MarkDir: "/second"}
	reopen := func() (*markFile, mark) {
		f, found, err := openMarkFile(config)
		must(err)
		return f, found
	}
	f, _ := reopen()
	const writes = defaultMarkSlots + 10
	for i := range uint64(writes) {
		must(f.write(mark{welcomed: i, clean: true}))
	}
	ring, err := io.ReadAll(f.file)
	must(err)
	for at := 0; at < defaultMarkSlots*slotBytes; at += slotBytes {
		if m, sound := f.decode(ring[at:][:markBytes]); !sound || m.welcomed < 10 {
			t.Fatalf("the page at %d holds %+v", at, m)
		}
	}
	if _, found := reopen(); found.welcomed != writes-1 {
		t.Errorf("the newest mark is taken to be %+v", found)
	}

	_, err = f.file.WriteAt([]byte("rot"), 9*slotBytes)
	must(err)
	if _, found := reopen(); found.clean {
		t.Errorf("with the newest mark damaged, %+v is believed", found)
	}
}
