package consensus

import (
	"bytes"
	"testing"
)

// traffic returns a sample of what nodes say to each other, one of each kind.
func traffic(t testing.TB) (samples [][]byte) {
	r, seen := newRegion(t, 1), map[[3]int]bool{}
	r.tamper = func(_ NodeID, m *Message) bool {
		if kind := [3]int{int(m.kind), int(m.raft.GetType()), len(m.raft.GetEntries())}; !seen[kind] {
			seen[kind], samples = true, append(samples, m.Append(nil))
		}
		return true
	}
	_, n, _, _, _ := r.settle()
	n.offer("bulk", Bulk)
	n.read()
	n.commit("urgent")
	return samples
}

func FuzzAMessageDecodesToWhatEncodesIt(f *testing.F) {
	for _, sample := range traffic(f) {
		f.Add(sample)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := decodeMessage(1, 2, data)
		if err != nil {
			return
		}
		if again := m.Append(nil); !bytes.Equal(again, data) {
			t.Fatalf("%x came back as %x", data, again)
		}
		for _, entry := range m.raft.GetEntries() {
			_, _ = decodeEntry(entry) // It may refuse, but not panic.
		}
	})
}

func FuzzABookmarkDecodesToWhatEncodesIt(f *testing.F) {
	leader, _, _, _, _ := newRegion(f, 1).settle()
	f.Add(leader.diary.AppliedState())
	f.Fuzz(func(t *testing.T, data []byte) {
		if at, err := decodeAppliedState(data); err == nil && len(data) > 0 && !bytes.Equal(data, at.encode()) {
			t.Fatalf("%x came back as %x", data, at.encode())
		}
	})
}
