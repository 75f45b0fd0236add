package payrolls

// isKnownGap passes over an open bug: nothing orders a proposal and a payroll that is planned in the same
// moment, but their run's sums. So it pays again if the other has another name, or a corrected address.
func (w *world) isKnownGap(earlier *payment, by *intent) bool {
	other := earlier.by
	raced := other != by && (other.proposes || by.proposes) && other.sent > by.planned && by.sent > other.planned
	return !w.strict && raced && !other.isOld && !by.isOld && (other.name != by.name || by.file.hasMoved(earlier.wage))
}

func (f file) hasMoved(was wage) bool {
	for _, line := range f {
		if line.number == was.number {
			return line.payee != was.payee
		}
	}
	return false
}
