package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// orderFlags belong to every command that sends an order.
type orderFlags struct {
	ID *order.ID `placeholder:"HEX" help:"The order's id, to send it again. It is never applied twice."`
	// Generation is not the charter's by default, since then a retry would pass for an order that no restore can have forgotten.
	Generation *uint32  `placeholder:"N" help:"With --id, in a region that has been restored: its generation when that id was first used."`
	NotAfter   deadline `placeholder:"TIME" help:"Refuse the order if it has not been applied by then, or within a period such as 10m; or \"never\". Default: the end of the next hour."`

	derived bool
	// unused, if set, is the id of a new order. The region has just said that no order has it.
	unused order.ID
}

func (f orderFlags) order(s *session, by *actor, body order.Body) order.Order {
	id, generation := cmp.Or(f.unused, order.NewID()), by.region.Generation
	if f.ID != nil {
		id, generation = *f.ID, 0
	}
	if f.Generation != nil {
		generation = *f.Generation
	}
	return order.Order{Network: s.charter.Network, Region: by.region.ID, Generation: generation, Account: by.account, ID: id, Body: body}
}

// derivedID is for an order that is named for what it does, and should be done again if a restore forgot it.
func derivedID(by *actor, id order.ID) orderFlags {
	return orderFlags{ID: &id, Generation: &by.region.Generation, derived: true}
}

// send signs an order, saves it, and sends it until it has an answer.
func (s *session) send(by *actor, flags orderFlags, body order.Body) (client.Receipt, error) {
	if err := flags.NotAfter.checkWith(flags); err != nil {
		return client.Receipt{}, err
	}
	if flags.Generation != nil && flags.ID == nil {
		return client.Receipt{}, usagef("--generation goes only with --id. Nothing was sent.")
	}
	signed, err := flags.order(s, by, body).Sign(by.key.Secret)
	if err != nil {
		return client.Receipt{}, usagef("%v", err)
	}
	box, err := s.withInherited(s.readOutbox(), by, signed)
	if err != nil {
		return client.Receipt{}, err
	}
	twin := box.checkNoTwin(signed)
	if twin != nil && flags.ID == nil && !isHarmlessTwice(body) {
		return client.Receipt{}, twin
	}
	named, err := s.naming(by, signed.Order, box.under(signed))
	if err != nil {
		return client.Receipt{}, s.explainUnsent(err, signed, twin != nil, flags.ID != nil)
	}
	if signed, err = named.Sign(by.key.Secret); err != nil {
		return client.Receipt{}, err
	}
	if signed, err = s.withDeadline(by, flags, signed, box); err != nil {
		return client.Receipt{}, err
	}
	if by.presumed && twin == nil {
		if err := s.confirmTreasury(by, signed, flags.ID != nil); err != nil {
			return client.Receipt{}, err
		}
	}
	receipt, err := s.deliverUnless(by.Client, signed, flags.ID != nil, func() error {
		if flags.ID == nil { // spend has asked.
			return nil
		}
		return cmp.Or(s.checkNotMistyped(by, signed, box), s.checkNotProposed(by, signed.Order))
	})
	if err == nil && (flags.ID == nil || !receipt.Replayed) || isUnconfirmed(err) && flags.ID == nil {
		return receipt, cmp.Or(s.forgetReplaced(signed, box), err)
	}
	if err != nil && failureOf(err).Code == client.CodeIDConflict && flags.expiresByDefault(body) {
		receipt, err = s.lookIntoConflict(by, signed, failureOf(err))
	}
	if err != nil && flags.ID != nil && !flags.derived {
		err = doubtIfForgotten(doubtIfTurnedAway(failureOf(err)), by, signed.Generation)
	}
	return receipt, err
}

// isDecided reports whether an id has its answer, so that to give it is only a retry.
func (s *session) isDecided(by *actor, id order.ID) (bool, error) {
	_, err := by.Order(s.patience(), by.account, id)
	if client.CodeOf(err) == client.CodeNotFound {
		return false, nil
	}
	return err == nil, err
}

