package consensus

// ReplayAll applies all of a stopped node's log, and returns where that ends. Unless it is whole, the node once held more.
func ReplayAll(config DiskConfig, machine Machine) (term, index uint64, whole bool, err error) {
	replayed, err := Replay(config, machine, true)
	if err != nil {
		return 0, 0, false, err
	}
	end, err := PlaceOf(machine.Bookmark())
	return end.Term, end.Index, !replayed.Incomplete, err
}
