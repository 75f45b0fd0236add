package cli

import (
	"os"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

type resendCommand struct{}

func (resendCommand) Run(s *session) error {
	if err := s.readCharter(); err != nil {
		return err
	}
	var only *charter.Key
	if s.given.has("as") {
		key, err := s.chosenKey("meant", nil)
		if err != nil {
			return err
		}
		only = new(key.Public())
	}
	box := s.readOutbox()
	repeated, failures := s.repeatUncopied()
	if repeated+len(failures)+len(box.abandoned)+len(box.unreadable)+len(box.sending) == 0 {
		return s.report(fields{}, "Every order has had its answer.")
	}
	for _, err := range box.unreadable {
		failures = append(failures, unknownf("a saved order cannot be read, and may have been applied: %v", err).
			hinting(unreadableHint))
	}
	if len(box.sending) > 0 {
		failures = append(failures, unknownf("another command is still sending %s", count(len(box.sending), "order")))
	}
	for _, signed := range s.inTurn(box.abandoned) {
		if only != nil && !slices.ContainsFunc(signed.Signers, func(signer order.Signer) bool { return signer.Key == *only }) {
			failures = append(failures, unknownf("an order of another key has had no answer, and was not sent: %s", s.describe(signed.Order)).hinting("leave out --as to send it"))
		} else if err := s.resend(signed); err != nil {
			f := failureOf(err)
			f.Message = s.describe(signed.Order) + "\n" + f.Message
			failures = append(failures, f)
		}
	}
	return s.worstOf(failures)
}

// inTurn puts the oldest first, by the dates of the orders' files, since an id that was given says nothing of its age.
// But of those about one setting it puts the newest first: only the first to arrive is carried out.
func (s *session) inTurn(saved []*order.Signed) []*order.Signed {
	savedAt := map[*order.Signed]time.Time{}
	for _, signed := range saved {
		if info, err := os.Stat(s.savedPath(signed)); err == nil {
			savedAt[signed] = info.ModTime()
		}
	}
	turns := slices.SortedStableFunc(slices.Values(saved), func(a, b *order.Signed) int { return savedAt[a].Compare(savedAt[b]) })
	for i := range turns {
		for j := i + 1; j < len(turns); j++ {
			if overwrites(turns[j], turns[i]) {
				turns[i], turns[j] = turns[j], turns[i]
			}
		}
	}
	return turns
}

func (s *session) resend(signed *order.Signed) error {
	region, err := s.connect(signed.Region)
	if err != nil {
		return unknownf("%v", err)
	}
	var receipt client.Receipt
	switch {
	case s.mightUndo(signed):
		receipt, err = s.callOff(signed, "undo a later order")
	case s.mightPayAgain(signed):
		receipt, err = s.callOff(signed, "repeat what a payroll has paid since")
	default:
		receipt, err = s.deliver(region, signed, true)
	}
	if err != nil && failureOf(err).Code == client.CodeBeforeRestore && order.OnlyProtects(signed.Body) {
		return s.repeatUnanswered(region, signed)
	} else if err != nil && failureOf(err).unexplained {
		return mayBeItsOwnRetry(signed)
	} else if err != nil {
		return err
	}
	return s.report(receipt, "Applied once, at %s: %s", when(receipt.Time), s.describe(signed.Order))
}

// worstOf returns one failure, for the exit status, and prints the others. Doubt
// outranks a refusal.
func (s *session) worstOf(failures []error) error {
	if len(failures) == 0 {
		return nil
	}
	worst := max(0, slices.IndexFunc(failures, func(err error) bool { return failureOf(err).exit == exitUnknown }))
	for i, err := range failures {
		if i != worst {
			s.fail(err)
		}
	}
	return failures[worst]
}
