package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

type resendCommand struct{}

func (resendCommand) Run(s *session) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	var only *charter.Key
	if s.Given.Has("as") {
		key, err := s.keys.ChosenKey("meant", nil)
		if err != nil {
			return err
		}
		only = new(key.Public())
	}
	box := s.outbox.Read()
	repeated, failures := s.repeater.RepeatUncopied()
	if repeated+len(failures)+len(box.Abandoned)+len(box.Unreadable)+len(box.Sending) == 0 {
		return s.report(fields{}, "Every order has had its answer.")
	}
	for _, err := range box.Unreadable {
		failures = append(failures, failure.Unknownf("a saved order cannot be read, and may have been applied: %v", err).
			Hinting(outbox.UnreadableHint))
	}
	if len(box.Sending) > 0 {
		failures = append(failures, failure.Unknownf("another command is still sending %s", describe.Count(len(box.Sending), "order")))
	}
	for _, signed := range s.repeater.InTurn(box.Abandoned) {
		if only != nil && !slices.ContainsFunc(signed.Signers, func(signer order.Signer) bool { return signer.Key == *only }) {
			failures = append(failures, failure.Unknownf("an order of another key has had no answer, and was not sent: %s", s.describe.Order(signed.Order)).Hinting("leave out --as to send it"))
		} else if err := s.repeater.Resend(signed); err != nil {
			f := failure.Of(err)
			f.Message = s.describe.Order(signed.Order) + "\n" + f.Message
			failures = append(failures, f)
		}
	}
	return s.worstOf(failures)
}

// worstOf returns one failure, for the exit status, and prints the others. Doubt
// outranks a refusal.
func (s *session) worstOf(failures []error) error {
	if len(failures) == 0 {
		return nil
	}
	worst := max(0, slices.IndexFunc(failures, func(err error) bool { return failure.Of(err).Exit == failure.Unknown }))
	for i, err := range failures {
		if i != worst {
			s.fail(err)
		}
	}
	return failures[worst]
}

func (s *session) redraft(path string, region charter.RegionID, body order.Body) error {
	return draftFlags{Out: path}.write(s, region, replacesFlag{}.fillDraft(s, region, body))
}
