package scenario

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
)

// approveWhatIsProposed demands that an approval pays every row that waited, names just the newest rows that are still unpaid, and fails only for those.
func (t *trial) approveWhatIsProposed(l *roll) {
	before := t.proposedPayees(l.region)
	office := t.IntN(2)
	last := runToAnAnswer(l.offices[office], append(t.step(l, office, "approve", l.Rows), "--json")...)
	after := t.proposedPayees(l.region)

	var due, named []string
	for _, row := range l.Rows[l.funded:] {
		if row.Balances[len(row.Balances)-1] > 0 && after[row.Name] != client.ProposalApproved {
			due = append(due, row.Number)
			t.Record.Expect(promise.Rolls, before[row.Name] == "", "%s was proposed, and approve did not pay it: %v; %s", row.Number, last, last.Stderr)
		}
	}
	var answer struct {
		LeftOut []string `json:"left_out"`
	}
	err := json.Unmarshal([]byte(last.Stdout), &answer)
	for _, remark := range answer.LeftOut {
		_, rest, _ := strings.Cut(remark, ": ")
		number, _, _ := strings.Cut(rest, ",")
		named = append(named, number)
	}
	slices.Sort(due)
	slices.Sort(named)
	t.Record.Expect(promise.Rolls, err == nil && slices.Equal(named, due) && last.Exit == map[bool]int{true: record.ExitDone, false: record.ExitFailed}[len(due) == 0],
		"%d rows are unpaid, and approve named %d (%v): %v; %s", len(due), len(named), err, last, last.Stderr)
}

// proposedPayees says, by name, whom a proposal has paid, and for whom else one waits.
func (t *trial) proposedPayees(r *rig.Region) map[string]string {
	read := func(path string, into any) {
		if !rig.Within(patience, func() bool {
			return crowd.Pick(t.Rand, r.Machines()).Ask(5*time.Second, rig.Request{Path: path, As: r.Treasurer}).Into(into)
		}) {
			rig.Fail("%s cannot be read", path)
		}
	}
	states := map[string]string{}
	for before, more := uint64(0), true; more; {
		var page client.ProposalPage
		read(fmt.Sprint("/v1/proposals?before=", before), &page)
		for _, listed := range page.Proposals {
			if before = listed.Number; listed.State != client.ProposalApproved && listed.State != client.ProposalWaiting {
				continue
			}
			var whole client.Proposal
			read(fmt.Sprint("/v1/proposals/", listed.Number), &whole)
			for _, proposed := range whole.Orders {
				for _, payment := range proposed.Payments {
					if proposed.State == client.ProposalApproved || proposed.State == client.ProposalWaiting && states[payment.Name] == "" {
						states[payment.Name] = proposed.State
					}
				}
			}
		}
		more = page.More
	}
	return states
}
