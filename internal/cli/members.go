package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/payroll"
	"kestrelsound.coop/islandline/order"
)

type membersCommand struct {
	Preview previewRollCommand `cmd:"" help:"Show each row's faults, the total, and how far the members have got."`
	Open    openRollCommand    `cmd:"" help:"As a registrar, open the accounts, under keys that nobody holds."`
	Fund    fundRollCommand    `cmd:"" help:"As a treasurer, propose the opening balances."`
	Approve approveRollCommand `cmd:"" help:"As a second officer, pay them, if they agree with your own copy of the file."`
	Letters rollLettersCommand `cmd:"" help:"Write the letters to print, for those who have yet to claim their accounts."`
}

type rollFile struct {
	File string `arg:"" help:"CSV of all the region's members, with a header: number, name, balance, and optionally phone and postal address."`
}

type rollStepFlags struct {
	Roll rollFile `embed:""`
	Yes  bool     `short:"y" help:"Do not ask."`
}

const (
	// rollPatience is as long as a node works on a roll.
	rollPatience = 2 * time.Minute
	// rollOrdersAtOnce is few, since each order has a thousand members, and payments wait behind it.
	rollOrdersAtOnce = 4
)

// A rollRun is one officer's step with one file.
type rollRun struct {
	s            *session
	by           *actor
	path, number string
	content      []byte
	step         client.RollStep
	plan         client.RollPlan
}

func (f rollFile) begin(s *session, office role, step client.RollStep, number string) (r *rollRun, err error) {
	r = &rollRun{s: s, path: f.File, step: step, number: number}
	if r.by, err = s.officer(office); err != nil {
		return nil, err
	}
	if r.content, err = readTableFile(f.File); err != nil {
		return nil, err
	} else if len(r.content) > client.MaxRollBytes {
		return nil, usagef("%s is larger than %s", f.File, size(client.MaxRollBytes))
	}
	return r, r.replan()
}

// replan fails if the step cannot be taken.
func (r *rollRun) replan() (err error) {
	ctx, cancel := context.WithTimeout(r.s.ctx, r.s.Timeout+rollPatience)
	defer cancel()
	if _, err := r.by.Time(r.s.patience()); err != nil { // A region that is down is reported in the usual time.
		return err
	}
	r.plan, err = r.by.PlanRoll(ctx, r.content, r.step, r.number)
	if problem, is := errors.AsType[*client.Problem](err); is && problem.Code == client.CodeMalformed {
		return usagef("%s: %s", r.path, problem.Detail)
	} else if err != nil || r.plan.Obstacle == "" {
		return err
	}
	return failf("%s, so this went no further.\n%s", r.plan.Obstacle, strings.TrimSpace(r.describe(mostRowsShown)))
}

func (r *rollRun) describe(mostRemarks int) string {
	var p page
	for _, title := range r.plan.Titles {
		p.line("Taken for a title or header: %q", title)
	}
	remarks := slices.Concat(r.plan.Faults, r.plan.Warnings)
	for _, remark := range remarks[:min(len(remarks), mostRemarks)] {
		p.line("  %s", oneLine(remark))
	}
	if len(remarks) > mostRemarks {
		p.line(`  and %d more, which "islandline members preview" lists`, len(remarks)-mostRemarks)
	}
	for _, tally := range append(r.plan.States, client.RollTally{Words: "In all", Members: r.plan.Members, Total: r.plan.Total}) {
		p.line("%s:\t%s\t%22s", tally.Words, count(tally.Members, "member"), r.s.money(tally.Total))
	}
	return p.String()
}

func (r *rollRun) confirm(yes bool, question string, args ...any) error {
	if yes || r.s.confirm(r.describe(mostRowsShown)+fmt.Sprintf(question, args...)) {
		return nil
	}
	return failf("it was not confirmed. Nothing was changed.").hinting("a script can add --yes")
}

func (r *rollRun) report(outcome string) error {
	return r.s.report(r.plan, "%s%s", r.describe(mostRowsShown), outcome)
}

// parts reads the plan's orders, and lets the node have no other kind signed.
func (r *rollRun) parts(kinds ...order.Kind) (parts []payroll.Part, total charter.Amount, err error) {
	for _, part := range r.plan.Parts {
		body, err := order.ParseBody(part.Body)
		if err != nil || !slices.Contains(kinds, body.Kind()) {
			return nil, 0, failf("the node offered an order that is no part of this step. Tell an operator")
		}
		parts = append(parts, payroll.Part{ID: part.ID, Body: body})
		total += order.Commits(body)
	}
	if r.plan.Generation != r.by.region.Generation {
		return nil, 0, failf("your charter and the node's differ on whether %s has been restored", r.by.region.Name).hinting(`"islandline charter --update" fetches its amendments`)
	}
	return parts, total, nil
}

