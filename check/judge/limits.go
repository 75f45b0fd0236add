package judge

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// No run lasts a day, so all that it spends counts against one day's limit.

// dailyLimits follows each member's limit through her history, and holds what left to it.
func (j *judge) dailyLimits(b *books) {
	for _, a := range b.accounts {
		var limit, spent charter.Amount // A limit of zero is none.
		for _, l := range a.lines {
			switch l.Kind {
			case "limit_set":
				limit = j.limitAfter(l, limit)
			case client.KindPaid, client.KindExported, client.KindRefundSent, client.KindCollected:
				if limit != 0 {
					spent -= l.Amount
					j.demand(promise.DailyLimits, spent <= limit, "by line %d, %d has left %s, whose limit is %d", l.Seq, spent, j.name(a.Address), limit)
				}
			}
		}
	}
}

// limitAfter lets a member only lower her limit, and a registrar change it.
func (j *judge) limitAfter(l *line, limit charter.Amount) charter.Amount {
	own := l.account.Address
	for _, s := range slices.Concat(j.byID[orderKey{own, l.Order}], j.byID[orderKey{charter.Address{Region: own.Region}, l.Order}]) {
		switch body := s.Body.(type) {
		case order.SetLimit:
			if limit == 0 || body.Daily != 0 && body.Daily < limit {
				return body.Daily
			}
		case order.GrantLimit:
			return body.Daily
		}
	}
	return limit
}

// treasuryLimit adds up what left a treasury on one officer's signature, and holds each needs_approval to that sum.
func (j *judge) treasuryLimit(b *books) {
	limit := j.charter.TreasuryLimit
	var alone charter.Amount
	var refused []*sent
	for _, s := range j.orders {
		switch {
		case s.from() != charter.Address{Region: b.Region}:
		case s.wasTold(b, client.Refused, client.CodeNeedsApproval):
			refused = append(refused, s)
		case j.officers(s) < 2 && (len(b.linesOf(s)) > 0 || s.wasTold(b, record.Applied, "")):
			alone += outlay(s)
		}
	}
	if limit != 0 && alone > limit {
		j.broke(of(promise.TwoOfficers), "one officer took %d from the treasury of %s, whose limit is %d", alone, b.Name, limit)
	}
	for _, s := range refused {
		called := j.officers(s) < 2 && (s.ID.IsDraft() || alone+outlay(s) > limit)
		j.demand(promise.TwoOfficers, called, "%s for %d, by %d officers, needed approval though only %d of %d was ever used", j.describe(s), outlay(s), j.officers(s), alone, limit)
	}
}

func (s *sent) wasTold(b *books, answer client.Answer, code client.Code) bool {
	return slices.ContainsFunc(s.Attempts, func(a record.Attempt) bool { return a.Ledger == b.id && a.Answer == answer && a.Code == code })
}

// officers counts the region's treasurers and registrars who signed an order.
func (j *judge) officers(s *sent) (count int) {
	region := j.charter.Region(s.Region)
	for _, key := range slices.Concat(region.Treasurers, region.Registrars) {
		if slices.ContainsFunc(s.Signers, func(signer order.Signer) bool { return signer.Key == key }) {
			count++
		}
	}
	return count
}

// outlay is cost, but counts a standing allowance as its cap.
func outlay(s *sent) charter.Amount {
	if standing, ok := s.Body.(order.Standing); ok {
		return standing.Cap
	}
	return cost(s)
}
