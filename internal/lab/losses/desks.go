package losses

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Bea and her registrars give orders from several desks. An order or its answer may be lost, and it is then resent later.

// signSeen signs an order as our clients do, naming what its signer has just read.
func (w *world) signSeen(account charter.AccountID, body order.Body, secrets ...*charter.Secret) *order.Signed {
	r := w.region(home)
	return r.Naming(r.Sign(account, r.View.Replacing(body), secrets...), secrets...)
}

type desks struct {
	bea               person
	keys, invitations int // how many have been drawn
	errands           []errand
}

// An errand is an order that was signed at a desk.
type errand struct {
	wish
	signed              *order.Signed
	signedAt, decidedAt int // steps
	receipt             ledger.Receipt
	saved               bool // Its desk has had no answer.
}

// A wish is what an order is meant to do.
type wish struct {
	body        order.Body
	byRegistrar bool
	subject     subject
	force       force
	want        string // the subject's state afterwards
}

// A subject is one thing that orders can disagree about.
type subject struct {
	kind string
	key  charter.Key // of a device or an invitation
}

// A force says what becomes of an order that another has overtaken.
type force int

const (
	yields  force = iota // It changes nothing.
	stops                // It may take effect or be refused.
	revokes              // It takes effect.
)

const ended = "ended"

// wishes are written after "give:", "mislay:" or "unanswered:".
var wishes = map[string]func(*world) wish{
	"lower":      func(w *world) wish { return limitWish(order.SetLimit{Daily: 20}, 20, false) },
	"raise":      func(w *world) wish { return limitWish(order.SetLimit{Daily: 5000}, 5000, false) },
	"grant-low":  func(w *world) wish { return w.grantWish(20) },
	"grant-none": func(w *world) wish { return w.grantWish(0) },
	"allow":      func(*world) wish { return allowanceWish(allowanceCap) },
	"allow-more": func(*world) wish { return allowanceWish(2 * allowanceCap) },
	"disallow":   func(*world) wish { return endWish(order.EndStanding{Region: holder}) },
	"recall":     func(*world) wish { return endWish(order.SendHome{Region: holder}) },
	"freeze":     func(w *world) wish { return w.freezeWish(true) },
	"thaw":       func(w *world) wish { return w.freezeWish(false) },
	"add": func(w *world) wish {
		w.desks.keys++
		key := w.Secret("bea's device", w.desks.keys).Key()
		return wish{body: order.AddKey{Key: key}, subject: subject{"key", key}, want: "live"}
	},
	"revoke": func(w *world) wish {
		key := w.Secret("bea's device", w.desks.keys).Key()
		return wish{body: order.RevokeKey{Key: key}, subject: subject{"key", key}, force: revokes, want: ended}
	},
	"invite": func(w *world) wish {
		w.desks.invitations++
		key := w.Secret("invitation", w.desks.invitations).Key()
		return wish{body: order.Invite{Invitation: key, Name: "eve"}, byRegistrar: true, subject: subject{"invitation", key}, want: "live"}
	},
	"uninvite": func(w *world) wish {
		key := w.Secret("invitation", w.desks.invitations).Key()
		return wish{body: order.Withdraw{Invitation: key}, byRegistrar: true, subject: subject{"invitation", key}, force: revokes, want: ended}
	},
}

func limitWish(body order.Body, daily charter.Amount, byRegistrar bool) wish {
	return wish{body: body, byRegistrar: byRegistrar, subject: subject{kind: "limit"}, want: fmt.Sprint(daily)}
}

func (w *world) grantWish(daily charter.Amount) wish {
	return limitWish(order.GrantLimit{Account: w.desks.bea.Account, Daily: daily}, daily, true)
}

func allowanceWish(most charter.Amount) wish {
	return wish{body: order.Standing{Region: holder, Cap: most, Low: 1, High: 1}, subject: subject{kind: "allowance"}, want: fmt.Sprint(most)}
}

func endWish(body order.Body) wish {
	return wish{body: body, subject: subject{kind: "allowance"}, force: stops, want: ended}
}

func (w *world) freezeWish(frozen bool) wish {
	freeze := order.Freeze{Account: w.desks.bea.Account, Frozen: frozen}
	return wish{body: freeze, byRegistrar: true, subject: subject{kind: "freeze"}, want: fmt.Sprint(frozen)}
}

