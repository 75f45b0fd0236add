package judge

import (
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/order"
)

// longestStall is how long a region that has a connected majority may go without taking a payment.
// An election takes about a second, and the README gives a slow leader "five seconds or more".
const longestStall = 12 * time.Second

// cells demands that nodes without a majority decide nothing that was first sent to them meanwhile.
func (j *judge) cells() {
	for _, cell := range j.Cells {
		for _, s := range j.orders {
			if len(j.byID[s.key()]) > 1 || slices.ContainsFunc(s.Attempts, func(a record.Attempt) bool { return a.Start < cell.Start }) {
				continue
			}
			inside := func(a record.Attempt) bool {
				return a.Ledger == cell.Ledger && slices.Contains(cell.Nodes, a.Node) && a.End < cell.End && a.Answer != record.Unsent
			}
			for _, a := range s.Attempts {
				if !inside(a) {
					continue
				}
				if j.tried(promise.Durable); a.Receipt != nil {
					j.wrong(a.Call, of(promise.Durable), "%s got a receipt while nodes %v had no majority", j.describe(s), cell.Nodes)
				}
			}
		}
	}
}

// progress looks for times when local payments were asked for and none was taken.
func (j *judge) progress() {
	for id, ledger := range j.Ledgers {
		asked, taken := j.localPayments(record.LedgerID(id))
		if len(asked) == 0 || len(taken) == 0 {
			continue
		}
		for _, split := range j.Splits {
			if split.Region == ledger.Region && split.End-split.Start > longestStall && countIn(asked, split.Span) > 0 && ledger.GivenUp == 0 {
				j.tried(promise.PaysInSplit)
			}
		}
		for i, from := range taken {
			gap := record.Span{Start: from, End: asked[len(asked)-1]}
			if i+1 < len(taken) {
				gap.End = taken[i+1]
			}
			if gap.End-gap.Start <= longestStall {
				continue
			}
			for _, stall := range j.withoutOutages(record.LedgerID(id), gap) {
				// The crowd rests now and then. It counts as asking if it does so at both ends of the limit.
				if stall.End-stall.Start <= longestStall || countIn(asked, record.Span{Start: stall.Start + longestStall/2, End: stall.Start + longestStall}) == 0 {
					continue
				}
				blamed := of(promise.Heals)
				if slices.ContainsFunc(j.Splits, func(s *record.Split) bool { return s.Region == ledger.Region && s.Meets(stall) }) {
					blamed = append(blamed, promise.PaysInSplit)
				}
				var during []string
				for _, fault := range j.Faults {
					if int(fault.Ledger) == id && fault.Meets(stall) {
						during = append(during, fault.What)
						blamed = append(blamed, slices.DeleteFunc(slices.Clone(fault.Tries), allowsAStall)...)
					}
				}
				j.broke(blamed, "%s had a connected majority and took no payment in %v, during %q", ledger.Name, stall, during)
			}
		}
	}
}

// allowsAStall is false of the promises which say that members go on paying through their fault.
func allowsAStall(number int) bool {
	return !slices.Contains(of(promise.OddNode, promise.Upgrades, promise.Switch, promise.Sites, promise.Spares, promise.Archive, promise.Renewal, promise.SilentNodes), number)
}

// muteNodes looks for a node that kept saying that it was ready, and gave no balance, while its region had a majority.
func (j *judge) muteNodes() {
	since := map[record.Call]record.Time{} // for each ledger and node, the start of its run of such probes
	for _, p := range j.Probes {
		node := record.Call{Ledger: p.Ledger, Node: p.Node}
		if p.Ready {
			j.tried(promise.Heals)
		}
		if p.Answered || !p.Ready {
			delete(since, node)
			continue
		}
		if _, mute := since[node]; !mute {
			since[node] = p.Start
		}
		for _, span := range j.withoutOutages(p.Ledger, record.Span{Start: since[node], End: p.End}) {
			if span.End-span.Start > longestStall {
				j.broke(of(promise.Heals), "node %d of %s said that it was ready, and answered no read in %v", p.Node, j.Ledgers[p.Ledger].Name, span)
				delete(since, node)
			}
		}
	}
}

// localPayments returns, sorted, when a ledger was asked for one, and when it acknowledged a new one.
func (j *judge) localPayments(id record.LedgerID) (asked, taken []record.Time) {
	for _, s := range j.orders {
		if pay, ok := s.Body.(order.Pay); !ok || pay.To.Region != s.Region || s.Flaw != record.Sound {
			continue
		}
		for i, a := range s.Attempts {
			if a.Ledger != id {
				continue
			}
			if i == 0 {
				asked = append(asked, a.Start)
			}
			if a.Answer == record.Applied {
				taken = append(taken, a.End)
				break
			}
		}
	}
	slices.Sort(asked)
	slices.Sort(taken)
	return asked, taken
}

func countIn(times []record.Time, span record.Span) int {
	first, _ := slices.BinarySearch(times, span.Start)
	end, _ := slices.BinarySearch(times, span.End)
	return end - first
}

// withoutOutages returns the parts of a span in which a ledger had its majority.
func (j *judge) withoutOutages(id record.LedgerID, span record.Span) []record.Span {
	parts := []record.Span{span}
	for _, fault := range j.Faults {
		if fault.Ledger != id || !fault.Outage {
			continue
		}
		var rest []record.Span
		for _, part := range parts {
			rest = append(rest, record.Span{Start: part.Start, End: min(part.End, fault.Start)}, record.Span{Start: max(part.Start, fault.End), End: part.End})
		}
		parts = slices.DeleteFunc(rest, func(s record.Span) bool { return s.Start >= s.End })
	}
	return parts
}

// faults counts a fault's promises as tried if clients were answered while it lasted.
func (j *judge) faults() {
	answered := map[record.LedgerID][]record.Time{}
	for _, s := range j.orders {
		for _, a := range s.Attempts {
			if a.Answer != record.Unsent {
				answered[a.Ledger] = append(answered[a.Ledger], a.End)
			}
		}
	}
	for _, times := range answered {
		slices.Sort(times)
	}
	for _, fault := range j.Faults {
		if j.books[fault.Ledger] != nil && countIn(answered[fault.Ledger], fault.Span) > 0 {
			j.tried(fault.Tries...)
		}
	}
}

// flood times the local payments that were made while the backlog arrived, each from its first attempt.
func (j *judge) flood() {
	var waits []time.Duration
	for _, s := range j.orders {
		if len(s.Attempts) == 0 || j.Flood.End == 0 || !j.Flood.Holds(s.Attempts[0].Start) {
			continue
		}
		wait := record.Never
		if last := s.Attempts[len(s.Attempts)-1]; last.Decided() {
			wait = last.End - s.Attempts[0].Start
		}
		waits = append(waits, wait)
	}
	if slices.Sort(waits); len(waits) > 0 {
		p99 := waits[len(waits)*99/100]
		j.findings[promise.Flood].Measured = fmt.Sprintf("p99 %v and median %v, of %d payments in the %.0f s of the flood",
			p99.Round(time.Millisecond), waits[len(waits)/2].Round(time.Millisecond), len(waits), (j.Flood.End - j.Flood.Start).Seconds())
		j.demand(promise.Flood, p99 < 300*time.Millisecond, "%s", j.findings[promise.Flood].Measured)
	}
}
