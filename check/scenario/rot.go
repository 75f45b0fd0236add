package scenario

import (
	"bytes"
	"io"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
)

// The files that may rot, as patterns in a node's data.
const (
	logFiles    = "log/*.log"
	storeFiles  = "store/*.sst"
	volumeFiles = "store/volumes/*"
)

// rot flips bits on two nodes' disks, while they run and while they are off. It keeps
// to those two, since rot may lie unnoticed until long after its region seems healed.
func rot(t *trial) {
	r := t.Regions()[0]
	t.trade(200)
	t.wait(8, 10)
	all := t.victims(r)
	victims, spared := all[:2], all[2]
	supervisors := map[*rig.Machine]func(){}
	for _, m := range victims {
		supervisors[m] = m.Supervise()
		defer func() { supervisors[m]() }()
	}
	for _, files := range []string{logFiles, storeFiles, volumeFiles} {
		for _, state := range []string{"running", "off"} {
			some := victims[t.IntN(2):]
			t.harm(r, badDisk("flip a bit in each %s of %v, which are %s", files, ids(some), state), func() {
				for _, m := range some {
					supervisors[m]()
					if state == "off" {
						m.Kill()
					}
					t.rotFiles(m, files, 0)
					supervisors[m] = m.Supervise()
				}
				t.wait(4, 6)
			})
		}
	}
	m := victims[0]
	var sound map[string][]byte
	t.harm(r, badDisk("flip many bits in the closed volumes of %d, which is off", m.Node), func() {
		supervisors[m]()
		m.Kill()
		sound = t.riddleVolumes(m, spared)
		supervisors[m] = m.Supervise()
	})
	t.finish() // This reads all history from every node, so the node meets its rot.
	for path, content := range sound {
		mended := rig.Within(patience/3, func() bool {
			now, _ := os.ReadFile(path)
			return bytes.Equal(now, content)
		})
		t.Record.Expect(promise.BadDisks, mended, "%s has not mended %s, so the region has a copy of its history less", m.Name, filepath.Base(path))
	}
}

// riddleVolumes rots a stopped node's closed volumes so thickly that any read must meet it.
// It returns what each should hold, by a sound node's copy.
func (t *trial) riddleVolumes(m, sound *rig.Machine) (want map[string][]byte) {
	want = map[string][]byte{}
	paths, err := filepath.Glob(m.Path("data/store/volumes/*.vol"))
	rig.Must(err)
	for _, path := range paths {
		content, err := os.ReadFile(sound.Path("data/store/volumes", filepath.Base(path)))
		if os.IsNotExist(err) { // It has yet to close that one.
			continue
		}
		rig.Must(err)
		want[path] = bytes.Clone(content)
		for at := len(content) / 4; at < len(content)/2; at += 1 << 10 {
			content[at] ^= 1 << t.IntN(8)
		}
		rig.Must(os.WriteFile(path, content, 0o600))
	}
	if len(want) == 0 {
		rig.Fail("%s has no closed volume that could rot", m.Name)
	}
	return want
}

// threeRottenLogs rots the newest entries, which a node is the most likely to need.
func threeRottenLogs(t *trial) { t.rotThree(logFiles, 0.9) }

func threeRottenStores(t *trial) { t.rotThree(storeFiles, 0) }

// rotThree kills all five nodes, and gives three of them rot before they start. The other two are sound.
func (t *trial) rotThree(files string, spared float64) {
	r := t.Regions()[0]
	t.trade(200)
	t.wait(8, 10)
	all := t.shuffled(r)
	var supervisors []func()
	defer func() { rig.Together(supervisors...) }()
	t.harm(r, outage(badDisk("kill all five, and flip a bit in each %s of %v", files, ids(all[:3]))), func() {
		each(all, kill)
		for _, m := range all[:3] {
			t.rotFiles(m, files, spared)
			supervisors = append(supervisors, m.Supervise())
		}
		each(all[3:], start)
	})
	t.finish()
}

// rotFiles flips one bit in each of a node's files that match. It spares the given share at the start of each.
func (t *trial) rotFiles(m *rig.Machine, pattern string, spared float64) {
	paths, err := filepath.Glob(m.Path("data", pattern))
	rig.Must(err)
	var rotted int
	for _, path := range paths {
		if t.flipABit(path, spared) {
			rotted++
		}
	}
	if rotted == 0 {
		rig.Fail("%s has no %s that could rot", m.Name, pattern)
	}
}

// flipABit returns false if the file is empty, or a running node has deleted it.
func (t *trial) flipABit(path string, spared float64) bool {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if os.IsNotExist(err) {
		return false
	}
	rig.Must(err)
	defer file.Close()
	content, err := io.ReadAll(file)
	rig.Must(err)
	content = bytes.TrimRight(content, "\x00") // which may be room made in advance
	if len(content) == 0 {
		return false
	}
	first := int(spared * float64(len(content)))
	at := first + t.IntN(len(content)-first)
	_, err = file.WriteAt([]byte{content[at] ^ 1<<t.IntN(8)}, int64(at))
	rig.Must(err)
	return true
}