// state is what a reader finds of a subject. A limit is the one that holds once any raise has waited.
func (w *world) state(of subject) string {
	r, account := w.region(home), w.account(w.desks.bea)
	live := false
	switch of.kind {
	case "limit":
		const twoDays = 48 * 60 * 60 * 1000
		return fmt.Sprint(account.Limit.At(w.Now + twoDays))
	case "freeze":
		return fmt.Sprint(account.Frozen)
	case "allowance":
		if terms := r.View.Standings(account.ID); len(terms) > 0 && !terms[0].Ended {
			return fmt.Sprint(terms[0].Cap)
		}
	case "key":
		live = r.MayRead(account.ID, of.key)
	case "invitation":
		for invited := range r.View.Invitations(charter.Key{}, r.Charter().Region(home), w.Now, 0) {
			live = live || invited.Key == of.key && !invited.Ended
		}
	}
	if live {
		return "live"
	}
	return ended
}

// openDesks gives Bea an account and a purse.
func (w *world) openDesks() bool {
	w.desks.bea = enrol(w.region(home), "bea", adasFunds)
	return w.submit(w.sign(w.desks.bea, order.LoadPurse{Region: holder, Amount: laterLoad}))
}

// runErrand signs an order, which may not arrive, and whose answer may not come back.
func (w *world) runErrand(of func(*world) wish, arrives, answered bool) bool {
	e := errand{wish: of(w), signedAt: w.step, saved: !answered}
	if e.byRegistrar {
		e.signed = w.signSeen(charter.Treasury, e.body, w.Regions[home].Registrars...)
	} else {
		e.signed = w.signSeen(w.desks.bea.Account, e.body, w.desks.bea.secret)
	}
	w.desks.errands = append(w.desks.errands, e)
	if arrives {
		w.present(&w.desks.errands[len(w.desks.errands)-1])
	}
	return true
}

// resend finishes the oldest saved order, or the newest.
func (w *world) resend(newest bool) bool {
	var next *errand
	for i, e := range w.desks.errands {
		if e.saved && (next == nil || newest) {
			next = &w.desks.errands[i]
		}
	}
	if next != nil {
		w.present(next)
		next.saved = false
	}
	return next != nil
}

// present submits an errand's order, and judges what that does.
func (w *world) present(e *errand) {
	before, hindered := w.state(e.subject), w.hinders(e.wish)
	receipt, _, err := w.region(home).Submit(e.signed)
	after := w.state(e.subject)
	detail := []any{fmt.Sprintf("%T", e.body), before, after, receipt.Refusal.Code(), err}
	demand(err == nil, "desks: an order gets no answer", detail...)
	if e.decidedAt != 0 {
		demand(receipt == e.receipt && after == before, "desks: an order is decided twice", detail...)
		return
	}
	overtaken := w.decidedSince(e, func(s subject) bool { return s == e.subject })
	// An account's keys may count as one subject.
	contested := overtaken || e.subject.kind == "key" && w.decidedSince(e, func(s subject) bool { return s.kind == "key" })
	e.receipt, e.decidedAt = receipt, w.step

	accepted := receipt.Refusal == ledger.Accepted
	demand(accepted && after == e.want || !accepted && after == before, "desks: an answer is not what happened", detail...)
	demand(e.force != revokes || after == ended, "desks: a revocation does not take effect", detail...)
	demand(e.force != yields || !overtaken || after == before, "desks: an old order undoes a newer one", detail...)
	demand(contested || hindered || accepted || e.force != yields && after == ended, "desks: an order that nothing has overtaken is refused", detail...)
}

// decidedSince reports whether an order about some subjects has counted since another was signed.
// A stop counts though it found nothing to stop.
func (w *world) decidedSince(e *errand, about func(subject) bool) bool {
	return slices.ContainsFunc(w.desks.errands, func(other errand) bool {
		counts := other.receipt.Refusal == ledger.Accepted || other.force != yields && other.receipt.Refusal != ledger.Superseded
		return other.decidedAt > e.signedAt && counts && about(other.subject)
	})
}

// hinders reports whether the account's state is reason enough to refuse an order.
func (w *world) hinders(wanted wish) bool {
	account := w.account(w.desks.bea)
	live := slices.DeleteFunc(slices.Clone(account.Keys), func(held ledger.AccountKey) bool { return held.Revoked })
	full := wanted.subject.kind == "key" && len(live) >= certificate.MaxKeys
	return wanted.force == yields && !wanted.byRegistrar && (account.Frozen || full)
}

// emptyOutboxes resends all that is still saved.
func (w *world) emptyOutboxes() {
	for slices.ContainsFunc(w.desks.errands, func(e errand) bool { return e.saved }) {
		w.tick()
		w.resend(false)
	}
}
