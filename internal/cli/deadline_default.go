package cli

import (
	"context"
	"errors"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// An order without --not-after expires at the end of the next hour, so that whoever
// holds its bytes cannot send it months later. The deadline is part of the order, and a
// retry must repeat it. It falls on the hour so that any machine can find it from the receipt's time.

const hour = charter.Time(time.Hour / time.Millisecond)

func defaultDeadline(now charter.Time) charter.Time { return now - now%hour + 2*hour }

// expiresByDefault is false for an order whose id is fixed, which could never be
// given again if it expired, and for a revocation, which is better late than never.
func (f orderFlags) expiresByDefault(body order.Body) bool {
	return f.NotAfter == deadline{} && !f.derived && body.Kind() != order.KindRevokeKey
}

// withDefaultDeadline goes by this machine's clock if the region is slow to tell its time.
// The worst that a wrong clock or era can then do is to have the order turned away.
func (s *session) withDefaultDeadline(by *actor, unsent *order.Signed) (*order.Signed, error) {
	dated := unsent.Order
	if saved := s.readOutbox().under(unsent); saved != nil {
		dated.NotAfter, dated.Era = saved.NotAfter, saved.Era
		return dated.Sign(by.key.Secret)
	}
	ctx, cancel := context.WithTimeout(s.ctx, min(s.Timeout/2, 2*draftPatience))
	defer cancel()
	now, err := by.Time(ctx)
	if err != nil {
		now = client.Readiness{Time: charter.TimeOf(time.Now())}
	}
	dated.NotAfter, dated.Era = defaultDeadline(now.Time), now.Era
	return dated.Sign(by.key.Secret)
}

// replayEarlier is for an id that belongs to another order, which may be this one under an earlier
// default deadline or none. The id has been decided, so nothing that is sent here can be applied.
func (s *session) replayEarlier(by *actor, signed *order.Signed, conflict error) (client.Receipt, error) {
	decided, err := by.Order(s.patience(), by.account, signed.ID)
	if err != nil {
		return decided, s.explainUnsent(err, signed, true, true)
	}
	latest := defaultDeadline(decided.Time)
	for _, notAfter := range []charter.Time{latest, latest - hour, 0} {
		guess := signed.Order
		guess.NotAfter, guess.Era = notAfter, 0
		earlier, err := guess.Sign(by.key.Secret)
		if err != nil {
			return client.Receipt{}, err
		}
		receipt, err := by.Submit(s.patience(), earlier)
		problem, failed := errors.AsType[*client.Problem](err)
		if !failed {
			return receipt, err
		} else if problem.Code != client.CodeIDConflict {
			return receipt, s.explain(problem, earlier, problem.Receipt == nil, false)
		}
	}
	if decided.Refusal != "" {
		return client.Receipt{}, failureOf(conflict).hinting("that order was refused at %s: %s", when(decided.Time), decided.Refusal)
	}
	return client.Receipt{}, failureOf(conflict).hinting("that order was applied at %s", when(decided.Time))
}
