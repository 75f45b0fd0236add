// Package members takes an officer's steps in bringing in a roll. A node plans each, by package roll.
package members

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/office/tables"
	"kestrelsound.coop/islandline/order"
)

const (
	// patience is as long as a node works on a roll.
	patience = 2 * time.Minute
	// MostRemarks fit a screen, with the totals.
	MostRemarks = 20
)

// A Mover takes one step with one file.
type Mover struct {
	*outbox.Outbox
	By   *keyring.Actor
	Path string
	Step client.RollStep
	// Number is of the one member whose letter is to be replaced, or empty.
	Number string
	// Plan is the latest.
	Plan client.RollPlan

	content []byte
}

// Begin reads the file and has it planned. It fails if the step cannot be taken.
func (m *Mover) Begin() (err error) {
	if m.content, err = tables.ReadFile(m.Path); err != nil {
		return err
	} else if len(m.content) > client.MaxRollBytes {
		return failure.Usagef("%s is larger than %s", m.Path, describe.Size(client.MaxRollBytes))
	}
	return m.replan()
}

func (m *Mover) replan() (err error) {
	defer m.Working("Checking the rows")()
	if _, err := m.By.Time(m.Patience()); err != nil { // A region that is down is reported in the usual time.
		return err
	}
	m.Plan, err = m.askForPlan()
	switch problem, is := errors.AsType[*client.Problem](err); {
	case is && problem.Code == client.CodeMalformed:
		return failure.Usagef("%s: %s", m.Path, problem.Detail)
	case is && problem.Code == client.CodeNotFound:
		return failure.Newf("a node of %s runs an older version, which knows no rolls. Finish the upgrade first", m.By.Region.Name)
	case err != nil:
		return err
	case len(m.Plan.Faults) > 0 && m.Plan.Obstacle != "":
		return failure.Usagef("%s has faults, so this went no further.\n%s", m.Path, strings.TrimSpace(m.Describe(MostRemarks)))
	case m.Plan.Obstacle != "":
		return failure.Newf("%s, so this went no further.\n%s", m.Plan.Obstacle, strings.TrimSpace(m.Describe(MostRemarks)))
	case m.Plan.Generation != m.By.Region.Generation:
		return failure.Newf("your charter and the node's differ on whether %s has been restored", m.By.Region.Name).Hinting(`"islandline charter --update" fetches its amendments`)
	}
	return nil
}

// askForPlan outlasts the death of the node that is asked, and of one more, which is as many as a region can lose.
func (m *Mover) askForPlan() (plan client.RollPlan, err error) {
	ctx, cancel := context.WithTimeout(m.Ctx, m.Timeout+patience)
	defer cancel()
	for range 3 {
		if plan, err = m.By.PlanRoll(ctx, m.content, m.Step, m.Number); err == nil || client.Declined(err) || ctx.Err() != nil {
			break
		}
	}
	return plan, err
}

// Describe gives the plan's totals, after so many of its remarks on rows.
func (m *Mover) Describe(mostRemarks int) string {
	var p describe.Page
	for _, title := range m.Plan.Titles {
		p.Line("Taken for a title or header: %q", title)
	}
	remarks := slices.Concat(m.Plan.Faults, m.Plan.Warnings, m.Plan.Overdrawn)
	for _, remark := range remarks[:min(len(remarks), mostRemarks)] {
		p.Line("  %s", describe.OneLine(remark))
	}
	if len(remarks) > mostRemarks {
		p.Line(`  and %d more, which "islandline members preview" lists`, len(remarks)-mostRemarks)
	}
	tallies := append(m.Plan.States, client.RollTally{Words: "In all", Members: m.Plan.Members, Total: m.Plan.Total})
	if overdrawn := len(m.Plan.Overdrawn); overdrawn > 0 {
		tallies = append(tallies, client.RollTally{Words: "Overdrawn, and opened with nothing", Members: overdrawn, Total: -m.Plan.Owed})
	}
	for _, tally := range tallies {
		p.Line("%s:\t%s\t%22s", tally.Words, describe.Count(tally.Members, "member"), m.Money(tally.Total))
	}
	if m.Plan.Cards > 0 {
		p.Line("Cards to be filed:\t%s", describe.Count(m.Plan.Cards, "member"))
	}
	return p.String()
}

// DescribeLeftOut names the rows that the step has passed over, if there are any.
func (m *Mover) DescribeLeftOut() string {
	left := m.Plan.LeftOut
	if len(left) == 0 {
		return ""
	}
	var p describe.Page
	p.Line("\nThis left out %s. Go through the steps again, from the first.", describe.Count(len(left), "row"))
	for _, remark := range left[:min(len(left), MostRemarks)] {
		p.Line("  %s", describe.OneLine(remark))
	}
	if len(left) > MostRemarks {
		p.Line("  and %d more, which --json lists", len(left)-MostRemarks)
	}
	return p.String()
}

var errForeignOrder = errors.New("the node offered an order that is no part of this step. Tell an operator")

// parts reads the plan's orders, and lets the node have no other kind signed.
func (m *Mover) parts(kinds ...order.Kind) (bodies []order.Body, total charter.Amount, err error) {
	for _, part := range m.Plan.Parts {
		body, err := order.ParseBody(part)
		if err != nil || !slices.Contains(kinds, body.Kind()) {
			return nil, 0, errForeignOrder
		}
		bodies = append(bodies, body)
		total += order.Commits(body)
	}
	return bodies, total, nil
}

// each does something so many times, in turn, and shows how far it has got.
func (m *Mover) each(doing string, count int, do func(i int) error) error {
	advance, finish := m.Progress(doing)
	defer finish()
	for i := range count {
		if err := do(i); err != nil {
			f := failure.Of(err)
			f.Message = fmt.Sprintf("this was cut short at step %d of %d: %s", i+1, count, failure.Sentence(failure.Cause(err)))
			if i > 0 {
				f.AfterSomeSuccess()
			}
			return f.Hinting("run it again, on any machine. Nobody is opened or funded twice")
		}
		advance(uint64(i+1), uint64(count))
	}
	return nil
}