// checkNotMistyped lets a new id make a second order like one that has no answer, unless it is a slip for that one's.
func (s *session) checkNotMistyped(by *actor, signed *order.Signed, box outbox) error {
	for _, saved := range box.abandoned {
		if !isSlipFor(signed.ID, saved.ID) || !repeats(signed.Order, saved) {
			continue
		}
		if isRetry, err := s.isDecided(by, signed.ID); isRetry || err != nil {
			return err
		}
		return usagef("the id may be mistyped: the same order has had no answer under %s. Nothing new was sent.", saved.ID).
			hinting(`run "islandline resend" to learn its answer`)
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
func doubtIfTurnedAway(f *failure) *failure {
	if f.Code != client.CodeNotEntitled || f.exit == exitUnknown {
		return f
	}
	f.Message += " If the id was used before, an earlier one may have been applied."
	f.Answer, f.exit = client.Unknown, exitUnknown
	return f.hinting(`"islandline receipt %s", with a key in good standing, tells`, f.ID)
}

// doubtIfForgotten is for an id that may be older than the region's last loss of history.
func doubtIfForgotten(f *failure, by *actor, tried uint32) *failure {
	if f.Code != client.CodeBeforeRestore || f.exit == exitUnknown {
		return f
	}
	f.Message = fmt.Sprintf("%s has lost some of its history, and knows no order under this id. This attempt changed nothing, but an earlier one may have been made.", by.region.Name)
	f.Answer, f.exit = client.Unknown, exitUnknown
	if tried >= by.region.Generation {
		return f.hinting(`your charter is older than that: run "islandline charter --update --region %s", and then this command again`, by.region.Name)
	}
	return f.hinting("if the id was first used before that loss, ask the payee whether it came; if not, add --generation %d", by.region.Generation)
}

// confirmTreasury asks the region whether a treasurer's key has an account there too, since
// another device can give it one without this machine's knowledge.
func (s *session) confirmTreasury(by *actor, unsent *order.Signed, notFresh bool) error {
	addresses, err := by.FindAccounts(s.patience())
	if err != nil {
		return s.explainUnsent(err, unsent, false, notFresh)
	}
	for _, address := range addresses {
		if address != s.addressOf(by) {
			return eitherAccount(by.key, address, by.region)
		}
	}
	by.presumed = false
	return nil
}

// withEarlierDoubt keeps a command that failed before it came to its order from denying an earlier attempt.
func (s *session) withEarlierDoubt(command *kong.Context, err error) error {
	flags := command.Flags()
	at := slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == "id" })
	if _, reported := errors.AsType[exitStatus](err); err == nil || reported || at < 0 {
		return err
	}
	f, box := failureOf(err), s.readOutbox()
	if f.ID != "" || f.exit == exitUsage {
		return err
	}
	id, _ := command.FlagValue(flags[at]).(*order.ID)
	if id == nil || !slices.ContainsFunc(slices.Concat(box.abandoned, box.sending), func(saved *order.Signed) bool { return saved.ID == *id }) {
		if len(box.abandoned) > 0 {
			f.Message = sentence(f.Message) + ` An earlier order has had no answer: run "islandline resend".`
		}
		return f
	}
	f.Message = sentence(f.Message) + " An earlier attempt got no answer, so the order may have been applied."
	f.Answer, f.exit, f.ID = client.Unknown, exitUnknown, id.String()
	return f.hinting(`run "islandline resend"; it is never applied twice`)
}

// explainUnsent reports the failure of a question that had to come before an order.
// The order is in doubt all the same if an earlier run had no answer.
func (s *session) explainUnsent(err error, unsent *order.Signed, inDoubt, notFresh bool) error {
	problem, ok := errors.AsType[*client.Problem](err)
	if !ok {
		return err
	}
	if problem.Answer == client.Unknown {
		problem.Answer = client.Busy // Only a question went unanswered.
	}
	return s.explain(problem, unsent, inDoubt, notFresh)
}

// deliver sends a signed order, which stays in the outbox for as long as its
// answer is in doubt, or if it is decided, until the command has reported that.
// An order that is not fresh may have been sent from elsewhere too.
func (s *session) deliver(region *client.Client, signed *order.Signed, notFresh bool) (client.Receipt, error) {
	return s.deliverUnless(region, signed, notFresh, func() error { return nil })
}

// deliverUnless asks for an objection once the order is saved, unless it was saved already.
func (s *session) deliverUnless(region *client.Client, signed *order.Signed, notFresh bool, objection func() error) (client.Receipt, error) {
	save := s.saveFresh
	if notFresh {
		save = s.save
	}
	saved, err := save(signed)
	if err != nil {
		return client.Receipt{}, err
	}
	if !saved.earlier {
		if err := objection(); err != nil {
			saved.leaveAsFound()
			return client.Receipt{}, s.explainUnsent(err, signed, false, notFresh)
		}
	}
	receipt, err := s.submit(region, saved.order)
	if err == nil {
		s.keepUntilCopied(region, saved.order, receipt)
		s.unreported = append(s.unreported, saved)
		return receipt, nil
	}
	problem, _ := errors.AsType[*client.Problem](err)
	if problem.Code == client.CodeNotCopied && order.OnlyProtects(signed.Body) {
		return receipt, s.keepUnconfirmed(region, saved, problem)
	}
	// Other refusals are of these bytes alone, and an earlier attempt may have had other signatures.
	decided := problem.Receipt != nil || problem.Code == client.CodeIDConflict || problem.Code == client.CodeInvitationUsed
	inDoubt := !decided && problem.LeavesDoubt(client.EarlierIf(saved.earlier, client.SameID))
	if decided {
		s.refused = append(s.refused, saved)
	} else if inDoubt {
		saved.Close()
	} else if err := saved.discard(); err != nil {
		return receipt, unknownf(`the order was not applied, but it is still saved, and "islandline resend" would send it: %v`, err).
			hinting("delete %s before you pay in another way", saved.Name())
	}
	// What the last attempt was told says more than that an earlier one is in doubt.
	return receipt, s.explain(cmp.Or(problem.Latest, problem), signed, inDoubt, notFresh && !decided)
}

