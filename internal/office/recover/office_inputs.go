package recover

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/office/backups"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// An earlier run of recover may have had other inputs. Before the office builds on what that run left, it compares
// the two, and stops if they differ. It never replaces a draft, since a copy may be with the trustees.
// A flag that is left out asks for no change.

// checkMachines compares what the machines were restored from with what the office is given.
// An earlier backup of the same lineage passes, since the office takes only old history from it.
func (r *Recoverer) checkMachines(notes MachineNotes, best *survey.NodeAnswer) error {
	founders := notes.Founders(r.by.Region)
	if len(founders) == 0 {
		return nil
	}
	for _, id := range r.flags.Without {
		if !notes.LeaveOut(id) {
			return failure.Usagef("the machines were not restored without node %d", id).Hinting("give --without on each machine")
		}
	}
	end, err := r.backupEnd()
	if _, damaged := errors.AsType[backup.Gap](err); err != nil && !damaged {
		return err
	}
	if best != nil && best.Lineage == end.ClusterID.String() {
		return nil // It was made since the restore.
	}
	for _, note := range founders {
		if note.Lacks(end) {
			return needf("machines", "%s reaches entry %d of lineage %v, but node %d was restored to entry %d of lineage %v.\n"+
				"To recover from it, stop every node, and run this with it on each machine. To go on without what it holds, name the backup that the machines were given.",
				r.flags.Backup, end.Index, end.ClusterID, note.Node, note.From.Index, note.From.ClusterID)
		}
	}
	return nil
}

// chooseHistory is for a follower's copy. The office passes over a history of the lineage that is running, since
// that began with this very recovery, and is lost by no choice of backup.
func (r *Recoverer) chooseHistory(nodes func() []survey.NodeAnswer) error {
	running := func(h backup.History) bool {
		return slices.ContainsFunc(nodes(), func(node survey.NodeAnswer) bool { return node.Ready && node.Lineage == h.Lineage().String() })
	}
	if histories, _ := backups.Dir(r.flags.Backup).Histories(); len(histories) > 1 {
		if lost := slices.DeleteFunc(slices.DeleteFunc(histories, backup.History.IsEmpty), running); len(lost) == 1 {
			r.flags.Backup = lost[0].Path
		}
	}
	return r.backups.CheckSiblings(r.flags.Backup, running)
}

// checkDraftedCaps compares --cap with the order that is to lift the fence.
func (r *Recoverer) checkDraftedCaps(draft signing.Bundle) error {
	if draft.Order == nil {
		return nil
	}
	drafted := map[charter.RegionID]charter.Amount{}
	var stated []string
	for _, one := range draft.Order.Body.(order.Reconcile).Caps {
		drafted[one.Source] = one.Cap
		stated = append(stated, fmt.Sprintf("a cap of %s on %s", r.Money(one.Cap), r.RegionName(one.Source)))
	}
	for _, source := range slices.Sorted(maps.Keys(r.caps)) {
		if drafted[source] != r.caps[source] {
			return draftedWithout("this --cap on "+r.RegionName(source), stated)
		}
	}
	return nil
}

// checkCapsInForce compares --cap with a region that has reopened.
func (r *Recoverer) checkCapsInForce() error {
	for _, source := range slices.Sorted(maps.Keys(r.caps)) {
		last, err := r.by.LastCap(r.Patience(), source)
		if err != nil {
			return err
		}
		if last.Cap != r.caps[source] {
			return failure.Newf("%s has reopened, so --cap can no longer change its cap on %s", r.by.Region.Name, r.RegionName(source)).
				Hinting(`draft that with "islandline cap", and run this without --cap`)
		}
	}
	return nil
}

func (r *Recoverer) noteRulings(draft *order.Signed) error {
	if len(r.rulings) == 0 {
		return nil
	}
	text, err := json.Marshal(r.rulings)
	if err != nil {
		return err
	}
	return durable.WriteFile(r.folder.RulingsPath(draft), text, 0o644)
}

func (r *Recoverer) checkDraftedRulings(draft signing.Bundle) error {
	if draft.Order == nil {
		return nil
	}
	drafted := r.folder.RulingsOf(draft.Order)
	for _, ruling := range r.rulings {
		if !slices.Contains(drafted, ruling) {
			return draftedWithout(ruling, drafted)
		}
	}
	return nil
}

func draftedWithout(wanted string, has []string) error {
	if len(has) == 0 {
		return fmt.Errorf("it was drafted without %s", wanted)
	}
	return fmt.Errorf("it was drafted without %s, and with %s; give all that are wanted", wanted, strings.Join(has, ", "))
}

// proposes returns a check that a bundle's amendments are those of some drafts.
func proposes(drafts []byte) func(signing.Bundle) error {
	return func(found signing.Bundle) error {
		var unsigned []byte
		for _, document := range found.Amendments {
			amendment, _ := charter.ReadAmendment(document) // parseBundle has read it.
			unsigned = append(unsigned, amendment.Draft()...)
		}
		if !slices.Equal(unsigned, drafts) {
			return errors.New("it was drafted from another card, charter or --replaces")
		}
		return nil
	}
}
