package released

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

// The kinds of proposal that hold other things, by the numbers that the release gave them.
const (
	ordersProposal   = 1
	slicesProposal   = 2
	noticeProposal   = 3
	entropyProposal  = 8
	exhibitsProposal = 9
)

var refusalCode = regexp.MustCompile(`\((\w+)\) time`)

// A census collects the kinds of things in a log.
type census struct {
	held  *charter.Charter
	kinds map[string]bool
}

// Kinds returns the kinds of proposal, order, remedy, record, verdict and refusal that changed the books.
func (log *Log) Kinds() map[string]bool {
	all := map[string]bool{}
	for i, kinds := range log.census() {
		if i == 0 || log.Result.Digests[i] != log.Result.Digests[i-1] {
			maps.Copy(all, kinds)
		}
	}
	return all
}

// KindsOf says what one entry holds.
func (log *Log) KindsOf(entry int) string {
	return strings.Join(slices.Sorted(maps.Keys(log.census()[entry])), ", ")
}

func (log *Log) census() (ofEach []map[string]bool) {
	founding, err := charter.Read(log.Founding)
	if err != nil {
		return nil
	}
	c := census{held: founding}
	for i, entry := range log.Entries {
		c.kinds = map[string]bool{}
		allAccepted := true
		for _, match := range refusalCode.FindAllStringSubmatch(log.Result.Answers[i], -1) {
			c.note(true, "answer ", match[1])
			allAccepted = allAccepted && match[1] == "accepted"
		}
		c.note(entry.Restore, "restore")
		c.note(entry.Outage > 0, "outage")
		c.note(entry.SetBacks > 0, "time put back")
		c.proposal(entry.Proposal, allAccepted)
		ofEach = append(ofEach, c.kinds)
	}
	return ofEach
}

func (c *census) note(seen bool, kind ...any) {
	if seen {
		c.kinds[fmt.Sprint(kind...)] = true
	}
}

func (c *census) proposal(proposal []byte, allAccepted bool) {
	entropy, proposal := replica.SplitEntropy(proposal)
	exhibits, proposal, err := replica.SplitExhibits(proposal)
	if err != nil || len(proposal) == 0 {
		return
	}
	c.note(entropy != nil, "proposal ", entropyProposal)
	c.note(exhibits != nil, "proposal ", exhibitsProposal)
	c.note(entropy == nil, "proposal ", proposal[0])
	switch payload := proposal[1:]; proposal[0] {
	case ordersProposal:
		for signed, rest, err := order.Next(payload); err == nil && allAccepted; signed, rest, err = order.Next(rest) {
			c.order(signed)
		}
	case slicesProposal:
		for in := wire.NewReader(payload); in.Len() > 0 && in.Err() == nil; {
			c.slice(in.Bytes(in.Len()))
		}
	case noticeProposal:
		c.notice(payload)
	}
}

func (c *census) order(signed *order.Signed) {
	c.note(true, "order ", uint8(signed.Body.Kind()))
	c.note(signed.Relayed, "relayed payment")
	if reconcile, ok := signed.Body.(order.Reconcile); ok {
		c.note(reconcile.Fence != 0, "fence lifted")
		c.note(reconcile.BooksSums(), "sums booked")
		c.note(len(reconcile.Stops) > 0, "stop")
		for _, correction := range reconcile.Exports {
			c.note(true, "remedy ", uint8(correction.Remedy))
			c.note(correction.Spent > 0, "correction with a spent part")
		}
	}
}

func (c *census) slice(raw []byte) {
	slice, err := certificate.Verify(c.held, raw)
	if err != nil {
		return
	}
	for _, export := range slice.Exports() {
		c.note(true, "purpose ", uint8(export.Purpose))
	}
	for _, control := range slice.Controls() {
		c.note(true, "control ", control.AppendLeaf(nil)[0])
		outcome, _ := control.(certificate.Outcome)
		for _, run := range outcome.Runs {
			c.note(true, "verdict ", uint8(run.Verdict))
		}
	}
}

func (c *census) notice(raw []byte) {
	amended, err := c.held.Amend(raw)
	c.note(err != nil, "statement")
	c.note(err == nil, "amendment")
	if err == nil {
		c.held = amended
	}
}
