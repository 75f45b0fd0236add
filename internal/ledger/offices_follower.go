package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

const followerTable Table = 104 // 0, the FollowerNote; 1, the Follower

// A Follower is a region's backup follower, as its charter and its operators have left it. No rule about money reads it.
type Follower struct {
	// Number counts the operators' grants.
	Number uint64
	// Card is the key that the charter named after so many Amendments. Another there takes Key's place.
	Card       charter.Key
	Amendments uint64
	// Key is the one that may follow: the Card, or a stand-in. The Operator is the last to have named it and the Recipients.
	Key, Operator charter.Key
	// Recipients are the public halves of the backup keys. They are not in the charter, since
	// whoever has them can add files to the copy.
	Recipients string
	// Awaited is false from when an operator gives the follower up until one has caught up.
	Awaited bool

	// Earlier, from level 5, are the last Recipients to have stood for [provenAfter], or else the first. The present
	// ones were named when the region had run for Changed milliseconds. The ledger alone sets these two.
	Earlier string `json:",omitempty"`
	Changed int64  `json:",omitempty"`
}

// provenAfter is how long backup keys must stand before a suspension of their operator leaves them alone.
// By then a monthly `backup verify` would have found a thief's, and the office may have let the earlier ones go.
const provenAfter = 31 * day

func (f *Follower) code(c *coder) {
	number(c, &f.Number, &f.Amendments)
	c.fixed(f.Card[:])
	c.fixed(f.Key[:])
	c.fixed(f.Operator[:])
	c.text(&f.Recipients)
	c.flag(&f.Awaited)
	if c.more(f.Earlier != "") {
		c.text(&f.Earlier)
		number(c, &f.Changed)
	}
}

// Follower returns zeros if none was ever recorded.
func (v View) Follower() (follower Follower) {
	v.get(followerTable, key(1), &follower)
	return follower
}

// ReplaceFollower is a compare-and-swap, so that a proposal which comes late undoes nothing.
func (l *Ledger) ReplaceFollower(was, next Follower) (replaced bool) {
	if replaced = l.Level() >= charter.GateFollowerCard && l.view.Follower() == was; replaced {
		next.Earlier, next.Changed = was.Earlier, was.Changed
		if next.Recipients != was.Recipients && was.Recipients != "" && l.Level() >= charter.GateGrantsEndWithKeys {
			if was.Earlier == "" || l.elapsed-was.Changed >= provenAfter {
				next.Earlier = was.Recipients
			}
			next.Changed = l.elapsed
		}
		l.putFollower(next)
	}
	return replaced
}

// putFollower drops a stand-in that a suspended operator named, since it may be a thief's, and brings back the backup keys that
// she replaced lately. Hers go with her stand-in. If she named none they stay too, since nothing else speaks against them.
// The row changes, so that the end of the suspension brings nothing back.
func (l *Ledger) putFollower(f Follower) {
	if slices.Contains(l.Suspended(), f.Operator) {
		switch {
		case f.Earlier == "" || l.elapsed-f.Changed >= provenAfter:
		case f.Key != f.Card:
			f.Recipients, f.Earlier = f.Earlier, ""
		default:
			f.Recipients, f.Earlier = f.Earlier+"\n"+f.Recipients, ""
		}
		if f.Key != f.Card {
			f.Key, f.Awaited = f.Card, false
		}
	}
	l.put(followerTable, key(1), &f)
}

// A FollowerNote is all that the books of level 3 know of the follower, whose grant is then in the nodes' homes.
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

// ReplaceFollowerNote is as [Ledger.ReplaceFollower].
func (l *Ledger) ReplaceFollowerNote(was, next FollowerNote) {
	if l.view.FollowerNote() == was {
		l.put(followerTable, key(0), &next)
	}
}
