package follower

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// Below level 4 only an operator's grant names the follower. The nodes keep it in their homes, and must
// agree on it with those of release 0.3. The activation takes it over into the ledger.

// A heldGrant is an operator's grant with its ancestry. Numbers cannot put grants in order,
// since a restore or a rollback takes them back, and nor can clocks.
type heldGrant struct {
	client.FollowerGrant
	// Nonce tells it from the same grant in a history that was forgotten. An earlier release's has none, and goes by its number.
	Nonce uint64 `json:"nonce,omitempty"`
	// Replaces has the ids of the grants before it, newest last.
	Replaces []uint64 `json:"replaces,omitempty"`
	// Copied has, in order, the lineages of which some follower has had a whole copy since the region last allowed none.
	// The ledger says so too, but only from level 3, and a rollback may take it back to before that.
	Copied []consensus.ClusterID `json:"copied,omitempty"`
}

// maxReplaced is how many grants a home may have missed, and still know the follower's for a newer one.
const maxReplaced = 32

// id is zero for no grant at all.
func (g heldGrant) id() uint64 { return binary.BigEndian.Uint64(g.Signature[:]) ^ g.Nonce }

// continues reports whether the grant is the one with that id, or is known to be later.
func (g heldGrant) continues(id uint64) bool {
	return id == 0 || id == g.id() || slices.Contains(g.Replaces, id)
}

// isLaterThan is false of two grants that nothing puts in order. noted is the id of the one that the ledger names.
func (g heldGrant) isLaterThan(other heldGrant, noted uint64) bool {
	if g.continues(noted) != other.continues(noted) {
		return g.continues(noted)
	}
	return g.id() != other.id() && g.continues(other.id()) || other.Nonce == 0 && g.Number > other.Number
}

// outranks also decides between those, since the nodes must agree.
func (g heldGrant) outranks(other heldGrant, noted uint64) bool {
	higher := cmp.Or(cmp.Compare(g.Number, other.Number), bytes.Compare(g.Signature[:], other.Signature[:]), cmp.Compare(g.Nonce, other.Nonce)) > 0
	return g.isLaterThan(other, noted) || higher && !other.isLaterThan(g, noted)
}

func (g heldGrant) replacedBy(next client.FollowerGrant, noted uint64) heldGrant {
	replaced := append(slices.Clone(g.Replaces), g.id())
	if !g.continues(noted) {
		replaced = append(replaced, noted)
	}
	if next.Follower == (charter.Key{}) {
		g.Copied = nil
	}
	return heldGrant{next, rand.Uint64(), replaced[max(0, len(replaced)-maxReplaced):], g.Copied}
}

func (g heldGrant) havingCopied(lineages ...consensus.ClusterID) heldGrant {
	g.Copied = slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.Copied, lineages))))
	return g
}

// followerNote is as far as this node has applied.
func (t *Tracker) followerNote() (note ledger.FollowerNote, err error) {
	err = t.replica.ViewStale(func(view ledger.View) error {
		note = view.FollowerNote()
		return nil
	})
	return note, err
}

// hasLapsed reports whether the nodes have lost a later grant, or this one's operator has left office.
func (t *Tracker) hasLapsed(grant heldGrant, note ledger.FollowerNote) bool {
	return !grant.continues(note.Grant) || !t.isOperator(grant.Operator)
}

// grantedFollower is awaited once it has had a whole copy of this lineage. A grant that has lapsed names no key.
func (t *Tracker) grantedFollower(note ledger.FollowerNote) ledger.Follower {
	own, grant := t.runner.Status().ClusterID, t.notebook.read().Grant
	mayBeOwn := func(lineage consensus.ClusterID) bool { return lineage != 0 && (lineage == own || own == 0) }
	granted := ledger.Follower{
		Number:  grant.Number,
		Awaited: mayBeOwn(consensus.ClusterID(note.AwaitedIn)) || grant.continues(note.Grant) && slices.ContainsFunc(grant.Copied, mayBeOwn),
	}
	if !t.hasLapsed(grant, note) {
		granted.Key, granted.Recipients, granted.Operator = grant.Follower, grant.Recipients, grant.Operator
	}
	return granted
}

func (t *Tracker) isOperator(key charter.Key) bool {
	region := t.replica.Charter().Region(t.replica.Region())
	return region != nil && slices.Contains(region.Operators, key)
}

// keepGrant takes a verified grant in place of any earlier one.
func (t *Tracker) keepGrant(ctx context.Context, grant client.FollowerGrant) error {
	held, note, err := t.newestGrant(ctx)
	if err != nil {
		return err
	}
	inForce := !t.hasLapsed(held, note)
	if inForce && held.FollowerGrant != grant && grant.Number <= held.Number {
		return fmt.Errorf("the grant must be numbered above %d", held.Number)
	}
	if !inForce || held.FollowerGrant != grant {
		held = held.replacedBy(grant, note.Grant)
	}
	if err := t.addBackupNotes(ctx, Notes{Grant: held}); err != nil {
		return err
	}
	if err := t.updateFollowerNote(ctx, 0); err != nil {
		return replica.ErrUnknown
	}
	if t.notebook.read().Grant.FollowerGrant != grant {
		return errors.New("another grant was made at the same time")
	}
	return nil
}

// newestGrant asks the other nodes first, since this one may have lost its notes, or been away.
func (t *Tracker) newestGrant(ctx context.Context) (held heldGrant, note ledger.FollowerNote, err error) {
	if err := t.host.CatchUp(ctx); err != nil {
		return held, note, err
	}
	if heard := t.swapBackupNotes(ctx); heard < charter.Majority {
		return held, note, fmt.Errorf("%w: fewer than three nodes said which follower is allowed", replica.ErrBusy)
	}
	note, err = t.followerNote()
	return t.notebook.read().Grant, note, err
}

// noteGrantCopied has the region wait for its follower from now on.
func (t *Tracker) noteGrantCopied(ctx context.Context, lineage consensus.ClusterID) error {
	if grant := t.notebook.read().Grant; grant.Follower != (charter.Key{}) && !slices.Contains(grant.Copied, lineage) {
		if err := t.addBackupNotes(ctx, Notes{Grant: grant.havingCopied(lineage)}); err != nil {
			return err
		}
	}
	return t.updateFollowerNote(ctx, lineage)
}

// updateFollowerNote returns once the ledger names the grant that is in force, and any lineage of which its follower has a whole copy.
func (t *Tracker) updateFollowerNote(ctx context.Context, copied consensus.ClusterID) error {
	for t.replica.Level() == charter.Level3 {
		was, err := t.followerNote()
		grant := t.notebook.read().Grant
		next := ledger.FollowerNote{Grant: grant.id()}
		if grant.Follower != (charter.Key{}) {
			next.AwaitedIn = cmp.Or(uint64(copied), was.AwaitedIn)
		}
		if err != nil || next == was || !grant.continues(was.Grant) {
			return err
		}
		if _, err := t.runner.Propose(ctx, replica.ProposeFollowerNote(was, next), consensus.Urgent); consensus.Failure(err) != nil {
			return replica.BusyOrUnknown(err)
		}
	}
	return nil
}