// submit takes the receipt of the same order under another deadline for the answer, since a retry may have been dated afresh.
func (s *session) submit(region *client.Client, signed *order.Signed) (client.Receipt, error) {
	receipt, err := region.Submit(s.patience(), signed)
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

// explain says what became of an order that was not applied, or not for certain.
func (s *session) explain(problem *client.Problem, signed *order.Signed, inDoubt, onlyThisAttempt bool) *failure {
	noun, nothing, maybe := "order", "Nothing changed.", "The order may have been applied."
	if kind := signed.Body.Kind(); kind == order.KindPay || kind == order.KindPayMany || kind == order.KindPayRun || kind == order.KindRefund {
		noun, nothing, maybe = "payment", "Nothing was paid.", "The payment may have been made."
	}
	if onlyThisAttempt || problem.Code == client.CodeIDConflict || problem.Code == client.CodeAlreadyRun {
		nothing = "This attempt changed nothing."
	} else if problem.Code == client.Code(ledger.UnknownKey.Code()) {
		nothing = "No key lost its rights." // The account may have barred it.
	}
	f, region := failureOf(problem), s.regionName(signed.Region)
	f.ID = signed.ID.String()
	detail := sentence(strings.TrimSuffix(strings.TrimSuffix(problem.Detail, nothing), " "))
	switch {
	case problem.Corrected:
		f.Message = fmt.Sprintf("%s This attempt changed nothing.", detail)
		f.Answer, f.exit = client.Unknown, exitUnknown
		f.hinting("ask the payee before you pay that under another id")
	case inDoubt && problem.Code == client.CodeBeforeRestore:
		f.Message = fmt.Sprintf("%s has been restored from a backup, and will never carry this out now. An earlier attempt got no answer. %s", region, maybe)
		f.Answer, f.exit = client.Unknown, exitUnknown
		advice := "ask the payee whether it came before paying again"
		if order.Protects(signed.Body) {
			advice = "the restore may have undone it: give it again if it is still wanted"
		}
		f.hinting(`%s; then delete its file in %s`, advice, s.path("orders"))
	case problem.Code == client.CodeBeforeRestore:
		f.Message = fmt.Sprintf("%s not accepted: %s %s", noun, detail, nothing)
		f.hinting(`if it is a new order, run "islandline charter --update --region %s", and give it again`, region)
	case problem.Code == client.CodeNotCopied:
		f.Message = detail
		f.hinting(`tell the operator of %s, and run "islandline resend" once the follower is back`, region)
	case inDoubt && client.Declined(problem):
		f.Message = fmt.Sprintf("%s turned this attempt away: %s An earlier one got no answer. %s", region, detail, maybe)
		f.Answer, f.exit = client.Unknown, exitUnknown
		f.hinting(`"islandline receipt %s", with a key in good standing, tells; then delete its file in %s`, f.ID, s.path("orders"))
	case inDoubt:
		f.Message = fmt.Sprintf("no answer from %s: %s %s", region, detail, maybe)
		f.Answer, f.exit = client.Unknown, exitUnknown
		f.hinting(`run "islandline resend", or the same command with --id %s; it is never applied twice`, f.ID)
	case problem.Code == client.CodeEraNeeded:
		f.Message = fmt.Sprintf("%s not accepted: %s %s", noun, detail, nothing)
		f.hinting("make the draft again within reach of %s, or anywhere with --era, and have it signed again", region)
	case problem.Code == client.CodeAlreadyRun:
		f.Message = fmt.Sprintf("%s refused: %s %s", noun, detail, nothing)
		f.hinting(resumeHint)
	case problem.Answer == client.NotNow:
		f.Message = fmt.Sprintf("%s not accepted now: %s %s", noun, detail, nothing)
	case problem.Answer == client.Busy:
		f.Message = fmt.Sprintf("%s could not take the %s: %s %s", region, noun, detail, nothing)
	default:
		f.Message = fmt.Sprintf("%s refused: %s %s", noun, detail, nothing)
	}
	return f
}

// sendAndReport is the whole of a command that sends one order.
func (s *session) sendAndReport(by *actor, flags orderFlags, body order.Body, done string, args ...any) error {
	receipt, err := s.send(by, flags, body)
	if err != nil {
		return err
	}
	return s.reportApplied(receipt, flags, body, done, args...)
}

func (s *session) reportApplied(receipt client.Receipt, flags orderFlags, body order.Body, done string, args ...any) error {
	var p page
	p.line(done, args...)
	if receipt.Export != nil && receipt.Replayed && flags.ID != nil {
		p.line(`It may have arrived or come back since; "islandline export %s" says which.`, receipt.Export)
	} else if receipt.Export != nil {
		p.line(`It is on its way by the next link or boat; follow it with "islandline export %s".`, receipt.Export)
	}
	if receipt.Replayed && flags.ID != nil { // Otherwise only this command's own retry was.
		p.line("This was done at %s, and has not been done again.", when(receipt.Time))
	} else if movesMoney(body) && !receipt.BalanceWithheld {
		p.line("The balance is %s.", s.money(receipt.Balance))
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
