// Package adversary attacks real ledgers with valid keys.
//
// The simulation breaks machines and links, and all its parties are honest. Here
// nothing breaks, and one party lies: it sends well-formed, signed messages of every
// type, with values that are copied from true ones, changed a little, or at some
// boundary. It knows the messages' types and almost nothing of the rules.
//
// A story follows from its seed. Four regions trade, by boats that may be slow, while
// the trustees change keys and nodes. Then, once or twice:
//
//  1. The adversary attacks. No region may panic, halt an honest peer, pass its cap,
//     touch an account that is not the adversary's, or do work out of proportion.
//  2. The manual's cure is applied, and reaches the regions one by one.
//  3. The old keys try again, and must change nothing.
//  4. Every true export must have settled once, the audits must pass, and every
//     feature must work for every member.
//
// # What a thief can still do
//
// docs/security.md gives the main powers of each thief. These are the rarer ones, and their bounds. The
// stories do not play them all.
//
// A member, or the thief of her phone:
//
//   - One account and all its purses cannot fill 256 GB in a week. Together, the purses can send abroad no
//     more than one account can.
//   - Emptying the reserve of a region's travellers takes over a thousand purses, or six for days while space
//     is short.
//   - If thief and owner revoke each other's last keys, one at the home account and one at a purse, the
//     account is frozen until two registrars recover it.
//   - A revoked key learns no balance that it had not seen.
//   - Paying a sale twice draws nothing from the treasury. An adjustment lends only what the trustees sign
//     for.
//
// Officers and drafters:
//
//   - A registrar cannot use up another officer's id. A treasurer can use up the limit that he shares with
//     his colleagues, but cannot make another treasury ask for a top-up, which would reveal its balance.
//   - An operator can read another region's confirmation of its trade with hers. She and a treasurer can read
//     its alarm codes. The charter refuses a key that is both an operator's and another officer's.
//   - A drafter cannot have a draft shown against another charter, or pass off an amendment that keeps a
//     checkpoint key as the cure.
//
// One or two checkpoint keys:
//
//   - The thief signs labels for worthless parcels, and so takes an equal share of the region's quota at a
//     relay. He cannot keep another key's parcels off it, or stop a region from loading its own cargo with
//     junk on a drive.
//   - With the leader's key he keeps real parcels off a relay for 30 to 60 minutes, until another node seals
//     them.
//   - At most two machines are swapped out at once, so they and all the spares make no quorum.
//
// Three checkpoint keys:
//
//   - By inventing a purse, the thief can read those that it replaces, and cancel their pending payments. A
//     member's key serves him only while the purse does not know that it is revoked.
//   - While the region is being restored, he can bring back a cap that outlasts the cure
//     (journal/bugs/a-thief-can-revive-a-cap-during-a-restore.md).
//   - He can sign a false swap. It unseats no node in its own region, stops that region's cargo wherever it
//     is believed, and ends with the cure.
//   - Where a plain rotation of the keys has arrived, he can forge only indexes that were written before it
//     and are not yet received. He cannot halt a stream whose older records have all arrived.
//   - After the cure, he has no access to any purse, and no halt or number that he left hinders the new keys.
//
// A captured region:
//
//   - A network of level 1 with no cap allowed it a share that far exceeds all real money.
//   - With an accomplice in another region, it can block large payments from there to a third, and small ones
//     too if his budget's alarm is ignored for weeks. That ends when the trustees take the money back or
//     begin a new generation there. It cannot do so without an accomplice.
//   - It can open 100,000 empty purses in each region until it is restarted, and halt its own streams.
//   - It writes some 160 GB a week to each region by cargo, and as much by its purses. It cannot use up the
//     space that is reserved for payments in under five days, or keep other regions' imports from their share
//     of the log.
//   - With a phone that one of its visitors once had, it can revoke her keys of that time. After another
//     region's restore, it can have keys revoked or accounts frozen there. That reaches only members who have
//     purses with it, unless the trustees accept its unproved word.
//   - It cannot make a member pay more for a purse's debt or a claim than came back to her from it.
package adversary

import (
	"fmt"
	"runtime/debug"
)

// A Role says whose keys the adversary has.
type Role string

// The roles. The trustees are the root of trust, so there is no cure for them, and
// their story ends with the attack.
const (
	Nodes      Role = "nodes" // three checkpoint keys of one region
	Member     Role = "member"
	Treasurer  Role = "treasurer"
	Registrar  Role = "registrar"
	Registrars Role = "registrars" // enough to recover an account
	Trustees   Role = "trustees"
)

// NodesAndFire is [Nodes], whose chief victim is also restored from a backup in the midst of the attack.
const NodesAndFire Role = "nodes+fire"

// Roles lists all but that.
var Roles = []Role{Nodes, Member, Treasurer, Registrar, Registrars, Trustees}

// A party is an adversary in one role.
type party interface {
	// attack sends one message, or one burst of like ones.
	attack()
	// cure begins what the manual says to do, and clearUp ends it, once every region has heard.
	cure()
	clearUp()
}

// How many steps each part of a story has.
const (
	calmSteps   = 40
	attackSteps = 120
	curedSteps  = 40
)

// Run tells one story to log, and returns the first thing that went wrong. It adds
// what the adversary sent to coverage.
func Run(role Role, seed uint64, coverage *Coverage, log func(format string, args ...any)) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case finding:
			err = cause
		default:
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	w := newWorld(seed, coverage, log)
	for range pick(w.dice, 1, 1, 2) {
		for range calmSteps {
			w.live()
		}
		adversary := w.rob(role)
		w.besiege(adversary, attackSteps)
		if role == NodesAndFire {
			w.burn(w.region(1), adversary)
		}
		if role == Trustees {
			break
		}
		w.log("the cure")
		adversary.cure()
		w.besiege(adversary, curedSteps)
		w.settle()
		adversary.clearUp()
		for range curedSteps {
			adversary.attack()
		}
		w.judgeSettlement()
		w.judgePurses()
		w.useEveryFeature()
	}
	if role != Trustees {
		w.judgeSettlement()
	}
	w.judgeHistories()
	return nil
}

func (w *world) rob(role Role) party {
	w.log("the keys of the %s are stolen", role)
	if role == Nodes || role == NodesAndFire {
		return newThief(w)
	}
	return newInsider(w, role)
}

func (w *world) besiege(adversary party, steps int) {
	for range steps {
		if w.chance(0.5) {
			adversary.attack()
		} else {
			w.live()
		}
	}
}

// A finding is the panic that ends a story in which a promise was broken.
type finding string

func (f finding) Error() string { return string(f) }

func fail(format string, args ...any) { panic(finding(fmt.Sprintf(format, args...))) }

// must is for what can fail only if the story itself is wrong.
func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
