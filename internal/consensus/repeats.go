package consensus

// A repeatFilter drops a forward that the network has repeated, with a sliding window like IPsec's. A node that
// sent a batch once tells its caller that the result is the only one, so the leader must not
// log it twice. One that is too far overtaken to tell is dropped too, and will be sent again.
type repeatFilter struct {
	highest uint64
	seen    uint64 // bit n stands for highest-n
}

func (w *repeatFilter) admit(serial uint64) bool {
	if serial > w.highest {
		w.seen <<= serial - w.highest
		w.highest = serial
	}
	bit := uint64(1) << (w.highest - serial) // zero beyond the window
	fresh := bit&^w.seen != 0
	w.seen |= bit
	return fresh
}
