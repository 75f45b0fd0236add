package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Two officers suspend a third until the trustees decide. See journal/suspensions.md.
//
// An officer serves if the charter names her key in this region, and it is not suspended. Rights of office go by who serves.
//
// An [order.Suspend] needs the signature of a serving registrar or treasurer. It is refused, by the first that applies, as
//
//   - [NotAnOfficer], if the charter gives the key no office here, or no other such officer has signed;
//   - [AlreadySuspended];
//   - [Superseded], if the key has been suspended more often than the order says;
//   - [OneSuspension], if each of those other signers has signed a suspension that stands.
//
// Otherwise it becomes the request of each signer who is free, in place of any that she had. If two keys now have a request about
// that officer, within [order.RequestLife] of the present, the officer is suspended, they have signed that, and those requests are spent.
// A request also ends when its signer is suspended or ceases to be a registrar or treasurer, or its officer leaves the region's offices.
//
// A suspension stands until an [order.Reinstate] names its number, or an amendment leaves the key no office here.
// Nothing that befalls its signers ends it. A reinstatement is refused as [NotSuspended], or for another number as [Superseded].
//
// While it stands, the key counts for nothing on the treasury's orders, though a retry still gets its first answer. Its proposals,
// hand-overs, invitations and letters are void, and from level 5 its proposals stay so.
// Suspending a treasurer ends the treasury's standing allowances, and revokes all the
// keys that read it. Suspending another revokes only her own. A follower that she named in the charter's stead is dropped for good.
// Suspending the last operator who serves resumes the links. No member's account is touched.
//
// A fence lets a suspension through, and not a reinstatement. A hold lets neither through.

// suspensionTable has [Suspensions] under 0, and under a key how often it has been suspended.
const suspensionTable Table = 150

// Suspensions are those that stand, and the requests that wait. An officer has at most one of each to her name.
type Suspensions struct {
	Standing []Suspension
	Requests []SuspensionRequest
}

// A Suspension takes every right of office from a key.
type Suspension struct {
	Officer charter.Key
	Number  uint32 // 1 for the key's first
	Since   charter.Time
	By      []charter.Key
}

// A SuspensionRequest is one officer's word, which waits for another's.
type SuspensionRequest struct {
	Officer, By charter.Key
	Made        charter.Time
}

func (s *Suspensions) code(c *coder) {
	list(c, &s.Standing, func(standing *Suspension) {
		c.fixed(standing.Officer[:])
		number(c, &standing.Number)
		number(c, &standing.Since)
		list(c, &standing.By, func(signer *charter.Key) { c.fixed(signer[:]) })
	})
	list(c, &s.Requests, func(request *SuspensionRequest) {
		c.fixed(request.Officer[:])
		c.fixed(request.By[:])
		number(c, &request.Made)
	})
}

// Waits reports whether the request still counts. One from a date that has since been put back lapses too.
func (r SuspensionRequest) Waits(now charter.Time) bool {
	return max(now-r.Made, r.Made-now) <= charter.Time(order.RequestLife.Milliseconds())
}

// Keys returns those that are suspended.
func (s Suspensions) Keys() (keys []charter.Key) {
	for _, standing := range s.Standing {
		keys = append(keys, standing.Officer)
	}
	return keys
}

func (s Suspensions) signedBy(key charter.Key) bool {
	return slices.ContainsFunc(s.Standing, func(standing Suspension) bool { return slices.Contains(standing.By, key) })
}

// Suspensions returns the region's. Some of the requests may have lapsed.
func (v View) Suspensions() (all Suspensions) {
	v.get(suspensionTable, key(0), &all)
	return all
}

// TimesSuspended counts a key's suspensions, with any that stands.
func (v View) TimesSuspended(officer charter.Key) uint32 {
	times, _ := v.count(suspensionTable, officer[:])
	return uint32(times)
}

// Suspended returns the keys that are. The caller may keep the slice, and must not change it.
func (l *Ledger) Suspended() []charter.Key { return l.offices.suspended }

