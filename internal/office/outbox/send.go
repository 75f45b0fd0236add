package outbox

import (
	"cmp"
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

// Send signs an order, saves it, and sends it until it has an answer.
func (b *Outbox) Send(by *keyring.Actor, flags Flags, body order.Body) (client.Receipt, error) {
	if err := flags.NotAfter.checkWith(flags); err != nil {
		return client.Receipt{}, err
	}
	if flags.Generation != nil && flags.ID == nil {
		return client.Receipt{}, failure.Usagef("--generation goes only with --id. Nothing was sent.")
	}
	signed, err := flags.Order(b.Charter.Network, by, body).Sign(by.Key.Secret)
	if err != nil {
		return client.Receipt{}, failure.Usagef("%v", err)
	}
	box, err := b.WithInherited(b.Read(), by, signed)
	if err != nil {
		return client.Receipt{}, err
	}
	twin := box.CheckNoTwin(signed)
	if twin != nil && flags.ID == nil && !isHarmlessTwice(body) {
		return client.Receipt{}, twin
	}
	named, err := b.naming(by, signed.Order, box.Under(signed))
	if err != nil {
		return client.Receipt{}, b.ExplainUnsent(err, signed, twin != nil, flags.ID != nil)
	}
	if signed, err = named.Sign(by.Key.Secret); err != nil {
		return client.Receipt{}, err
	}
	if signed, err = b.withDeadline(by, flags, signed, box); err != nil {
		return client.Receipt{}, err
	}
	if by.Presumed && twin == nil {
		if err := b.confirmTreasury(by, signed, flags.ID != nil); err != nil {
			return client.Receipt{}, err
		}
	}
	receipt, err := b.deliverUnless(by.Client, signed, flags.ID != nil, func() error {
		if flags.ID == nil { // spend has asked.
			return nil
		}
		return cmp.Or(b.checkNotMistyped(by, signed, box), b.checkNotProposed(by, signed.Order))
	})
	if err == nil && (flags.ID == nil || !receipt.Replayed) || IsUnconfirmed(err) && flags.ID == nil {
		return receipt, cmp.Or(b.forgetReplaced(signed, box), err)
	}
	if err != nil && failure.Of(err).Code == client.CodeIDConflict && flags.expiresByDefault(body) {
		receipt, err = b.lookIntoConflict(by, signed, failure.Of(err))
	}
	if err != nil && flags.ID != nil && !flags.derived {
		err = doubtIfForgotten(doubtIfTurnedAway(failure.Of(err)), by, signed.Generation)
	}
	return receipt, err
}

// IsDecided reports whether an id has its answer, so that to give it is only a retry.
func (b *Outbox) IsDecided(by *keyring.Actor, id order.ID) (bool, error) {
	_, err := by.Order(b.Patience(), by.AccountID, id)
	if client.CodeOf(err) == client.CodeNotFound {
		return false, nil
	}
	return err == nil, err
}

// checkNotMistyped lets a new id make a second order like one that has no answer, unless it is a slip for that one's.
func (b *Outbox) checkNotMistyped(by *keyring.Actor, signed *order.Signed, box contents) error {
	for _, saved := range box.Abandoned {
		if !isSlipFor(signed.ID, saved.ID) || !repeats(signed.Order, saved) {
			continue
		}
		if isRetry, err := b.IsDecided(by, signed.ID); isRetry || err != nil {
			return err
		}
		return failure.Usagef("the id may be mistyped: the same order has had no answer under %s. Nothing new was sent.", saved.ID).
			Hinting(`run "islandline resend" to learn its answer`)
	}
	return nil
}

// isSlipFor reports whether an id is nearer to a random one than chance would bring it. Ids that a program counts up are not random.
func isSlipFor(typed, saved order.ID) bool {
	const mostWrongBytes = 4
	var wrong int
	for i := range saved {
		if typed[i] != saved[i] {
			wrong++
		}
	}
	return saved.Date() != 0 && wrong > 0 && wrong <= mostWrongBytes
}

// doubtIfTurnedAway is for an id whose key may have been revoked since it was first used.
func doubtIfTurnedAway(f *failure.Error) *failure.Error {
	if f.Code != client.CodeNotEntitled || f.Exit == failure.Unknown {
		return f
	}
	f.Message += " If the id was used before, an earlier one may have been applied."
	f.Answer, f.Exit = client.Unknown, failure.Unknown
	return f.Hinting(`"islandline receipt %s", with a key in good standing, tells`, f.ID)
}

// doubtIfForgotten is for an id that may be older than the region's last loss of history.
func doubtIfForgotten(f *failure.Error, by *keyring.Actor, tried uint32) *failure.Error {
	if f.Code != client.CodeBeforeRestore || f.Exit == failure.Unknown {
		return f
	}
	f.Message = fmt.Sprintf("%s has lost some of its history, and knows no order under this id. This attempt changed nothing, but an earlier one may have been made.", by.Region.Name)
	f.Answer, f.Exit = client.Unknown, failure.Unknown
	if tried >= by.Region.Generation {
		return f.Hinting(`your charter is older than that: run "islandline charter --update --region %s", and then this command again`, by.Region.Name)
	}
	return f.Hinting("if the id was first used before that loss, ask the payee whether it came; if not, add --generation %d", by.Region.Generation)
}

// confirmTreasury asks the region whether a treasurer's key has an account there too, since
// another device can give it one without this machine's knowledge.
func (b *Outbox) confirmTreasury(by *keyring.Actor, unsent *order.Signed, notFresh bool) error {
	addresses, err := by.FindAccounts(b.Patience())
	if err != nil {
		return b.ExplainUnsent(err, unsent, false, notFresh)
	}
	for _, address := range addresses {
		if address != b.keys.AddressOf(by) {
			return keyring.EitherAccount(by.Key, address, by.Region)
		}
	}
	by.Presumed = false
	return nil
}

// ExplainUnsent reports the failure of a question that had to come before an order.
// The order is in doubt all the same if an earlier run had no answer.
func (b *Outbox) ExplainUnsent(err error, unsent *order.Signed, inDoubt, notFresh bool) error {
	problem, ok := errors.AsType[*client.Problem](err)
	if !ok {
		return err
	}
	if problem.Answer == client.Unknown {
		problem.Answer = client.Busy // Only a question went unanswered.
	}
	return b.explain(problem, unsent, inDoubt, notFresh)
}

// Deliver sends a signed order, which stays in the outbox for as long as its
// answer is in doubt, or if it is decided, until the command has reported that.
// An order that is not fresh may have been sent from elsewhere too.
func (b *Outbox) Deliver(region *client.Client, signed *order.Signed, notFresh bool) (client.Receipt, error) {
	return b.deliverUnless(region, signed, notFresh, func() error { return nil })
}

// deliverUnless asks for an objection once the order is saved, unless it was saved already.
func (b *Outbox) deliverUnless(region *client.Client, signed *order.Signed, notFresh bool, objection func() error) (client.Receipt, error) {
	save := b.saveFresh
	if notFresh {
		save = b.Save
	}
	saved, err := save(signed)
	if err != nil {
		return client.Receipt{}, err
	}
	if !saved.earlier {
		if err := objection(); err != nil {
			saved.leaveAsFound()
			return client.Receipt{}, b.ExplainUnsent(err, signed, false, notFresh)
		}
	}
	receipt, err := b.submit(region, saved.order)
	if err == nil {
		b.keepUntilCopied(region, saved.order, receipt)
		b.unreported = append(b.unreported, saved)
		return receipt, nil
	}
	problem, _ := errors.AsType[*client.Problem](err)
	if problem.Code == client.CodeNotCopied && signed.MayBeSignedAfresh() {
		return receipt, b.keepUnconfirmed(region, saved, problem)
	}
	// Other refusals are of these bytes alone, and an earlier attempt may have had other signatures.
	decided := problem.Receipt != nil || problem.Code == client.CodeIDConflict || problem.Code == client.CodeInvitationUsed
	inDoubt := !decided && problem.LeavesDoubt(client.EarlierIf(saved.earlier, client.SameID))
	if decided {
		b.refused = append(b.refused, saved)
	} else if inDoubt {
		saved.Close()
	} else if err := saved.Discard(); err != nil {
		return receipt, failure.Unknownf(`the order was not applied, but it is still saved, and "islandline resend" would send it: %v`, err).
			Hinting("delete %s before you pay in another way", saved.Name())
	}
	// What the last attempt was told says more than that an earlier one is in doubt.
	return receipt, b.explain(cmp.Or(problem.Latest, problem), signed, inDoubt, notFresh && !decided)
}

// submit takes the receipt of the same order under another deadline for the answer, since a retry may have been dated afresh.
func (b *Outbox) submit(region *client.Client, signed *order.Signed) (client.Receipt, error) {
	receipt, err := region.Submit(b.Patience(), signed)
	conflict, failed := errors.AsType[*client.Problem](err)
	switch {
	case !failed || conflict.Earlier == nil:
		return receipt, err
	case conflict.Earlier.Refusal == "":
		return *conflict.Earlier, nil
	}
	refusal := client.NewProblem(conflict.Earlier.Refusal, conflict.Detail)
	refusal.Answer, refusal.Receipt = client.Refused, conflict.Earlier
	return *conflict.Earlier, refusal
}
