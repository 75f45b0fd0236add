package losses

import (
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// A move reports false if it was not possible, or changed nothing.
var moves = map[string]func(*world) bool{
	// Ada's money.
	"set-out":  func(w *world) bool { return w.load(firstLoad) },
	"load":     func(w *world) bool { return w.load(laterLoad) },
	"ask":      (*world).recall,
	"home":     (*world).sendHome,
	"pay":      func(w *world) bool { return w.paySale(w.atHome()) },
	"purse":    func(w *world) bool { return w.paySale(w.purse()) },
	"withdraw": func(w *world) bool { return w.cancel(w.atHome()) },
	"retract":  (*world).retract,
	"allow":    (*world).allow,
	"disallow": (*world).disallow,
	// Cai's.
	"part":   func(w *world) bool { return w.refund("part", partRefund) },
	"most":   func(w *world) bool { return w.refund("part", 2*partRefund) },
	"whole":  func(w *world) bool { return w.refund("whole", price) },
	"cancel": func(w *world) bool { return w.cancel(w.cai) },
	"close":  (*world).closeShop,
	"bank":   func(w *world) bool { return w.payAll(w.cai, w.savings) },
	// Ada's rights.
	"add":           (*world).addDevice,
	"add-by-oldest": (*world).addDeviceByOldest,
	"revoke":        (*world).revokeOldest,
	"swap":          (*world).swapDevice,
	"swaps":         (*world).swapDevices,
	"drop":          (*world).revokeAtPurse,
	"recover":       (*world).recoverAccount,
	"freeze":        func(w *world) bool { return w.freeze("freeze", true) },
	"thaw":          func(w *world) bool { return w.freeze("thaw", false) },
	"dismiss":       (*world).dismissRegistrars,
	"refound":       (*world).refound,
	"revoke-newest": (*world).revokeNewest,
	// The firm's, and the merchants'.
	"firm":        (*world).openFirm,
	"remit-all":   (*world).remitToAll,
	"remit-purse": (*world).remitToPurse,
	"afresh":      (*world).signAfresh,
	"merchants":   (*world).openTrade,
	// The desks'. Each wish also makes three moves, as in "give:lower", "mislay:lower" and "unanswered:lower".
	"desks":         (*world).openDesks,
	"resend":        func(w *world) bool { return w.resend(false) },
	"resend-newest": func(w *world) bool { return w.resend(true) },
	// The holder's registrars'.
	"bar":       func(w *world) bool { return w.bar("bar", w.purse(), true) },
	"unbar":     func(w *world) bool { return w.bar("unbar", w.purse(), false) },
	"bar-first": (*world).barFirst,
	// The thief's. Each of his tricks also makes a word of home's and a load, as in "forge:founder" and "mint:founder".
	"forge-recall":     (*world).forgeRecall,
	"forge-freeze":     (*world).forgeFreeze,
	"forge-revocation": (*world).forgeRevocation,
	// Couriers, operators and trustees.
	"settle":  (*world).settle,
	"land":    (*world).land,
	"split":   func(w *world) bool { w.split = true; return true },
	"switch":  (*world).signSwitch,
	"liars":   func(w *world) bool { w.liars = true; return true },
	"honour":  func(w *world) bool { w.honours = true; return true },
	"spare":   func(w *world) bool { w.spares = true; return true },
	"backup":  (*world).backUp,
	"runbook": (*world).recoverNow,
}

// These are written with a region, as in "restore:2".
var regionMoves = map[string]func(*world, *ledgertest.Region) bool{
	"spend":    func(w *world, r *ledgertest.Region) bool { return w.spend(r, snack) },
	"splurge":  func(w *world, r *ledgertest.Region) bool { return w.spend(r, firstLoad) },
	"gift":     (*world).give,
	"remit":    func(w *world, r *ledgertest.Region) bool { return w.remitTo(r.ID) },
	"trade":    func(w *world, r *ledgertest.Region) bool { return w.trade(r.ID, consignment) },
	"older":    (*world).reopenFromOlder,
	"volume":   (*world).closeVolume,
	"rob":      (*world).rob,
	"activate": (*world).activate,
	"control":  func(w *world, r *ledgertest.Region) bool { return w.carry(r, certificate.Controls) },
	"exports":  func(w *world, r *ledgertest.Region) bool { return w.carry(r, certificate.Exports) },
	"boat":     (*world).loadBoat,
	"hear":     (*world).hear,
	"restore":  (*world).restore,
	"reopened": func(w *world, r *ledgertest.Region) bool { return w.restore(r) && w.liftFence(r) },
	"rollback": (*world).rollBack,
	"thief":    (*world).unmaskCopy,
	"restart":  (*world).restart,
	"cure":     (*world).cure,
	"lift":     (*world).liftFence,
	"correct":  func(w *world, r *ledgertest.Region) bool { return w.correct(r, false) },
	"trust":    (*world).markReconciled,
	"half":     func(w *world, r *ledgertest.Region) bool { return w.correct(r, true) },
	"cap":      func(w *world, r *ledgertest.Region) bool { return w.setCap(r, tightCap) },
	"uncap":    func(w *world, r *ledgertest.Region) bool { return w.setCap(r, 0) },
}

// do makes a move, and checks what must hold at every moment.
func (w *world) do(move string) (possible bool) {
	w.tick()
	verb, suffix, _ := strings.Cut(move, ":")
	number, _ := strconv.Atoi(suffix)
	switch {
	case moves[move] != nil:
		possible = moves[move](w)
	case regionMoves[verb] != nil && number >= 1 && number <= len(w.Ledgers):
		possible = regionMoves[verb](w, w.Ledgers[number-1])
	case verb == "forge" && tricks[suffix] != nil:
		possible = w.forgeControl(w.forgedWord(suffix))
	case verb == "mint" && tricks[suffix] != nil:
		possible = w.mint(w.forgedWord(suffix))
	case (verb == "give" || verb == "mislay" || verb == "unanswered") && wishes[suffix] != nil:
		possible = w.runErrand(wishes[suffix], verb != "mislay", verb == "give")
	default:
		demand(false, "there is no such move", move)
	}
	w.judgeThief()
	w.judgeBar()
	return possible
}

func (w *world) tick() {
	w.step++
	w.Now += 1000
}
