package cli

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/recover"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// A roundPage tells an operator what a round of recovery has drafted, and what to do next.
type roundPage struct {
	*session
	*recovery.Draft
	region  *charter.Region
	drafts  []string
	effects []recovery.Effect
}

func (s *session) showRound(round recover.Drafted) error {
	shown := roundPage{session: s, Draft: round.Draft, region: round.Region, drafts: round.Paths, effects: round.Effects}
	return s.report(shown.fields(), "%s", shown.text())
}

func (r roundPage) fields() fields {
	open := map[recovery.QuestionKind]int{}
	for _, q := range r.Open {
		open[q.Kind]++
	}
	return fields{
		"final": r.Final(), "drafts": r.drafts, "corrections": len(r.Corrections), "stops": len(r.Stops), "adjustments": len(r.Adjustments),
		"drafted": r.list(r.Drafted), "open": r.list(r.Open), "offers": r.list(r.Offers), "waiting": len(r.Waiting), "obstacles": r.Obstacles,
		"uncollectable": r.Uncollectable, "went_back": r.Plan.WentBack,
		"unproved": open[recovery.UnprovedCorrection] + open[recovery.UnprovedStop] + open[recovery.UnprovedAdjustment], "spent_loads": open[recovery.PurseDebt],
		"disputed": len(r.Plan.Disputed), "forgeries": len(r.Plan.Forgeries), "missing": r.Plan.Missing, "others": r.Plan.Others, "unchecked": r.Plan.Unchecked,
	}
}

func (r roundPage) list(questions []recovery.Question) []fields {
	listed := []fields{}
	for _, q := range questions {
		listed = append(listed, fields{"name": q.Name, "kind": q.Kind.String(), "amount": q.Amount, "why": q.Why, "answers": answersTo(q), "text": r.subject(q)})
	}
	return listed
}

// answersTo returns those that would settle an open question.
func answersTo(q recovery.Question) (answers []string) {
	for _, answer := range []recovery.Answer{recovery.Approve, recovery.Advance, recovery.Waive, recovery.Honour} {
		idle := answer == recovery.Approve && (q.Kind == recovery.Proved || q.Kind == recovery.Shortfall) || answer == recovery.Advance && q.Lacks == 0
		if q.Takes(answer) && !idle {
			answers = append(answers, answer.String())
		}
	}
	return answers
}

// subject says what a question would book.
func (r roundPage) subject(q recovery.Question) string {
	var p describe.Page
	switch {
	case q.Correction != nil:
		return r.describe.ExportCorrection(r.region.ID, *q.Correction)
	case q.Adjustment != nil:
		return r.describe.Adjustment(r.region.ID, *q.Adjustment)
	case q.Stop != nil:
		r.describe.Stops(&p, r.region.ID, []order.Stop{*q.Stop})
	default:
		lost := q.Gap
		p.Line("NOT CHECKED: %s confirmed its trade with %s without some of its history.", r.RegionName(lost.From), r.RegionName(lost.Of))
		for _, gap := range lost.Exports {
			p.Line("  Exports %d-%d-%d to %d were not compared.", lost.From, lost.Of, gap.First, gap.End-1)
		}
		for _, gap := range lost.Imports {
			p.Line("  Exports %d-%d-%d to %d were not compared.", lost.Of, lost.From, gap.First, gap.End-1)
		}
	}
	return strings.TrimSpace(p.String())
}

func (r roundPage) text() string {
	var p describe.Page
	r.describeWentBack(&p)
	r.describeDrafted(&p)
	r.describeOpen(&p)
	r.describeElsewhere(&p)
	for _, c := range r.Waiting {
		p.Line("WAITING, since %s: %s", c.Waits, r.describe.Adjustment(r.region.ID, c.Adjustment))
	}
	for _, obstacle := range r.Obstacles {
		p.Line("NOT FINAL: %s", obstacleAdvice[obstacle])
	}
	if r.Final() {
		p.Line("Every region has confirmed its trade with %s, which has nothing to correct, and no case is open.", r.region.Name)
	} else {
		p.Line("NOT FINAL: see to the above, and let cargo go both ways. Then confirm and back up afresh, and run this again.")
	}
	return p.String()
}

var obstacleAdvice = map[recovery.Obstacle]string{
	recovery.NoBooks:     "without --backup, sales that were paid twice, refunds and purses' debts are not worked out.",
	recovery.StaleBooks:  "the backup and the region's confirmation, or your charter, are not of the same restarts and corrections. Make a new backup.",
	recovery.Fenced:      "what members owe each other is worked out once the fence has been lifted.",
	recovery.AwaitsCargo: "exports that could change what is owed are still pending, or a stream is halted. If they stay so, a cap may hold them: after a restart, each pair's own counts as full until it is approved again.",
}

