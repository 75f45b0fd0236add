package ledger

// Anchoring turns on purses that have anchors. It is off until the drafting of corrections marks pairs as reconciled.
var Anchoring bool

func (l *Ledger) anchors() bool { return Anchoring && l.Switched() }
