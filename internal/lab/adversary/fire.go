package adversary

import (
	"slices"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/recovery"
)

// burn lets an attack go on while a victim is backed up, restored, corrected and reopened.
func (w *world) burn(victim *region, adversary party) {
	w.tellAllAmendments()
	backup := victim.Books.Clone()
	w.besiege(adversary, curedSteps)
	w.backup = ledger.View{Reader: backup.Clone()}
	w.restore(victim, backup)
	w.burnt = victim.ID
	victim.limit = 0 // The history by which its inflow was counted is lost.
	w.announce(w.NewGeneration(victim.ID))
	w.besiege(adversary, curedSteps)
	w.tellAllAmendments()

	held := new(recovery.Confirmations)
	for _, peer := range w.regions {
		if peer != victim {
			must(0, held.Add(w.Charter, slices.Concat(victim.Confirm(peer.Region), peer.Confirm(victim.Region))))
		}
	}
	plan := recovery.Corrections(w.Charter, victim.ID, held)
	w.log("r%d makes %d corrections, %d of them unproved", victim.ID, len(plan.Corrections)+len(plan.Unproved), len(plan.Unproved))
	for _, reconcile := range recovery.Orders(slices.Concat(plan.Corrections, plan.Unproved), "fire") {
		w.asTrustees(victim, reconcile)
	}
	w.reopen(victim)
	w.besiege(adversary, curedSteps)
}

func (w *world) tellAllAmendments() {
	for _, r := range w.regions {
		w.catchUp(r)
	}
}