var questionAdvice = map[recovery.QuestionKind]string{
	recovery.UnprovedCorrection: "LEFT OUT, since nothing that this region signed with keys still in force bears them out. If keys were stolen, a thief may have made them: ask each member who would be charged. To approve all the credits, add --unproved.",
	recovery.UnprovedStop:       "LEFT OUT, since these rest on keys that are now void, or on a freeze that a registrar may have lifted. Until they are made, a stolen phone may spend here. If the region has only rotated its keys, add --unproved. If they were stolen, these may be a thief's.",
	recovery.UnprovedAdjustment: "LEFT OUT, since these would move a member's money on another region's word. Ask the member, and that region's trustees.",
	recovery.PurseDebt:          "LEFT OUT, since only the other region says that these purses are in debt. If the trustees booked those debts there, add --spent-loads.",
	recovery.Shortfall:          "SHORT: these payers hold too little, and only what they hold is taken. Wait until they have more, or advance the rest if you trust them to repay. A purse's advance is collected out of what it has sent home.",
	recovery.ForgedPayment:      "MAY BE HONOURED: these payees lost a forged payment. Honour each who shows a sale. This list needs no answer.",
	recovery.DoubtedCharge:      "MAY BE HONOURED: these members were charged on the signature of keys that have since proved stolen. Honour each who did not make that export, and did not get its money. This list needs no answer.",
	recovery.RobbedPurse:        "MAY BE HONOURED: a thief may have given himself a key to these purses before the switch. Honour each member who never had that key, and has not been given the money back. This list needs no answer.",
	recovery.LostHistory:        `LOST HISTORY: a revocation may be missed, and a true correction may lack its proof. If a backup or a disk has it, run "islandline backup refill" there and confirm afresh. Otherwise approve going on without it.`,
}

func (r roundPage) describeWentBack(p *describe.Page) {
	if len(r.Plan.WentBack) > 0 {
		p.Line("SENT BACK: these payments from other regions are not in the books of %s, and return to their payers. Most never arrived, but a payee may have seen one before the loss, and should ask for it again. This list needs no answer.", r.region.Name)
	}
	for _, back := range r.Plan.WentBack {
		var payments []string
		for _, payment := range back.First {
			payments = append(payments, fmt.Sprintf("%s from %s", r.Money(payment.Amount), r.Charter.FormatAddress(payment.Payer)))
		}
		if more := back.Count - len(back.First); more > 0 {
			payments = append(payments, fmt.Sprintf("and %d more", more))
		}
		p.Line("  %s\t%s\t%s", r.Charter.FormatAddress(charter.Address{Region: r.region.ID, Account: back.Payee}), r.Money(back.Amount), strings.Join(payments, ", "))
	}
}

func (r roundPage) describeDrafted(p *describe.Page) {
	for _, q := range r.Drafted {
		if q.Stop == nil {
			r.describeQuestion(p, q)
		}
	}
	r.describe.ExplainCorrections(p, r.region.ID, r.Corrections, r.effects)
	r.describe.Stops(p, r.region.ID, r.Stops)
	r.describe.Reconciled(p, r.Reconciled)
	for _, path := range r.drafts {
		p.Line("Drafted %s. It has no force yet. Each signer runs \"islandline sign %s\".", path, path)
	}
	if len(r.drafts) == 0 && len(r.Orders("")) > 0 {
		p.Line("Add -o FILE to draft them.")
	}
}

func (r roundPage) describeQuestion(p *describe.Page, q recovery.Question) {
	p.Line("  [%s] %s", q.Name, r.subject(q))
	if q.Why != "" {
		p.Line("      Why: %s.", q.Why)
	}
}

func (r roundPage) describeOpen(p *describe.Page) {
	open := slices.Concat(r.Open, r.Offers)
	slices.SortStableFunc(open, func(a, b recovery.Question) int { return int(a.Kind) - int(b.Kind) })
	for i, q := range open {
		if i == 0 || q.Kind != open[i-1].Kind {
			p.Line("%s", questionAdvice[q.Kind])
		}
		r.describeQuestion(p, q)
		var lacks string
		if q.Lacks > 0 {
			lacks = fmt.Sprintf("The payer lacks %s. ", r.Money(q.Lacks))
		}
		p.Line("      %sAnswer with --%s %s.", lacks, strings.Join(answersTo(q), " or --"), q.Name)
	}
}

// describeElsewhere gives what this region's trustees cannot settle by a draft.
func (r roundPage) describeElsewhere(p *describe.Page) {
	if len(r.Plan.Disputed) > 0 {
		p.Line("DISPUTED, and never drafted: by the charter, %s has neither lost those books nor had its keys stolen, so the other region may be lying.", r.region.Name)
		p.Line("If it has, the trustees must restart or cure it first, and both regions must confirm again:")
	}
	for _, c := range r.Plan.Disputed {
		p.Line("  %s", r.describe.ExportCorrection(r.region.ID, c))
	}
	if len(r.Plan.Forgeries) > 0 {
		p.Line("FORGED with stolen keys, if the robbed region has forgotten nothing, and booked by the region that holds the account:")
	}
	for _, forgery := range r.Plan.Forgeries {
		p.Line("  %s", r.describe.ExportCorrection(forgery.Region, forgery.Correction))
	}
	for _, missing := range r.Plan.Missing {
		p.Line("MISSING: the word of %s on its trade with %s: %s.", r.RegionName(missing.From), r.RegionName(missing.Of), missing.Why)
		if missing.From != r.region.ID && missing.Of != r.region.ID {
			p.Line(`  No link or courier brings that. Have %s run "islandline confirm", and give its file.`, r.RegionName(missing.From))
		}
	}
	for _, home := range r.Debtors {
		p.Line("Purses from %s are in debt here. Its own rounds collect what they have sent home.", r.RegionName(home))
	}
	for _, debt := range r.Uncollectable {
		p.Line("NOT COLLECTED: the purse of %s in %s owes %s more than its home may be charged. It repays out of whatever it is given next, and if a new purse takes its place, a later round asks for the debt. The treasurer there can forgive the debt by paying %s that much.",
			r.Charter.FormatAddress(charter.Address{Region: r.region.ID, Account: debt.Home}), r.RegionName(debt.Purse.Region), r.Money(debt.Amount), r.Charter.FormatAddress(debt.Purse))
	}
	for _, other := range r.Plan.Others {
		p.Line("%s has corrections of its own to make: run this for it too.", r.RegionName(other))
	}
}
