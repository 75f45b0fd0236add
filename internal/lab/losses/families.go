// Package losses searches for stories in which recovery leaves somebody with the wrong money or rights.
//
// A story is a list of moves, such as "pay settle reopened:2 purse". It is played on real ledgers.
// The trustees then follow the runbook to its end, and an oracle judges the result. The oracle
// knows only what members were told and what they hold, so it shares no rule with the corrections.
//
// Ada lives in region 1, and has a travel purse in region 2. Cai is a trader in the last region.
// In each region Dee has a stall, Ada an aunt, and a thief a mule. Some families add a firm that pays abroad,
// two merchants who trade under a cap, or Bea, who gives orders from several desks.
//
// A new bug of recovery first becomes a move, or a clause of the oracle. To replay a story:
//
//	go test ./internal/lab/losses -v -run TestStoriesThatOnce -story 'sale2 pay settle reopened:2 purse'
package losses

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// A family is the stories that share an opening and some moves.
type family struct {
	name    string
	found   func(regions int) *ledgertest.Network
	regions int
	opening string
	// few are the moves of which every short story is played. Random stories draw on those and more, and
	// a move that is listed twice comes twice as often.
	few, more string

	once  sync.Once
	start *world
}

const (
	abroad    = "set-out settle backup"
	twoLosses = " settle settle backup backup control:1 exports:1 control:2 exports:2 boat:1 boat:2 land volume:1 volume:2 older:1 older:2" +
		" restore:1 restore:2 lift:1 lift:2 reopened:1 reopened:2 restart:1 restart:2 correct:1 correct:2 half:1 half:2 runbook"
	threeLosses = twoLosses + " control:3 exports:3 boat:3 volume:3 older:3 restore:3 lift:3 reopened:3 restart:3 correct:3 half:3"
	twoForks    = " rollback:1 rollback:2 thief:1 thief:2"
	thefts      = "forge:listed forge:founder forge:own-purse forge:self-signed forge:old-phone forge:reader forge:unsigned forge:registrar" +
		" forge:dismissed forge:neighbour mint:listed mint:founder mint:own-purse mint:unsigned forge-recall forge-freeze forge-revocation" +
		" rob:1 rob:2 rob:3 load load load spend:2 spend:3 add swap swaps recover dismiss ask settle settle cure:1 cure:1" + twoLosses
)

// drawing founds regions that draw their accounts' numbers, as real ones do. The others give a forgotten number again at once.
func drawing(regions int) *ledgertest.Network { return ledgertest.NewDrawing(regions, 0) }

// capped founds regions under a cap on inflow, as real ones are.
func capped(limit charter.Amount) func(int) *ledgertest.Network {
	return func(regions int) *ledgertest.Network { return ledgertest.NewCapped(regions, limit) }
}

