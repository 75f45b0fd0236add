package certificate

import "fmt"

// Memory is a whole stream held in memory, for tests and tools. It may be read
// concurrently while nothing appends. The zero value is an empty stream whose
// secret is all zeros, and so hides nothing.
type Memory struct {
	secret   Secret
	salter   *Salter
	frontier Frontier
	leaves   []byte
	ends     []int // where each leaf ends in leaves
	kept     [64][]Hash
}

// NewMemory returns an empty stream that has a secret.
func NewMemory(secret Secret) Memory { return Memory{secret: secret} }

// Append adds a leaf and returns its index.
func (m *Memory) Append(leaf []byte) uint64 {
	if m.salter == nil {
		m.salter = NewSalter(m.secret)
	}
	m.leaves = append(m.leaves, leaf...)
	m.ends = append(m.ends, len(m.leaves))
	return m.frontier.Append(m.salter, leaf, func(t Subtree, hash Hash) {
		m.kept[t.Level] = append(m.kept[t.Level], hash)
	})
}

// Size is the number of records in the stream.
func (m *Memory) Size() uint64 { return m.frontier.Size() }

// Head returns the stream's size and root.
func (m *Memory) Head() Head { return m.frontier.Head() }

// Leaves implements [Storage].
func (m *Memory) Leaves(first, end uint64, visit func(leaf []byte) bool) error {
	if first > end || end > m.Size() {
		return fmt.Errorf("certificate: no leaves %v in a stream of %d", Interval{first, end}, m.Size())
	}
	start := 0
	if first > 0 {
		start = m.ends[first-1]
	}
	for _, stop := range m.ends[first:end] {
		if !visit(m.leaves[start:stop:stop]) {
			break
		}
		start = stop
	}
	return nil
}

// Secret implements [Storage].
func (m *Memory) Secret(uint32) (Secret, error) { return m.secret, nil }

// Kept implements [Storage].
func (m *Memory) Kept(t Subtree) (Hash, error) {
	if int(t.Level) >= len(m.kept) || t.Index >= uint64(len(m.kept[t.Level])) {
		return Hash{}, fmt.Errorf("certificate: no subtree %v in a stream of %d", t, m.Size())
	}
	return m.kept[t.Level][t.Index], nil
}
