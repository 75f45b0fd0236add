package payrolls

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

// A command is one clerk's, on a machine of its own.
type command struct {
	*world
	intent
	from    ledgertest.Member
	network *charter.Charter  // as the machine had it when the command began
	seconds []*charter.Secret // other officers who sign at once

	isCompleting bool // Its clerk sends each order until it is answered.

	yield func(struct{}) bool
	step  func() (struct{}, bool)
	stop  func()
	// truths are the states that rows have had at some moment of the plan that is being made.
	truths map[rowState]bool
}

func (w *world) newCommand(p *period, f file, name string) *command {
	return &command{
		world: w, from: w.payer, network: w.Charter, yield: func(struct{}) bool { return true }, truths: map[rowState]bool{},
		intent: intent{clerk: len(w.lines), period: p, file: f, name: name, excused: map[paymentKey]bool{}},
	}
}

// start leaves a command asleep before its first step, or else runs it to its end.
func (c *command) start(run func()) {
	if c.oneIn(3) {
		run()
		return
	}
	c.step, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		run()
	})
	c.commands = append(c.commands, c)
	c.advance(c)
}

func (c *command) pause() error {
	if !c.yield(struct{}{}) {
		return errKilled
	}
	c.noteTruths()
	c.excuseTheOld()
	return nil
}

func (c *command) plan(answer payroll.Answer, proposes bool) ([]payroll.Row, payroll.Plan, error) {
	wages, err := payroll.Read(context.Background(), payroll.File{Content: c.file.csv()}, c.respell(c.name), c.network, func(name string) (charter.Address, error) {
		if at := slices.Index(payeeNames, name); at >= 0 {
			return c.payees[at].Address(), nil
		}
		return charter.Address{}, fmt.Errorf("%q is nobody", name)
	})
	if err != nil {
		panic(err)
	}
	clear(c.truths)
	plan, err := wages.Plan(context.Background(), books{c, c.from.Account}, payroll.Payer{Address: c.from.Address(), Similar: answer, Proposes: proposes})
	if err != nil {
		c.tell("clerk %d: %v", c.clerk, err)
		return nil, plan, err
	}
	c.judgeStates(wages.Rows)
	return wages.Rows, plan, nil
}

// payroll is a clerk who answers every question at random, and is held to her answers.
func (c *command) payroll() {
	answer := pick(c.world, []payroll.Answer{"", "", payroll.SkipSimilar, payroll.SkipSimilar, payroll.PaySimilar})
	c.proposes = c.from.Account == charter.Treasury && c.oneIn(2)
	c.tell("clerk %d plans with --similar=%s --propose=%t", c.clerk, answer, c.proposes)
	rows, plan, err := c.plan(answer, c.proposes)
	if err == nil && plan.Obstacle == nil && (plan.Doubt == "" || c.oneIn(2)) {
		c.carryOut(rows, plan)
	}
}

func (c *command) carryOut(rows []payroll.Row, plan payroll.Plan) bool {
	c.excuseWhatWasAsked(rows, plan.Doubt != "")
	if len(plan.Parts) > 1 {
		c.seen["a payroll in parts"]++
	}
	for _, part := range plan.Parts {
		if c.pause() != nil {
			return false
		}
		var body order.Body = part
		if c.proposes {
			body = order.Propose{Orders: c.sign(part, asDraft).Bytes()}
		}
		if !c.send(c.sign(body, nil)) {
			return false
		}
	}
	return true
}

func asDraft(w *world, o *order.Order) {
	o.ID, o.Era, o.NotAfter = o.ID.AsDraft(o.Body.Kind()), w.era(), w.Now+7*day
}

// sign gives only a draft a deadline, so that an outbox can keep any other order for ever.
func (c *command) sign(body order.Body, adjust func(*world, *order.Order)) *order.Signed {
	o := order.Order{Network: c.network.Network, Region: c.here.ID, Generation: c.network.Region(c.here.ID).Generation, Account: c.from.Account, Body: body}
	binary.BigEndian.PutUint64(o.ID[8:], ^uint64(len(c.intents))) // ledgertest counts its own ids upwards.
	if adjust != nil {
		adjust(c.world, &o)
	}
	signed, err := o.Sign(append([]*charter.Secret{c.from.Secret}, c.seconds...)...)
	if err != nil {
		panic(err)
	}
	c.intents[o.ID] = &c.intent
	return signed
}

func (c *command) send(signed *order.Signed) bool {
	c.saved = append(c.saved, signed)
	if c.pause() != nil {
		return false
	}
	if !c.oneIn(8) {
		return c.submit(signed)
	}
	if c.oneIn(2) { // Otherwise it is still on its way.
		c.submit(signed)
	}
	c.tell("clerk %d gets no answer, and runs the command again", c.clerk)
	c.seen["a lost answer"]++
	if !c.isCompleting {
		again := c.newCommand(c.period, c.file, c.name)
		again.start(again.payroll)
	}
	return c.isCompleting && c.submit(signed)
}

// submit reports whether an order has been carried out, and has the oracle judge whatever it paid.
func (w *world) submit(signed *order.Signed) bool {
	by, before := w.intents[signed.ID], w.here.Books.Posted(signed.Account)
	w.here.SetEra(w.era(), w.takenBack)
	receipt, replayed, err := w.here.Submit(signed)
	isAccepted := err == nil && receipt.Refusal == ledger.Accepted
	if err == nil && !replayed {
		outcome := "accepted"
		if !isAccepted {
			outcome = receipt.Refusal.Code()
		}
		w.tell("clerk %d's %s is %s", by.clerk, signed.Body.Kind(), outcome)
		w.seen[fmt.Sprint(signed.Body.Kind(), " ", outcome)]++
	}
	if proposal, is := signed.Body.(order.Propose); is && isAccepted && !replayed {
		drafts, _ := proposal.Drafts(signed.Network, signed.Region)
		w.drafts = append(w.drafts, drafts...)
	}
	w.judgePayments(w.record(signed, before))
	return isAccepted
}

// complete pays a period's last file, and answers that every held row is owed.
func (w *world) complete(p *period) {
	c := w.newCommand(p, p.files[len(p.files)-1], p.name())
	c.isCompleting = true
	c.tell("clerk %d completes %q: %v", c.clerk, c.name, c.file)
	if c.from.Account == charter.Treasury {
		c.seconds = w.Regions[w.here.ID].Registrars[:1]
	}
	rows, plan, err := c.plan(payroll.PaySimilar, false)
	if _, isClosed := errors.AsType[payroll.RunError](err); isClosed && w.Now-c.began() > 90*day {
		return
	}
	if err != nil || plan.Obstacle != nil || !c.carryOut(rows, plan) {
		// A restored purse waits for the trustees' corrections.
		if w.traveler == nil || w.restoredAt == 0 && w.here.Level() < charter.GatePayrollsFromHome {
			w.fail("%q cannot be completed: %v, %v", c.name, err, plan.Obstacle)
		}
		return
	}
	w.settle()
	rows, _, _ = c.plan("", false)
	for at, shown := range rows {
		if line := c.file[at]; shown.State != payroll.Paid && line.payee != closedPayee && (shown.State != payroll.OnItsWay || w.restoredAt == 0) {
			w.fail("%q is completed, but %v is %s", c.name, line, shown.State)
		}
	}
}