var families = []*family{
	{
		name: "recall", found: ledgertest.New, regions: 2, opening: abroad,
		few:  "ask load control:1 exports:1 settle backup reopened:1 reopened:2" + twoForks,
		more: "ask ask ask load load load gift:1 gift:2 spend:1 retract home" + twoLosses,
	},
	{
		name: "recalled", found: ledgertest.New, regions: 3, opening: abroad + " purse settle spend:3 ask control:1", // A payment is still at sea.
		few:  "retract whole gift:2 gift:3 load settle backup reopened:1 reopened:2",
		more: "gift:1 gift:2 gift:3 part ask ask spend:3 rollback:1 rollback:2" + threeLosses,
	},
	{
		name: "reloaded", found: ledgertest.New, regions: 3, opening: abroad + " ask settle load settle gift:3",
		few:  "gift:1 gift:2 settle backup reopened:1 reopened:2 reopened:3",
		more: "gift:1 gift:2 gift:3 gift:3 load spend:2 settle rollback:1 rollback:3" + threeLosses,
	},
	{
		// No backup of a payee's region remembers what an earlier restore of it forgot: the payer's could not know of that.
		name: "afresh", found: ledgertest.New, regions: 3, opening: "firm " + abroad + " remit:2 remit-all remit-purse spend:3 settle",
		few: "remit:3 exports:1 afresh settle backup restore:1 reopened:1 reopened:2 rollback:1 correct:1",
		more: "remit:2 remit:3 remit-all remit-purse spend:3 afresh afresh afresh afresh afresh settle exports:2 control:1 control:2 control:3 boat:1 land" +
			" volume:1 volume:2 older:1 lift:1 reopened:1 restore:2 lift:2 reopened:3 restart:1 restart:2 half:1 correct:2 correct:3 runbook",
	},
	{
		name: "balanced", found: capped(tradeCap), regions: 2, opening: "merchants backup trade:2 settle trade:1 settle",
		few:  "trade:1 trade:2 settle backup reopened:1 reopened:2 rollback:2",
		more: "trade:1 trade:1 trade:2 trade:2 settle rollback:1" + twoLosses,
	},
	{
		name: "desks", found: ledgertest.New, regions: 2, opening: "desks " + abroad,
		few: "mislay:raise mislay:grant-none give:lower give:grant-low mislay:allow give:disallow give:recall mislay:add give:revoke" +
			" mislay:freeze give:thaw mislay:invite give:uninvite",
		more: errands() + strings.Repeat(" resend resend-newest give:thaw settle", 5),
	},
	{
		name: "sale2", found: ledgertest.New, regions: 2, opening: abroad,
		few:  "pay purse part whole ask settle backup reopened:1 reopened:2 rollback:2 thief:1 thief:2",
		more: "pay pay pay purse purse part part whole whole cancel bank exports:1 exports:2 settle rollback:1 rollback:2" + twoLosses,
	},
	{
		name: "sale3", found: ledgertest.New, regions: 3, opening: abroad,
		few:  "pay purse part whole settle backup reopened:2 reopened:3 rollback:3 thief:2 thief:3",
		more: "pay pay pay purse purse purse part part whole whole cancel ask bank exports:2 exports:3 settle settle rollback:2 rollback:3" + threeLosses,
	},
	{
		name: "refund", found: ledgertest.New, regions: 2, opening: abroad + " pay exports:1",
		few:  "pay purse part whole cancel exports:2 settle backup reopened:1 reopened:2 thief:1 thief:2",
		more: "pay pay purse part part whole whole cancel bank home exports:1 settle rollback:1 rollback:2" + twoLosses,
	},
	// The next three begin after a loss, so that short stories reach the middle of a recovery.
	{
		name: "forged", found: ledgertest.New, regions: 2, opening: abroad + " pay exports:1 thief:1 backup",
		few:  "pay part whole cancel exports:2 correct:2 runbook reopened:1 reopened:2",
		more: "pay purse part whole bank honour correct:1 correct:2 correct:2 runbook" + twoForks + twoLosses,
	},
	{
		name: "twice", found: ledgertest.New, regions: 2, opening: abroad + " pay settle reopened:2 settle pay settle backup",
		few:  "part whole exports:2 correct:2 runbook backup reopened:1 reopened:2 thief:2",
		more: "pay purse part whole cancel bank correct:1 correct:2 correct:2 runbook runbook" + twoForks + twoLosses,
	},
	{
		name: "debt", found: ledgertest.New, regions: 2, opening: abroad + " spend:1 settle reopened:2 settle trust:2 home backup",
		few:  "load ask spend:1 exports:1 exports:2 correct:1 correct:2 reopened:1 reopened:2",
		more: "load ask home spend:2 freeze thaw swap correct:1 correct:2 correct:2 runbook runbook" + twoForks + twoLosses,
	},
	{
		name: "spent", found: ledgertest.New, regions: 3, opening: abroad + " splurge:3 settle reopened:2 settle splurge:2", // She spends one load twice.
		few:  "load ask swaps correct:2 runbook backup reopened:1 reopened:2",
		more: "load ask home splurge:2 splurge:3 swaps swaps swaps correct:1 correct:2 runbook" + twoForks + threeLosses,
	},
	{
		name: "spared", found: ledgertest.New, regions: 2, opening: abroad + " spare pay settle",
		few:  "pay purse part whole settle backup reopened:2 cure:2",
		more: "pay purse purse part part whole bank cure:1 cure:2 cure:2 rollback:1 rollback:2" + twoLosses,
	},
	{
		name: "again", found: ledgertest.New, regions: 2, opening: abroad + " pay settle backup most", // Two such refunds exceed the price.
		few:  "most whole pay exports:2 settle backup reopened:1 reopened:2 older:2 runbook",
		more: "most most most part pay purse cancel bank exports:2 reopened:2" + twoForks + twoLosses,
	},
	{
		name: "keys", found: ledgertest.New, regions: 2, opening: abroad,
		few:  "swap recover freeze thaw load settle backup reopened:1 reopened:2",
		more: "add add swap swaps drop dismiss freeze thaw load load ask spend:1 spend:2 cure:1 cure:2 rollback:1 rollback:2" + twoLosses,
	},
	{
		name: "revived", found: ledgertest.New, regions: 2, opening: "add " + abroad + " revoke settle", // Only her purse may remember that.
		few:  "add-by-oldest revoke drop load settle backup reopened:1 rollback:1 runbook",
		more: "add add-by-oldest add-by-oldest swap revoke recover dismiss load allow ask spend:2 cure:1 rollback:2" + twoLosses,
	},
	{
		name: "barred", found: ledgertest.New, regions: 2, opening: "swap " + abroad,
		few:  "bar unbar bar-first refound load ask settle reopened:1 mint:own-purse",
		more: "bar bar unbar refound refound load ask spend:2 settle settle backup control:1 exports:1 reopened:1 reopened:2 rollback:1 cure:1 runbook",
	},
	{
		name: "newcomer", found: ledgertest.New, regions: 2, opening: "backup",
		few:  "load swap ask spend:1 settle backup reopened:1 reopened:2 thief:1",
		more: "load load load add swap recover freeze thaw allow ask spend:1 spend:2 purse whole rollback:1 rollback:2 thief:2" + twoLosses,
	},
	{
		name: "allowance", found: ledgertest.New, regions: 2, opening: "set-out allow settle backup",
		few:  "spend:1 spend:2 ask control:2 settle backup reopened:1 reopened:2 rollback:1 thief:2",
		more: "spend:1 spend:1 spend:2 spend:2 spend:2 allow disallow load freeze thaw home settle rollback:2 thief:1" + twoLosses,
	},
	{
		name: "caps", found: ledgertest.New, regions: 2, opening: abroad,
		few:  "cap:2 uncap:2 pay load ask settle backup reopened:1 reopened:2 thief:1",
		more: "cap:1 cap:2 uncap:1 pay pay purse load load ask whole part cancel withdraw spend:1 rollback:1 rollback:2 thief:2" + twoLosses,
	},
	{
		name: "inflow", found: capped(tightCharterCap), regions: 2, opening: abroad + " load settle", // That fills the cap.
		few:  "load settle backup reopened:2 older:2 correct:2",
		more: "load load settle withdraw control:1 exports:1 control:2 boat:1 land restore:2 lift:2 restart:1 restart:2 cure:1 half:2 runbook",
	},
	{
		name: "held", found: capped(charter.MaxAmount), regions: 3, opening: abroad,
		few:  "pay purse whole load ask settle reopened:1 reopened:2 reopened:3",
		more: "pay purse part cancel withdraw home allow swap spend:3 gift:3 rollback:3 thief:3" + twoForks + threeLosses,
	},
	{
		name: "late", found: ledgertest.New, regions: 3, opening: abroad + " split",
		few:  "purse load ask exports:1 exports:2 hear:2 settle reopened:1 reopened:2 thief:2",
		more: "pay pay purse load ask whole whole part spend:3 swap hear:1 hear:2 hear:3 exports:1 exports:2 thief:1 thief:3 rollback:2 rollback:3" + threeLosses,
	},
	{
		name: "theft", found: ledgertest.New, regions: 3, opening: "add set-out swap settle backup",
		few:  "mint:old-phone mint:listed mint:own-purse forge-recall forge-revocation rob:3 load ask settle cure:1 reopened:2",
		more: thefts,
	},
	{
		name: "ambush", found: ledgertest.New, regions: 3, opening: "swap backup", // The thief may open her purse first.
		few:  "mint:founder mint:own-purse forge:self-signed rob:3 load settle cure:1 reopened:1 reopened:2",
		more: thefts,
	},
	{
		name: "honour", found: drawing, regions: 3, opening: abroad + " honour pay exports:1",
		few:  "pay purse part whole settle backup thief:1 thief:2 reopened:3 runbook",
		more: "pay pay purse part whole cancel close exports:1 exports:2 thief:1 thief:1 thief:2 thief:3 rollback:3" + threeLosses,
	},
	{
		name: "gifts", found: drawing, regions: 3, opening: "backup set-out exports:1",
		few:  "gift:1 gift:3 purse ask settle backup reopened:1 reopened:2 reopened:3 older:2",
		more: "gift:1 gift:2 gift:3 ask retract load purse whole part close spend:1 spend:3 home rollback:3 thief:3" + twoForks + threeLosses,
	},
	{
		name: "lies", found: ledgertest.New, regions: 2, opening: abroad + " liars",
		few:  "pay whole ask settle backup reopened:1 reopened:2 thief:1 cure:2",
		more: "pay pay purse part whole load withdraw cancel spend:1 cure:1" + twoForks + twoLosses,
	},
	{
		name: "switch", found: ledgertest.NewAtLevel3, regions: 2, opening: abroad + " split switch",
		few:  "hear:1 hear:2 ask load purse control:1 exports:1 backup reopened:1 reopened:2",
		more: "hear:1 hear:2 ask load pay part whole spend:1 spend:2 swap freeze thaw allow" + twoForks + twoLosses,
	},
	{
		name: "upgrade", found: ledgertest.NewAtLevel3, regions: 3, opening: abroad, // Losses come before the switch too.
		few:  "pay purse whole ask load settle backup reopened:1 reopened:2 reopened:3",
		more: "activate:1 activate:2 switch switch split hear:1 hear:2 hear:3 pay purse part spend:3 swap allow" + twoForks + threeLosses,
	},
}

