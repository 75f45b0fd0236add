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
