package ledger

import (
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

// serving returns those of some keys that are registrars' now.
func (l *Ledger) serving(keys []charter.Key) []charter.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key charter.Key) bool { return !slices.Contains(l.home().Registrars, key) })
}

func (l *Ledger) invite(invite order.Invite, signers []charter.Key) Refusal {
	id := order.EnrolID(invite.Invitation)
	if l.view.Get(invitationTable, id[:]) != nil {
		return AlreadyInvited
	}
	invited := invitation{Key: invite.Invitation, Name: invite.Name, By: l.serving(signers)}
	if invite.Days != 0 {
		invited.Until = l.now + charter.Time(invite.Days)*day
		invited.UntilElapsed = l.elapsed + int64(invite.Days)*day
	}
	l.invitations[invited.Key] = true
	l.put(invitationTable, id[:], &invited)
	return Accepted
}

func (l *Ledger) enrol(o *order.Order, enrol order.Enrol) (uint64, Refusal) {
	var invited invitation
	if !l.view.get(invitationTable, o.ID[:], &invited) {
		broken("no invitation for enrolment %s", o.ID)
	}
	lapsed := invited.Until != 0 && (l.now > invited.Until || l.elapsed > invited.UntilElapsed)
	if invited.Withdrawn || lapsed || len(l.serving(invited.By)) == 0 {
		return 0, InvitationEnded
	}
	return l.open(order.Member{Key: enrol.Key, Name: invited.Name})
}

// withdraw tells a registrar who comes too late, since a stranger may then hold
// an account under a member's name.
func (l *Ledger) withdraw(withdraw order.Withdraw) Refusal {
	id := order.EnrolID(withdraw.Invitation)
	var invited invitation
	if !l.view.get(invitationTable, id[:], &invited) || invited.Key != withdraw.Invitation {
		return UnknownInvitation
	}
	for _, decided := range l.books.Decisions(charter.Treasury, id, 0) {
		if decided.Receipt.Refusal == Accepted && slices.Contains(decided.Signers, invited.Key) {
			return AlreadyEnrolled
		}
	}
	invited.Withdrawn = true
	l.put(invitationTable, id[:], &invited)
	return Accepted
}
