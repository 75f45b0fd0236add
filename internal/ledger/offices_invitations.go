package ledger

import (
	"fmt"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const day = 24 * 60 * 60 * 1000

// An invitation needs no mark of use. It can sign under one id only, so the
// receipt under that id is the mark.
type invitation struct {
	Key   charter.Key
	Name  string
	Until charter.Time // zero for ever
	// UntilElapsed ends it too, in case it was made while the date was ahead.
	UntilElapsed int64
	Withdrawn    bool
	// By has the registrars who signed it. It is good only while one of them serves.
	By []charter.Key
}

func (i *invitation) code(c *coder) {
	c.fixed(i.Key[:])
	c.text(&i.Name)
	number(c, &i.Until)
	number(c, &i.UntilElapsed)
	c.flag(&i.Withdrawn)
	list(c, &i.By, func(registrar *charter.Key) { c.fixed(registrar[:]) })
}

func (i *invitation) ended(in *charter.Region, now charter.Time, elapsed int64) bool {
	lapsed := i.Until != 0 && (now > i.Until || elapsed > i.UntilElapsed)
	return i.Withdrawn || lapsed || charter.CountAmong(in.Registrars, i.By) == 0
}

// serving returns those of some keys that are registrars' now.
func (l *Ledger) serving(keys []charter.Key) []charter.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key charter.Key) bool { return !slices.Contains(l.inOffice().Registrars, key) })
}

func (l *Ledger) invite(invite order.Invite, signers []charter.Key) Refusal {
	id := order.EnrolID(invite.Invitation)
	if l.view.Get(invitationTable, id[:]) != nil {
		return AlreadyInvited
	}
	if l.view.barred(order.KindInvite, charter.Treasury, invite.Invitation) {
		return InvitationEnded
	}
	if !l.admit(signers, 1) {
		return Overflow
	}
	invited := invitation{Key: invite.Invitation, Name: invite.Name, By: l.serving(signers)}
	if invite.Days != 0 {
		invited.Until = l.now + charter.Time(invite.Days)*day
		invited.UntilElapsed = l.elapsed + int64(invite.Days)*day
	}
	l.offices.invitations[invited.Key] = true
	l.put(invitationTable, id[:], &invited)
	return Accepted
}

func (l *Ledger) enrol(o *order.Order, enrol order.Enrol) (uint64, Refusal) {
	var invited invitation
	if !l.view.get(invitationTable, o.ID[:], &invited) {
		broken("no invitation for enrolment %s", o.ID)
	}
	if invited.ended(l.inOffice(), l.now, l.elapsed) {
		return 0, InvitationEnded
	}
	return l.open(order.Member{Key: enrol.Key, Name: invited.Name})
}

// ErrInviterSuspended is no refusal, since that would use up the invitation's one id, and a reinstatement makes it good again.
var ErrInviterSuspended = fmt.Errorf("%w: the registrar who gave the invitation is suspended; ask a registrar for another", ErrNotEntitled)

// awaitsReinstatement reports whether an enrolment was refused for nothing but a suspension.
func (l *Ledger) awaitsReinstatement(o *order.Order, refusal Refusal) bool {
	if refusal != InvitationEnded || o.Body.Kind() != order.KindEnrol || l.Level() < charter.GateInvitationsWait {
		return false
	}
	var invited invitation
	return l.view.get(invitationTable, o.ID[:], &invited) && !invited.ended(l.home(), l.now, l.elapsed)
}

// withdraw tells a registrar who comes too late, since a stranger may then hold
// an account under a member's name.
func (l *Ledger) withdraw(withdraw order.Withdraw) Refusal {
	id := order.EnrolID(withdraw.Invitation)
	var invited invitation
	if !l.view.get(invitationTable, id[:], &invited) || invited.Key != withdraw.Invitation {
		return UnknownInvitation
	}
	if l.view.openedBy(invited.Key) != 0 {
		return AlreadyEnrolled
	}
	invited.Withdrawn = true
	l.put(invitationTable, id[:], &invited)
	return Accepted
}

// openedBy returns the account that an invitation has opened, or zero.
func (v View) openedBy(invitation charter.Key) charter.AccountID {
	for _, decided := range v.officialOrders(order.EnrolID(invitation)) {
		if decided.Receipt.Refusal == Accepted && slices.Contains(decided.Signers, invitation) {
			return charter.AccountID(decided.Receipt.Number)
		}
	}
	return 0
}

// An Invitation is one that a registrar has made, and what has become of it.
type Invitation struct {
	Key   charter.Key
	Name  string
	By    []charter.Key
	Until charter.Time // zero for ever
	// Opened is the account that it opened, or zero. If none, it still can unless it has Ended.
	Opened charter.AccountID
	Ended  bool
}

// Invitations yields those whose keys come after one, as they stand at some time.
func (v View) Invitations(afterKey charter.Key, in *charter.Region, now charter.Time, elapsed int64) iter.Seq[Invitation] {
	from := order.EnrolID(afterKey)
	return func(yield func(Invitation) bool) {
		for i := range rows[invitation](v, invitationTable, after(from[:]), nil) {
			if !yield(Invitation{i.Key, i.Name, i.By, i.Until, v.openedBy(i.Key), i.ended(in, now, elapsed)}) {
				return
			}
		}
	}
}
