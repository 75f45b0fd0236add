package sim

import (
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
)

// followLineage demands that every node which applies an order is of one lineage.
func (w *witness) followLineage(m *member, run consensus.Run) {
	lineage, err := consensus.ClusterIDOf(run.AppliedState)
	m.must(err, "reading a bookmark")
	if w.lineage == 0 && len(run.Entries) > 0 {
		w.lineage = lineage
	}
	if lineage != w.lineage && len(run.Entries) > 0 {
		m.fail("P10: %v applies entries of lineage %v, and its region is of %v", m, lineage, w.lineage)
	}
}

// tellLineage does what "init join" does for a new node, once its region has a
// lineage. The node may have been running without one, among any spares.
func (m *member) tellLineage() {
	if m.retired {
		return
	}
	if m.witness.lineage == 0 {
		m.after(second/4, m.tellLineage)
		return
	}
	pin, err := m.diskConfig().ReadPin()
	if err != nil || pin.ClusterID != 0 {
		return
	}
	running := m.boot != nil
	m.crash(false)
	config := m.diskConfig()
	config.FS = m.disk.log
	m.must(config.WritePin(consensus.Pin{ClusterID: m.witness.lineage}), "pinning")
	if running {
		m.note("running node told its lineage", m)
		m.start()
	}
}

// refusesDisk asks what a node asks before it opens its store. Only one whose
// disk or pin has been meddled with may refuse, and an operator then sees to it.
func (m *member) refusesDisk() bool {
	config := m.diskConfig()
	pin, err := config.ReadPin()
	if err == nil {
		err = config.CheckLog(pin)
	}
	return err != nil && m.refused(err)
}

// refused reports whether an error is one that meddling explains.
func (m *member) refused(err error) bool {
	if !m.meddled {
		m.fail("%v refuses its own disk: %v", m, err)
	}
	m.note("disk refused", m, err)
	m.crash(false)
	return true
}

// meddle notes that the node may need an operator, and sends for one.
func (m *member) meddle() {
	m.meddled = true
	m.after(m.between(0, 4*second), m.rejoin)
}

// rejoin does what node.Rejoin does, if the node refuses its disk or is shut out.
func (m *member) rejoin() {
	if !m.meddled || m.retired {
		return
	}
	if m.witness.lineage == 0 {
		m.after(second, m.rejoin)
		return
	}
	m.crash(false)
	m.meddled = false
	config := m.diskConfig()
	config.FS = m.disk.log
	pin, _ := config.ReadPin()
	if pin.ClusterID != m.witness.lineage {
		pin = consensus.Pin{ClusterID: m.witness.lineage}
		pin.Founding.Share = m.storedShare // Rejoin reads it from the store.
	}
	m.must(config.WritePin(pin), "pinning")
	// Rot can hide whose a log is, and then only the store beside it tells.
	err := config.CheckLog(pin)
	if !node.Foreign(err) && m.disk.foreign {
		_, err = m.tryDisk()
	}
	if node.Foreign(err) {
		if !m.disk.foreign {
			m.fail("%v refuses its own disk, though its pin is sound: %v", m, err)
		}
		m.note("foreign disk set aside", m)
		m.disk = m.swapData(m.disk, &backup{})
		m.forgetful = true
		m.unaware = false
	}
	m.start()
}
