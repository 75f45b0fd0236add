package api

import "sync"

// memoryRoom is the weight that each half of a memory holds. A unit is about 50 bytes.
const memoryRoom = 1 << 17

// A memory keeps the latest answers that were dear to work out and never change, for all of a node's readers.
// When its newer half is full it drops the older. The zero value is ready.
type memory[Key comparable, Value any] struct {
	mu           sync.Mutex
	newer, older map[Key]Value
	weight       int // of newer
}

// recall returns a key's value, and works that out if it must. It holds no lock meanwhile.
func (m *memory[Key, Value]) recall(key Key, workOut func() (value Value, weight int)) Value {
	m.mu.Lock()
	value, known := m.newer[key]
	if !known {
		value, known = m.older[key]
	}
	m.mu.Unlock()
	if known {
		return value
	}
	value, weight := workOut()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.newer == nil || m.weight+weight > memoryRoom {
		m.newer, m.older, m.weight = map[Key]Value{}, m.newer, 0
	}
	m.newer[key] = value
	m.weight += weight
	return value
}

// entryWeight is that of a key with a small value.
const entryWeight = 4
