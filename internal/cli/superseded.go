package cli

import (
	"fmt"
	"os"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// supersedes reports whether an order undoes an earlier one, or takes its place.
func supersedes(later, earlier *order.Signed) bool {
	if later.Region != earlier.Region || later.Account != earlier.Account {
		return false
	}
	switch was := earlier.Body.(type) {
	case order.Freeze:
		now, same := later.Body.(order.Freeze)
		return same && now.Account == was.Account
	case order.Recover:
		now, same := later.Body.(order.Recover)
		return same && now.Account == was.Account
	case order.RevokeKey:
		added, adds := later.Body.(order.AddKey)
		revoked, revokes := later.Body.(order.RevokeKey)
		return adds && added.Key == was.Key || revokes && revoked == was
	case order.AddKey:
		added, adds := later.Body.(order.AddKey)
		return adds && added.Key == was.Key || later.Body == order.RevokeKey{Key: was.Key}
	case order.SetLimit:
		now, same := later.Body.(order.SetLimit)
		return same && !isRaise(was.Daily, now.Daily) // A raise waits a day, and the lower limit must hold meanwhile.
	case order.GrantLimit:
		now, same := later.Body.(order.GrantLimit)
		return same && now.Account == was.Account
	case order.Standing:
		return setsAllowance(later.Body, was.Region)
	case order.EndStanding:
		return setsAllowance(later.Body, was.Region)
	case order.Invite:
		return later.Body == order.Withdraw{Invitation: was.Invitation}
	}
	return false
}

// protects reports whether an order may keep money from a thief better than the later one that supersedes it.
func protects(body, later order.Body) bool {
	switch was := body.(type) {
	case order.Freeze:
		return was.Frozen
	case order.GrantLimit:
		return isRaise(was.Daily, later.(order.GrantLimit).Daily)
	case order.RevokeKey, order.Recover, order.EndStanding:
		return true
	}
	return false
}

func isRaise(from, to charter.Amount) bool { return from != 0 && (to == 0 || to > from) }

func setsAllowance(body order.Body, there charter.RegionID) bool {
	set, sets := body.(order.Standing)
	return sets && set.Region == there || body == order.EndStanding{Region: there}
}

// supersededBy returns the saved orders that would undo a later one if they were resent.
func (box outbox) supersededBy(later *order.Signed) []*order.Signed {
	return slices.DeleteFunc(slices.Clone(box.abandoned), func(saved *order.Signed) bool { return !supersedes(later, saved) })
}

// checkNoLowerLimitSaved keeps a member's limits in their turn. Her saved one cannot be dropped,
// since it must hold while the raise waits, and if it were resent later it would end the raise.
func (s *session) checkNoLowerLimitSaved(by *actor, later *order.Signed, box outbox, mayBeRetry bool) error {
	for _, saved := range box.abandoned {
		if saved.Body.Kind() != order.KindSetLimit || later.Body.Kind() != order.KindSetLimit || filePrefix(saved) != filePrefix(later) || supersedes(later, saved) {
			continue
		}
		if mayBeRetry {
			if isRetry, err := s.isDecided(by, later.ID); isRetry || err != nil {
				return err
			}
		}
		return usagef("an order for %s has had no answer, and would undo this one. Nothing new was sent.", s.describeDaily(saved.Body.(order.SetLimit).Daily)).
			hinting(`run "islandline resend", and then this command again`)
	}
	return nil
}

// droppedInDoubt are the saved orders that were ended by one which may yet prove to be a retry.
type droppedInDoubt struct {
	savedAt map[*order.Signed]time.Time
	at      charter.Time // by the region's clock
}

// forgetSuperseded comes before an order is sent, whose own answer may be lost too. A retry ends nothing,
// since it may be the older. A saved protection stays until the receipt, since the order may be refused.
func (s *session) forgetSuperseded(by *actor, later *order.Signed, box outbox, mayBeRetry bool) (dropped droppedInDoubt, _ error) {
	if err := s.checkNoLowerLimitSaved(by, later, box, mayBeRetry); err != nil {
		return dropped, err
	}
	ended := slices.DeleteFunc(box.supersededBy(later), func(saved *order.Signed) bool { return protects(saved.Body, later.Body) })
	if len(ended) > 0 && mayBeRetry {
		isRetry, err := s.isDecided(by, later.ID)
		if isRetry {
			return dropped, nil
		}
		if err != nil { // A registrar may not ask, so only the receipt will tell.
			now, err := by.Time(s.patience())
			if err != nil {
				return dropped, err
			}
			dropped = droppedInDoubt{s.savingTimes(ended), now.Time}
		}
	}
	return dropped, s.forgetSaved(ended, later)
}

// saveAgainIfRetry goes by the receipt's time, since the command's own second attempt is a replay too.
func (s *session) saveAgainIfRetry(dropped droppedInDoubt, receipt client.Receipt) error {
	if !receipt.Replayed || receipt.Time >= dropped.at {
		return nil
	}
	for signed, savedAt := range dropped.savedAt {
		saved, err := s.save(signed)
		if err != nil {
			return err
		}
		saved.Close()
		if err := os.Chtimes(saved.Name(), time.Time{}, savedAt); err != nil {
			return err
		}
		fmt.Fprintf(s.stderr, "This was only a retry, so that order is saved again for \"islandline resend\": %s\n", s.describe(signed.Order))
	}
	return nil
}

func (s *session) forgetSaved(ended []*order.Signed, later *order.Signed) error {
	for _, signed := range ended {
		if signed.ID == later.ID { // It is that very order, from a purse that has been replaced.
			continue
		}
		saved, err := s.save(signed)
		if err == nil {
			err = saved.discard()
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(s.stderr, "This takes the place of an order that had no answer, and will not be sent again: %s\n", s.describe(signed.Order))
	}
	return nil
}
