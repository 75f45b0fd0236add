package ledger

import "kestrelsound.coop/islandline/charter"

const followerTable Table = 104 // 0

// A FollowerNote is what every backup and snapshot must know of the region's backup follower.
// No rule about money reads it. The books have none below level 3.
type FollowerNote struct {
	// Grant is the id of the newest grant, which may be one that allows no follower.
	Grant uint64
	// AwaitedIn is the lineage of which a follower has had a whole copy, or zero once none is allowed.
	AwaitedIn uint64
}

func (f *FollowerNote) code(c *coder) { number(c, &f.Grant, &f.AwaitedIn) }

// FollowerNote returns zeros if none was ever made.
func (v View) FollowerNote() (note FollowerNote) {
	v.get(followerTable, key(0), &note)
	return note
}

// ReplaceFollowerNote is a compare-and-swap, so that a proposal which comes late undoes nothing.
func (l *Ledger) ReplaceFollowerNote(was, next FollowerNote) {
	if l.Level() >= charter.Level3 && l.view.FollowerNote() == was {
		l.put(followerTable, key(0), &next)
	}
}
