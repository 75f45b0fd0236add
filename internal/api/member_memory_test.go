package api

import "testing"

func TestAMemoryKeepsTheLatestAnswersAndNoMoreThanItHasRoomFor(t *testing.T) {
	const perHalf = 8
	var m memory[int, int]
	workedOut := 0
	recall := func(key int) {
		if got := m.recall(key, func() (int, int) { workedOut++; return -key, memoryRoom / perHalf }); got != -key {
			t.Fatalf("%d gave %d", key, got)
		}
	}
	for key := range 100 {
		recall(key)
		recall(max(0, key-perHalf))
		if held := len(m.newer) + len(m.older); workedOut != key+1 || held > 2*perHalf {
			t.Fatalf("after %d keys, %d were worked out and %d are held", key+1, workedOut, held)
		}
	}
}
