package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A crossing is the exports from one region to another, as each end tells it.
//
// The supply's sum would still balance after a double credit, since value in
// flight would fall by as much. So the two ends must agree on which exports,
// and not only on how much.
type crossing struct {
	source, destination charter.RegionID
	out, in             *certificate.Pair
}

func pairIn(s *certificate.Statement, peer charter.RegionID) *certificate.Pair {
	if s != nil && s.Pair(peer) != nil {
		return s.Pair(peer)
	}
	return &certificate.Pair{} // A region that had not heard of the peer had no trade with it.
}

func (a *auditor) follow(source, destination charter.RegionID) {
	c := crossing{source, destination, pairIn(a.statements[source], destination), pairIn(a.statements[destination], source)}
	a.checkEnds(c)
	flying := c.out.Exported.Minus(c.out.Refunded)
	sent := a.covering(source, destination)
	decided := a.covering(destination, source)
	if sent != nil && decided != nil {
		flying = flying.Minus(c.in.Imported)
		a.compareEnds(c, sent, decided)
	} else {
		flying = flying.Minus(c.out.Arrived)
	}
	if flying.Count != 0 || flying.Sum != 0 {
		a.report.Flights = append(a.report.Flights, Flight{source, destination, int64(flying.Count), charter.Amount(flying.Sum)})
		a.report.InFlight += charter.Amount(flying.Sum)
	}
}

// checkEnds checks what each end can be held to without the other.
func (a *auditor) checkEnds(c crossing) {
	from, to := a.name(c.source), a.name(c.destination)
	if c.out.Halted {
		a.findings.add(Halted, c.source, "%s has halted a stream to or from %s", from, to)
	}
	if made := c.out.ExportsMade - certificate.Floor(c.out.Generation); made != c.out.Exported.Count {
		a.findings.add(Unbalanced, c.source, "%s has %d exports in its stream to %s, and debited %d", from, made, to, c.out.Exported.Count)
	}
	due := c.in.ExportsReceived.Count() - certificate.Floor(c.in.Generation) - c.in.Waiting + c.in.RefusedEarly
	if decisions := c.in.Imported.Count + c.in.Refused.Count; decisions > due {
		a.findings.add(DecidedTwice, c.destination, "%s made %d decisions on %d exports from %s", to, decisions, due, from)
	} else if decisions < due {
		a.findings.add(Unbalanced, c.destination, "%s took in %d exports from %s, and decided only %d", to, due, from, decisions)
	}
}

// covering returns a region's account of its trade with a peer, as of a time when it
// had written all that the peer's statement has received. If there is none, the
// region's statement is stale.
func (a *auditor) covering(region, peer charter.RegionID) *certificate.Pair {
	first, later := a.statements[region], a.later[region]
	if first == nil || a.statements[peer] == nil {
		return nil
	}
	own, other := pairIn(first, peer), pairIn(a.statements[peer], region)
	if !behind(own, other) {
		return own
	}
	// Trade explains a later statement. A restart or a reconciliation changes the sums.
	newer := pairIn(later, peer)
	if later == nil || behind(newer, other) || newer.Generation != own.Generation || later.Carried != first.Carried || later.Loss != first.Loss {
		a.stale[region] = true
		return nil
	}
	a.trading = true
	return newer
}

func behind(own, other *certificate.Pair) bool {
	if own.Generation != other.Generation {
		return own.Generation < other.Generation
	}
	return end(&other.ExportsReceived) > own.ExportsMade || end(&other.ControlsReceived) > own.ControlsMade
}

func end(set *certificate.Intervals) (end uint64) {
	for in := range set.All() {
		end = in.End
	}
	return end
}

// compareEnds holds what each end has received to the other's covering account.
func (a *auditor) compareEnds(c crossing, sent, decided *certificate.Pair) {
	from, to := a.name(c.source), a.name(c.destination)
	if !mayInclude(sent.Exported, c.in.Imported.Plus(c.in.Refused)) {
		a.findings.add(NeverExported, c.destination, "what %s imported and refused is not what %s exported", to, from)
	}
	if !mayInclude(decided.Refused, c.out.Refunded) {
		a.findings.add(NeverRefused, c.source, "%s refunded an export that %s did not refuse", from, to)
	}
	if !mayInclude(decided.Imported, c.out.Arrived) {
		a.findings.add(NeverImported, c.source, "%s closed as delivered an export that %s did not import", from, to)
	}
	heardAll := c.out.ControlsReceived.Prefix() == c.in.ControlsMade
	if heardAll && c.out.Arrived.Count+c.out.Refunded.Count < c.in.Imported.Count+c.in.Refused.Count {
		a.findings.add(Unsettled, c.source, "%s has all the outcomes of %s, and still holds some of those exports pending", from, to)
	}
}

// mayInclude reports whether the rest of a tally, after a part, could be a set
// of pending exports. When nothing is left, indexes and amounts must all agree.
func mayInclude(whole, part certificate.Tally) bool {
	rest := whole.Minus(part)
	if rest.Count == 0 {
		return rest == certificate.Tally{}
	}
	return part.Count < whole.Count && rest.Count <= rest.Sum && rest.Sum <= uint64(charter.MaxAmount)
}
