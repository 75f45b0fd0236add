package outbox

import (
	"context"
	"errors"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

// An order without --not-after expires at the end of the next hour, so that whoever
// holds its bytes cannot send it months later. The deadline is part of the order, so a later
// retry is another order, and the node answers it with the first one's receipt: see [Outbox.submit].

const hour = charter.Time(time.Hour / time.Millisecond)

func defaultDeadline(now charter.Time) charter.Time { return now - now%hour + 2*hour }

// expiresByDefault is false for an order whose id is fixed, which could never be
// given again if it expired, and for a revocation, which is better late than never.
func (f Flags) expiresByDefault(body order.Body) bool {
	return f.NotAfter == Deadline{} && !f.derived && body.Kind() != order.KindRevokeKey
}

// withDefaultDeadline goes by this machine's clock if the region is slow to tell its time.
// The worst that a wrong clock or era can then do is to have the order turned away.
func (b *Outbox) withDefaultDeadline(by *keyring.Actor, unsent *order.Signed, box contents) (*order.Signed, error) {
	dated := unsent.Order
	if saved := box.Under(unsent); saved != nil {
		dated.NotAfter, dated.Era = saved.NotAfter, saved.Era
		return dated.Sign(by.Key.Secret)
	}
	ctx, cancel := context.WithTimeout(b.Ctx, min(b.Timeout/2, 2*office.DraftPatience))
	defer cancel()
	now, err := by.Time(ctx)
	if err != nil {
		now = client.Readiness{Time: charter.TimeOf(time.Now())}
	}
	dated.NotAfter, dated.Era = defaultDeadline(now.Time), now.Era
	return dated.Sign(by.Key.Secret)
}

// lookIntoConflict says what became of the order that has an id, if the key may know.
func (b *Outbox) lookIntoConflict(by *keyring.Actor, signed *order.Signed, conflict *failure.Error) (client.Receipt, error) {
	decided, err := by.Order(b.Patience(), by.AccountID, signed.ID)
	switch {
	case err != nil && conflict.Unexplained:
		return decided, mayBeItsOwnRetry(signed)
	case err != nil:
		return decided, conflict
	case decided.Refusal != "":
		conflict.Hinting("that order was refused at %s: %s", describe.When(decided.Time), decided.Refusal)
	default:
		conflict.Hinting("that order was applied at %s", describe.When(decided.Time))
	}
	if conflict.Unexplained {
		return b.guessDeadline(by, signed, decided.Time)
	}
	return client.Receipt{}, conflict
}

// guessDeadline sends an order under each deadline that it may have had by default, if it was
// decided at some time. Its id has been decided, so nothing that is sent here can be applied.
func (b *Outbox) guessDeadline(by *keyring.Actor, signed *order.Signed, decided charter.Time) (client.Receipt, error) {
	latest := defaultDeadline(decided)
	for _, notAfter := range []charter.Time{latest, latest - hour, 0} {
		guess := signed.Order
		guess.NotAfter, guess.Era = notAfter, 0
		earlier, err := guess.Sign(by.Key.Secret)
		if err != nil {
			return client.Receipt{}, err
		}
		receipt, err := by.Submit(b.Patience(), earlier)
		problem, failed := errors.AsType[*client.Problem](err)
		if !failed {
			return receipt, err
		} else if problem.Code != client.CodeIDConflict {
			return receipt, b.explain(problem, earlier, problem.Receipt == nil, false)
		}
	}
	return client.Receipt{}, mayBeItsOwnRetry(signed)
}

// mayBeItsOwnRetry is all that can be said of a conflict that an older node has left unexplained.
func mayBeItsOwnRetry(signed *order.Signed) *failure.Error {
	f := failure.Unknownf("an order has been decided under that id, and it may be this one under another deadline. This attempt changed nothing.")
	f.ID = signed.ID.String()
	return f.Hinting(`the region's nodes will tell once they are upgraded. Until then, see "islandline receipt %s" and the history`, f.ID)
}
