package payrolls

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A move does nothing if it cannot be made.
var moves = []struct {
	weight int
	make   func(*world)
}{
	{22, (*world).begin}, {22, (*world).wake}, {4, (*world).kill}, {6, (*world).resend},
	{12, (*world).edit}, {5, (*world).newPeriod}, {1, (*world).payByHand},
	{7, (*world).approve}, {1, (*world).decline},
	{6, (*world).sail}, {3, (*world).refund}, {2, (*world).cancel},
	{4, (*world).wait}, {1, (*world).setClocks},
	{2, (*world).replacePurse}, {2, (*world).backUp}, {1, (*world).restore}, {6, (*world).activate},
}

func (w *world) move() {
	var total int
	for _, move := range moves {
		total += move.weight
	}
	w.Now += 1000
	left := w.random.IntN(total)
	for _, move := range moves {
		if left -= move.weight; left < 0 {
			move.make(w)
			return
		}
	}
}

func (w *world) begin() {
	if w.oneIn(10) {
		w.correctAll()
		return
	}
	p := pickRecent(w, w.periods)
	c := w.newCommand(p, pickRecent(w, p.files), p.name())
	switch {
	case w.oneIn(8):
		c.name = p.otherName()
	case w.oneIn(8):
		c.name = p.nearName()
	}
	p.isBegun = true
	w.tell("clerk %d begins period %d as %q, at level %d: %v", c.clerk, p.number, c.name, w.here.Level(), c.file)
	c.start(c.payroll)
}

func (w *world) wake() {
	if len(w.commands) > 0 {
		w.advance(pick(w, w.commands))
	}
}

func (w *world) advance(c *command) {
	for range 1 + w.random.IntN(10) {
		if _, isRunning := c.step(); !isRunning {
			w.end(c)
			return
		}
	}
}

func (w *world) kill() {
	if len(w.commands) > 0 {
		w.end(pick(w, w.commands))
	}
}

func (w *world) end(c *command) {
	c.stop()
	w.commands = slices.DeleteFunc(w.commands, func(other *command) bool { return other == c })
}

func (w *world) resend() {
	if len(w.saved) > 0 {
		w.submit(pickRecent(w, w.saved))
	}
}

// payByHand pays one wage ahead of its payroll. Nothing checks such a payment, so one that came later would be the clerk's own fault.
func (w *world) payByHand() {
	w.newPeriod()
	p := w.periods[len(w.periods)-1]
	line := pick(w, p.files[0])
	c := w.newCommand(p, file{line}, "")
	p.isBegun = true
	w.tell("clerk %d pays %v by hand", c.clerk, line)
	w.submit(c.sign(order.Pay{To: w.payees[line.payee].Address(), Amount: line.amount, Memo: line.memo}, nil))
}

func (w *world) approve() {
	if len(w.drafts) > 0 {
		w.approveDraft(pickRecent(w, w.drafts))
	}
}

// approveDraft does not ask whether it still waits, as the officer's question may have stood for long.
func (w *world) approveDraft(draft *order.Signed) {
	officers := w.Regions[w.here.ID]
	approval, _ := draft.Order.Sign(officers.Treasurer, officers.Registrars[0])
	w.submit(approval)
}

func (w *world) decline() {
	if len(w.drafts) > 0 {
		w.submit(pickRecent(w, w.drafts))
	}
}

func (w *world) sail() {
	if w.oneIn(2) {
		w.tell("a boat leaves")
		w.here.Sail(w.abroad)
	} else {
		w.tell("a boat comes")
		w.abroad.Sail(w.here)
	}
	w.follow()
}

func (w *world) settle() {
	w.tell("all is delivered")
	w.Settle()
	w.follow()
}

// refund has a payee give back all that she has left of a payment, or one cent.
func (w *world) refund() {
	if len(w.payments) == 0 {
		return
	}
	if p := pick(w, w.payments); p.credit != 0 && p.kept() > 0 {
		amount := pick(w, []charter.Amount{1, p.kept(), p.kept()})
		payee := w.payees[p.payee]
		if payee.Order(order.Refund{Posting: p.credit, Amount: amount, Memo: p.refundMemo}).Refusal == ledger.Accepted {
			w.tell("%d of clerk %d's %v is given back", amount, p.by.clerk, p.row)
		}
		w.follow()
	}
}

func (w *world) cancel() {
	for _, p := range w.payments {
		if p.isAbroad && p.isRemembered && p.credit == 0 && !p.cameBack && w.oneIn(2) {
			w.tell("clerk %d's %v is cancelled", p.by.clerk, p.row)
			w.here.Submit(w.here.Sign(w.payer.Account, order.Cancel{Destination: w.abroad.ID, Index: p.index}, w.payer.Secret))
		}
	}
}

func (w *world) wait() {
	time := pick(w, []charter.Time{hour, hour, day, day, 2 * day, 5 * day, 7 * day, 30 * day, 80 * day})
	w.tell("%d hours pass", time/hour)
	w.Now += time
}

// setClocks sets them wrong, or right again.
func (w *world) setClocks() {
	jump := -w.skew
	if jump == 0 {
		jump = pick(w, []charter.Time{-400 * day, -8 * day, -hour, 8 * day, 400 * day})
	}
	if jump < 0 {
		w.setBacks, w.takenBack = w.setBacks+1, max(w.takenBack, w.Now)
	}
	w.tell("the clocks jump by %d hours", jump/hour)
	w.Now, w.skew = w.Now+jump, w.skew+jump
	w.restoredAt = min(w.restoredAt, w.Now)
}

func (w *world) era() order.Era { return order.EraAfter(w.setBacks) }

// replacePurse changes the traveler's second key until her home gives her a new purse.
// No restore goes back past that: package losses searches those stories.
func (w *world) replacePurse() {
	if w.traveler == nil || w.restoredAt != 0 || len(w.replaced) == 2 {
		return
	}
	for n, was := 0, w.traveler.Anchor(w.here); w.traveler.Anchor(w.here) == was; n++ {
		key := w.Secret("device", len(w.replaced), n).Key()
		w.traveler.Order(order.AddKey{Key: key})
		w.traveler.Order(order.RevokeKey{Key: key})
	}
	w.tell("the purse is replaced")
	w.seen["a replaced purse"]++
	w.replaced = append(w.replaced, w.payer)
	w.loadPurse()
	w.follow()
	w.backUp()
}

func (w *world) backUp() {
	w.tell("a backup is made")
	w.backup = w.here.Books.Clone()
}

func (w *world) restore() {
	w.tell("the region is restored")
	w.here.Restart(w.backup.Clone())
	w.here.PutUpFence()
	w.here.NumberFence(uint64(len(w.lines)))
	w.here.Unload(w.restarts)
	w.restarts = append(w.restarts, w.NewGeneration(w.here.ID))
	w.here.Unload(w.restarts)
	w.here.AsTrustees(order.Reconcile{Fence: w.here.Fence().Number})
	w.here.MarkReconciled()
	w.restoredAt = w.Now
	w.follow()
}

// activate leaves most purses at level 3, the last at which they pay runs.
func (w *world) activate() {
	level := w.here.Level()
	if level < charter.NewestLevel && w.oneIn(8) {
		w.tell("level %d is activated", level+1)
		w.here.Ledger.Activate(w.Now, level+1)
		w.here.Flush()
	}
}
