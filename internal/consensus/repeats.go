package consensus

// A repeatFilter is an anti-replay window, like IPsec's, for the batches that a follower
// forwards. A node that sent a batch once tells its caller that the result is the only
// one, so the leader must not log it twice if the network repeats it. A batch too old
// for the window is dropped too, and its sender will send it again.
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
