package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// Every copy that could be made of the disk, write by write, comes back after every kind of stop.
func TestNoDiskThatLacksAnAcknowledgedWritePassesForCurrent(t *testing.T) {
	stops := map[string]func(*member){
		"a crash": (*member).kill, "a power cut": (*member).cutPower,
	}
	for name, stop := range stops {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 1, withWitnessDir)
			leader, n, _, _, _ := r.settle()
			n.cutPower()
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
				if n.start(); n.core.self.trust == Clean {
					t.Fatalf("copy %d is clean, because %s", i, n.core.self.explain())
				}
				n.kill()
			}
		})
	}
}

func TestThreeNodesWithSecondDevicesRestartAfterASuddenBlackout(t *testing.T) {
	r := newRegion(t, 3, withRunDir, withWitnessDir)
	leader, a, b, _, _ := r.settle()
	leader.commit("paid")
	r.cutAllPower()
	startEach(leader, a, b)
	if b.commit("later"); !b.has("paid") {
		t.Fatal("a committed line was lost")
	}
}

func TestAStartWithoutTheDataDiskLeavesTheMarkAsItWas(t *testing.T) {
	r := newRegion(t, 3, withWitnessDir)
	leader, a, n, _, _ := r.settle()
	leader.commit("paid")
	r.cutAllPower()
	unmounted := n.image()
	n.swapDisk(emptyDisk)
	startEach(leader, a, n)
	r.stalls(leader, a, n)
	n.swapDisk(unmounted)
	n.start()
	n.commit("later")
}

// damageWitness spoils one of the witnesses that a stopped node wrote, counting back from the newest.
func (n *member) damageWitness(back uint64) {
	f := n.store.witnessFile
	file, err := n.fs.OpenReadWrite("/second/test.mark", vfs.WriteCategoryUnspecified)
	n.check(err)
	_, err = file.WriteAt([]byte("torn"), int64((f.next-1-back)%f.slots*slotBytes+20))
	n.check(errors.Join(err, file.Sync(), file.Close()))
}

func TestATornMarkProvesOnlyADiskThatHasTheWriteThatItWasFor(t *testing.T) {
	for name, story := range map[string]struct {
		torn, forgotten int
		clean           bool
	}{
		"the disk is current":             {1, 0, true},
		"the disk lacks that write":       {1, 1, false},
		"two are torn, and it lacks one":  {2, 1, false},
		"two are torn, and it lacks both": {2, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 3, withWitnessDir, func(r *region) { r.disk.WitnessSlots = 8 })
			_, n, _, _, _ := r.settle()
			r.isolate(n)
			r.run(100)
			var images []image
			for range 3 {
				n.step(func(c *Core) { c.writer.next.needed = true })
				r.run(10)
				images = append(images, n.image())
			}
			n.cutPower()
			for back := range story.torn {
				n.damageWitness(uint64(back))
			}
			n.swapDisk(images[len(images)-1-story.forgotten])
			if n.start(); n.core.self.trust == Clean != story.clean {
				t.Errorf("it is %v, because %s", n.core.self.trust, n.core.self.explain())
			}
		})
	}
}

func TestANodeWhoseMarkDeviceIsDeadStartsAsASuspectAndSaysSo(t *testing.T) {
	for name, dead := range map[string]errorfs.OpKind{"to reads": errorfs.OpFileReadAt, "to writes": errorfs.OpFileWriteAt} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 3, withWitnessDir)
			leader, a, n, b, c := r.settle()
			n.kill()
			old := n.image()
			n.refuses = func(op errorfs.Op) bool { return op.Kind == dead && strings.HasPrefix(op.Path, "/second") }
			n.start()
			if status := n.core.Status(); status.Trust != Suspect || status.WitnessErr == nil {
				t.Fatalf("its status is %+v", status)
			}
			n.commit("without a mark")
			r.run(100)

			// The device comes back to life, with a witness that fits an old disk.
			b.kill()
			c.kill()
			n.commit("paid")
			leader.kill()
			a.kill()
			n.refuses = nil
			n.swapDisk(old)
			startEach(n, b, c)
			r.stalls(n, b, c)
		})
	}
}

func TestAMarkSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for fuse := 2; fuse < 60; fuse++ {
		r := newRegion(t, 4, withWitnessDir, withShortLog)
		leader, n, _, _, _ := r.settle()
		n.keepsPower = true
		n.kill()
		for range 2 {
			n.fuse = fuse
			for n.start(); n.core != nil; {
				leader.commit("paid")
			}
		}
		if n.start(); n.core.self.trust != Clean {
			t.Fatalf("after a crash at operation %d: %s", fuse, n.store.reason)
		}
	}
}

func TestADeviceFullOfJunkIsUsableAfterOneStart(t *testing.T) {
	config := DiskConfig{FS: vfs.NewMem(), Owner: "a node", WitnessDir: "/second", WitnessSlots: 8}
	f, _, err := openWitnessFile(config)
	must(err)
	_, err = f.file.WriteAt(bytes.Repeat([]byte("junk"), 2*slotBytes), 0)
	must(err)
	f, _, err = openWitnessFile(config)
	must(err)
	must(f.write(witness{clean: true}))
	if _, found, err := openWitnessFile(config); err != nil || !found.clean {
		t.Errorf("it holds %+v (%v)", found, err)
	}
}

func TestMarksAreSpreadOverASecondDevice(t *testing.T) {
	t.Parallel()
	config := DiskConfig{FS: vfs.NewMem(), Owner: "a node", WitnessDir: "/second"}
	reopen := func() (*witnessFile, witness) {
		f, found, err := openWitnessFile(config)
		must(err)
		return f, found
	}
	f, _ := reopen()
	const writes = defaultWitnessSlots + 10
	for i := range uint64(writes) {
		must(f.write(witness{rejoinIndex: i, clean: true}))
	}
	ring, err := io.ReadAll(f.file)
	must(err)
	for at := 0; at < defaultWitnessSlots*slotBytes; at += slotBytes {
		if m, sound := f.decode(ring[at:][:witnessBytes]); !sound || m.rejoinIndex < 10 {
			t.Fatalf("the page at %d holds %+v", at, m)
		}
	}
	if _, found := reopen(); found.rejoinIndex != writes-1 {
		t.Errorf("the newest mark is taken to be %+v", found)
	}

	_, err = f.file.WriteAt([]byte("rot"), 9*slotBytes)
	must(err)
	if _, found := reopen(); found.proves(found.Stamp, raftlog.Stamp{Sequence: 1}) {
		t.Errorf("with the newest mark damaged, %+v is believed", found)
	}
}
