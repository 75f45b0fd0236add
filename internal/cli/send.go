package cli

import (
	"errors"
	"slices"

	"github.com/alecthomas/kong"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

// withEarlierDoubt keeps a command that failed before it came to its order from denying an earlier attempt.
func (s *session) withEarlierDoubt(command *kong.Context, err error) error {
	flags := command.Flags()
	at := slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == "id" })
	if _, reported := errors.AsType[failure.Status](err); err == nil || reported || at < 0 {
		return err
	}
	f, box := failure.Of(err), s.outbox.Read()
	if f.ID != "" || f.Exit == failure.Usage {
		return err
	}
	id, _ := command.FlagValue(flags[at]).(*order.ID)
	if id == nil || !slices.ContainsFunc(slices.Concat(box.Abandoned, box.Sending), func(saved *order.Signed) bool { return saved.ID == *id }) {
		if len(box.Abandoned) > 0 {
			f.Message = failure.Sentence(f.Message) + ` An earlier order has had no answer: run "islandline resend".`
		}
		return f
	}
	f.Message = failure.Sentence(f.Message) + " An earlier attempt got no answer, so the order may have been applied."
	f.Answer, f.Exit, f.ID = client.Unknown, failure.Unknown, id.String()
	return f.Hinting(`run "islandline resend"; it is never applied twice`)
}

// sendAndReport is the whole of a command that sends one order.
func (s *session) sendAndReport(by *keyring.Actor, flags outbox.Flags, body order.Body, done string, args ...any) error {
	receipt, err := s.outbox.Send(by, flags, body)
	if err != nil {
		return err
	}
	return s.reportApplied(receipt, flags, body, done, args...)
}

func (s *session) reportApplied(receipt client.Receipt, flags outbox.Flags, body order.Body, done string, args ...any) error {
	var p describe.Page
	p.Line(done, args...)
	if receipt.Export != nil && receipt.Replayed && flags.ID != nil {
		p.Line(`It may have arrived or come back since; "islandline export %s" says which.`, receipt.Export)
	} else if receipt.Export != nil {
		p.Line(`It is on its way by the next link or boat; follow it with "islandline export %s".`, receipt.Export)
	}
	if receipt.Replayed && flags.ID != nil { // Otherwise only this command's own retry was.
		p.Line("This was done at %s, and has not been done again.", describe.When(receipt.Time))
	} else if movesMoney(body) && !receipt.BalanceWithheld {
		p.Line("The balance is %s.", s.Money(receipt.Balance))
	}
	return s.report(receipt, "%s", &p)
}

func movesMoney(body order.Body) bool {
	switch body.(type) {
	case order.Pay, order.PayMany, order.PayRun, order.Refund, order.LoadPurse:
		return true
	}
	return false
}