// inOffice is [Ledger.home] with only the officers who serve.
func (l *Ledger) inOffice() *charter.Region { return l.home().Without(l.offices.suspended) }

func (l *Ledger) saveSuspensions(all Suspensions) {
	l.put(suspensionTable, key(0), &all)
	l.offices.suspended = all.Keys()
}

func (l *Ledger) suspend(signed *order.Signed, asked order.Suspend) (number uint64, refusal Refusal) {
	all, times := l.view.Suspensions(), l.view.TimesSuspended(asked.Officer)
	signers := slices.DeleteFunc(l.EntitledSigners(signed), func(key charter.Key) bool { return key == asked.Officer })
	switch {
	case !l.home().HasOfficer(asked.Officer) || len(signers) == 0:
		return 0, NotAnOfficer
	case slices.Contains(l.offices.suspended, asked.Officer):
		return 0, AlreadySuspended
	case asked.After < times:
		return 0, Superseded
	}
	if signers = slices.DeleteFunc(signers, all.signedBy); len(signers) == 0 {
		return 0, OneSuspension
	}
	for _, signer := range signers {
		all.Requests = slices.DeleteFunc(all.Requests, func(r SuspensionRequest) bool { return r.By == signer || !r.Waits(l.now) })
		all.Requests = append(all.Requests, SuspensionRequest{asked.Officer, signer, l.now})
	}
	begun := Suspension{Officer: asked.Officer, Number: times + 1, Since: l.now}
	for _, request := range all.Requests {
		if request.Officer == asked.Officer {
			begun.By = append(begun.By, request.By)
		}
	}
	if len(begun.By) < order.SuspensionQuorum {
		l.saveSuspensions(all)
		return 0, Accepted
	}
	l.beginSuspension(all, begun)
	return uint64(begun.Number), Accepted
}

func (l *Ledger) beginSuspension(all Suspensions, begun Suspension) {
	officer := begun.Officer
	all.Standing = append(all.Standing, begun)
	all.Requests = slices.DeleteFunc(all.Requests, func(r SuspensionRequest) bool { return r.Officer == officer || r.By == officer })
	l.saveSuspensions(all)
	l.putCount(suspensionTable, officer[:], uint64(begun.Number))
	isTreasurer := slices.Contains(l.home().Treasurers, officer)
	// Any allowance may be a thief's who has a treasurer's key, and there may be nobody left to end it.
	l.endOffice([]charter.Key{officer}, isTreasurer, func(charter.Key) bool { return isTreasurer })
	if follower := l.view.Follower(); follower.Operator == officer {
		l.putFollower(follower)
	}
	if slices.Contains(l.home().Operators, officer) && len(l.inOffice().Operators) == 0 {
		l.SetPaused(l.offices.pauses.Changes, false, nil) // Nobody is left who could.
	}
}

func (l *Ledger) reinstate(word order.Reinstate) Refusal {
	switch {
	case !slices.Contains(l.offices.suspended, word.Officer):
		return NotSuspended
	case word.Number != l.view.TimesSuspended(word.Officer):
		return Superseded
	}
	all := l.view.Suspensions()
	all.Standing = slices.DeleteFunc(all.Standing, func(s Suspension) bool { return s.Officer == word.Officer })
	l.saveSuspensions(all)
	if l.Level() >= charter.GateProposalsStayVoid {
		l.voidProposals(word.Officer)
	}
	return Accepted
}

// followSuspensions ends what an amendment has settled.
func (l *Ledger) followSuspensions() {
	all, home := l.view.Suspensions(), l.home()
	if len(all.Standing)+len(all.Requests) == 0 {
		return
	}
	all.Standing = slices.DeleteFunc(all.Standing, func(s Suspension) bool { return !home.HasOfficer(s.Officer) })
	all.Requests = slices.DeleteFunc(all.Requests, func(r SuspensionRequest) bool { return !home.HasOfficer(r.Officer) || !home.Approves(r.By) })
	l.saveSuspensions(all)
}
