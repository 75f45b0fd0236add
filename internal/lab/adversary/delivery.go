package adversary

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
)

type delivery struct {
	to  *region
	raw []byte
}

// send hands a region a slice or a statement, and judges what it did.
func (t *thief) send(to *region, raw []byte) (taken bool) {
	t.sent = append(t.sent, delivery{to, raw})
	if t.stealthy && t.curedBy == 0 && t.wouldHalt(to, raw) {
		t.log("  he holds it back")
		return false
	}
	written := to.written
	lines := len(to.Books.Events)
	open := pendingToRobbed(to)
	err := t.take(to, raw)
	t.log("  r%d: %v", to.ID, err)
	taken = to.written > written
	if taken && t.voidAt(to) {
		fail("r%d has applied the cure, and takes cargo under the old keys", to.ID)
	}
	if taken && t.retiredAt(to) && !t.writtenInHisTime(raw) {
		fail("r%d has heard from later keys, and takes something new under retired ones", to.ID)
	}
	for _, event := range to.Books.Events[lines:] {
		t.judgeLine(to, event.Posting)
	}
	t.excuseIfClosed(to, open)
	return taken && err == nil
}

// wouldHalt tries cargo on a copy of a region's books.
func (t *thief) wouldHalt(to *region, raw []byte) bool {
	_, err := t.Open(to.ID, to.Books.Clone()).Take(raw)
	return errors.Is(err, ledger.ErrFork)
}

func (t *thief) voidAt(r *region) bool { return t.curedBy != 0 && r.Charter().Number >= t.curedBy }

// retiredAt reports whether, after a routine rotation, a region has a statement by keys
// that he lacks, and of the present generation.
func (t *thief) retiredAt(r *region) bool {
	peer, found := r.View.Peer(robbed)
	for held := range r.View.NoticesOf(ledger.Statement, robbed) {
		pair := must(certificate.ReopenNotice(held.Raw)).(*certificate.Statement).Pair(r.ID)
		if found && t.curedBy == 0 && t.secretOf(1, held.Epoch) == nil {
			return pair.Generation == peer.Generation
		}
	}
	return false
}

// writtenInHisTime reports whether cargo is a slice of indexes that the robbed region has used.
func (t *thief) writtenInHisTime(raw []byte) bool {
	header, err := certificate.Peek(raw)
	return err == nil && header.Checkpoint.Size <= t.region(robbed).Size(header.Checkpoint.Stream)
}

// judgeLine allows him the robbed region's purses, and what a standing allowance grants.
func (t *thief) judgeLine(in *region, line ledger.Posting) {
	account, _ := in.Account(line.Account)
	granted := slices.ContainsFunc(in.View.Standings(line.Account), func(s ledger.Standing) bool {
		return s.Region == robbed && !s.Ended && s.Granted <= s.Cap && line.Kind == ledger.Exported
	})
	if line.Amount <= 0 && account.Home.Region != robbed && !granted {
		fail("a forgery touches an account of r%d: %+v", in.ID, line)
	}
}