func (r *rollRun) send(orders []*order.Signed) (err error) {
	for _, result := range r.s.submitAll(r.by, orders) {
		err = worse(err, result.Err)
	}
	if err == nil {
		return nil
	}
	f, why := failureOf(err), cause(err)
	if f.Code == client.CodeIDConflict {
		why = "another run got there first"
	}
	f.Message = "this was cut short: " + sentence(why)
	return f.hinting("run it again. Nobody is opened or funded twice")
}

type previewRollCommand struct {
	Roll rollFile `embed:""`
}

func (c previewRollCommand) Run(s *session) error {
	r, err := c.Roll.begin(s, approver, client.RollPreview, "")
	if err != nil {
		return err
	}
	if err := s.report(r.plan, "%s", r.describe(math.MaxInt)); err != nil || len(r.plan.Faults) == 0 {
		return err
	}
	return usagef("%s has %s. No step can be taken until it has none.", r.path, count(len(r.plan.Faults), "fault"))
}

type openRollCommand rollStepFlags

func (c openRollCommand) Run(s *session) error {
	r, err := c.Roll.begin(s, registrar, client.RollOpen, "")
	if err != nil {
		return err
	} else if len(r.plan.Parts) == 0 {
		return r.report("Nothing is left to open.")
	}
	err = r.confirm(c.Yes, "Open these members' accounts in %s?", r.by.region.Name)
	// Accounts, then their cards, and once more for what another run did meanwhile.
	const mostRounds = 3
	for round := 0; err == nil && len(r.plan.Parts) > 0; round++ {
		if round == mostRounds {
			return failf("another registrar seems to be running a different file").hinting("agree on one, and run it again")
		}
		err = r.openRound()
	}
	if err != nil {
		return err
	}
	return r.report(`The accounts are open. Next, a treasurer runs "islandline members fund".`)
}

func (r *rollRun) openRound() error {
	parts, _, err := r.parts(order.KindOpen, order.KindFileCards, order.KindClose)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(parts, rollOrdersAtOnce) {
		orders, err := r.s.signParts(r.by, some, false)
		if err == nil {
			err = r.send(orders)
		}
		if err != nil {
			return err
		}
	}
	return r.replan()
}

type fundRollCommand rollStepFlags

func (c fundRollCommand) Run(s *session) error {
	r, err := c.Roll.begin(s, treasurer, client.RollFund, "")
	if err != nil {
		return err
	}
	parts, total, err := r.parts(order.KindPayMany)
	if err != nil {
		return err
	} else if len(parts) == 0 {
		return r.report("No open account is left to fund.")
	}
	if err := r.confirm(c.Yes, "Propose %s from the treasury of %s?", s.money(total), r.by.region.Name); err != nil {
		return err
	}
	// A batch holds only so many proposals, and nine of these orders fill one.
	const partsAtOnce = 9 * rollOrdersAtOnce
	for some := range slices.Chunk(parts, partsAtOnce) {
		if _, _, err := s.sendProposals(r.by, "Opening balances", some); err != nil {
			return failureOf(err).hinting("run it again. Nobody is funded twice")
		}
	}
	return s.report(fields{"total": total}, "Proposed %s. Within 7 days, another treasurer or a registrar runs \"islandline members approve\" on her own copy of the file.", s.money(total))
}

type approveRollCommand rollStepFlags

func (c approveRollCommand) Run(s *session) error {
	r, err := c.Roll.begin(s, approver, client.RollApprove, "")
	if err != nil {
		return err
	} else if len(r.plan.Drafts) == 0 {
		return r.report("No opening balance awaits approval.")
	}
	var drafts []*order.Signed
	var total charter.Amount
	for _, offered := range r.plan.Drafts {
		draft, err := order.Parse(offered)
		if err != nil || draft.Body.Kind() != order.KindPayMany || draft.CheckFor(s.charter.Network, r.by.region.ID) != nil {
			return failf("the node offered an order that is no part of this step. Tell an operator")
		}
		drafts = append(drafts, draft)
		total += order.Commits(draft.Body)
	}
	if err := r.confirm(c.Yes, "What was proposed agrees with this file. Approve %s from the treasury of %s?", s.money(total), r.by.region.Name); err != nil {
		return err
	}
	for _, draft := range drafts {
		draft.Countersign(r.by.key.Secret)
	}
	for some := range slices.Chunk(drafts, rollOrdersAtOnce) {
		if err := r.send(some); err != nil {
			return err
		}
	}
	return s.report(fields{"total": total}, "Paid %s. Next, \"islandline members letters\" writes the letters.", s.money(total))
}