// errands lists every move that signs an order at a desk.
func errands() (list string) {
	for _, name := range slices.Sorted(maps.Keys(wishes)) {
		list += " give:" + name + " mislay:" + name + " unanswered:" + name
	}
	return list
}

// familyNamed returns nil if there is none.
func familyNamed(name string) *family {
	at := slices.IndexFunc(families, func(f *family) bool { return f.name == name })
	if at < 0 {
		return nil
	}
	return families[at]
}

// tradingEarly names the families in which it matters that a region pays abroad between its loss and its corrections.
// At level 4 it may not, so they are played at level 3 too.
var tradingEarly = strings.Fields("recall sale2 sale3 refund forged twice debt spent spared again revived barred newcomer caps late lies")

func init() {
	for _, name := range tradingEarly {
		f := familyNamed(name)
		families = append(families, &family{name: name + "@3", found: ledgertest.NewAtLevel3, regions: f.regions, opening: f.opening, few: f.few, more: f.more})
	}
}

// begin returns a world in which the opening has been played.
func (f *family) begin() *world {
	f.once.Do(func() {
		f.start = newWorld(f.found(f.regions))
		for move := range strings.FieldsSeq(f.opening) {
			if !f.start.do(move) {
				panic("losses: the opening of " + f.name + " cannot " + move)
			}
		}
	})
	return f.start.clone()
}
