package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// An earlier run of recover may have had other inputs. Before the office builds on what that run left, it compares
// the two, and stops if they differ. It never replaces a draft, since a copy may be with the trustees.
// A flag that is left out asks for no change.

// checkMachines compares what the machines were restored from with what the office is given.
// An earlier backup of the same lineage passes, since the office takes only old history from it.
func (r *recoverer) checkMachines(notes machineNotes, best *nodeAnswer) error {
	founders := notes.founders(r.by.region)
	if len(founders) == 0 {
		return nil
	}
	for _, id := range r.flags.Without {
		if !notes.leaveOut(id) {
			return usagef("the machines were not restored without node %d", id).hinting("give --without on each machine")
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
		if note.lacks(end) {
			return needf("machines", "%s reaches entry %d of lineage %v, but node %d was restored to entry %d of lineage %v.\n"+
				"To recover from it, stop every node, and run this with it on each machine. To go on without what it holds, name the backup that the machines were given.",
				r.flags.Backup, end.Index, end.ClusterID, note.Node, note.From.Index, note.From.ClusterID)
		}
	}
	return nil
}

// chooseHistory is for a follower's copy. The office passes over a history of the lineage that is running, since
// that began with this very recovery, and is lost by no choice of backup.
func (c *recoverRegionCommand) chooseHistory(s *session, nodes func() []nodeAnswer) error {
	running := func(h backup.History) bool {
		return slices.ContainsFunc(nodes(), func(node nodeAnswer) bool { return node.Ready && node.Lineage == h.Lineage().String() })
	}
	if histories, _ := backupDir(c.Backup).Histories(); len(histories) > 1 {
		if lost := slices.DeleteFunc(slices.DeleteFunc(histories, backup.History.IsEmpty), running); len(lost) == 1 {
			c.Backup = lost[0].Path
		}
	}
	return s.checkSiblings(c.Backup, running)
}

// checkDraftedCaps compares --cap with the order that is to lift the fence.
func (r *recoverer) checkDraftedCaps(draft bundle) error {
	if draft.order == nil {
		return nil
	}
	drafted := map[charter.RegionID]charter.Amount{}
	var stated []string
	for _, one := range draft.order.Body.(order.Reconcile).Caps {
		drafted[one.Source] = one.Cap
		stated = append(stated, fmt.Sprintf("a cap of %s on %s", r.money(one.Cap), r.regionName(one.Source)))
	}
	for _, source := range slices.Sorted(maps.Keys(r.caps)) {
		if drafted[source] != r.caps[source] {
			return draftedWithout("this --cap on "+r.regionName(source), stated)
		}
	}
	return nil
}

// checkCapsInForce compares --cap with a region that has reopened.
func (r *recoverer) checkCapsInForce() error {
	for _, source := range slices.Sorted(maps.Keys(r.caps)) {
		last, err := r.by.LastCap(r.patience(), source)
		if err != nil {
			return err
		}
		if last.Cap != r.caps[source] {
			return failf("%s has reopened, so --cap can no longer change its cap on %s", r.by.region.Name, r.regionName(source)).
				hinting(`draft that with "islandline cap", and run this without --cap`)
		}
	}
	return nil
}

// An order does not say which rulings shaped it, so the folder notes them under its id.
func (f recoveryFolder) rulingsPath(draft *order.Signed) string {
	return f.path("rulings-%s.json", draft.ID)
}

func (r *recoverer) noteRulings(draft *order.Signed) error {
	if len(r.rulings) == 0 {
		return nil
	}
	text, err := json.Marshal(r.rulings)
	if err != nil {
		return err
	}
	return durable.WriteFile(r.folder.rulingsPath(draft), text, 0o644)
}

func (f recoveryFolder) rulingsOf(draft *order.Signed) (rulings []string) {
	if text, err := durable.ReadFile(f.rulingsPath(draft)); err == nil {
		_ = json.Unmarshal(text, &rulings) // A damaged note proves no ruling.
	}
	return rulings
}

func (f recoveryFolder) bookedRulings() (rulings []string) {
	for _, path := range f.glob("corrections-*.booked") {
		text, _ := home.ReadDocument(path)
		if booked, err := decodeOrder(text); err == nil {
			rulings = append(rulings, f.rulingsOf(booked)...)
		}
	}
	return rulings
}

func (r *recoverer) checkDraftedRulings(draft bundle) error {
	if draft.order == nil {
		return nil
	}
	drafted := r.folder.rulingsOf(draft.order)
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
func proposes(drafts []byte) func(bundle) error {
	return func(found bundle) error {
		var unsigned []byte
		for _, document := range found.amendments {
			amendment, _ := charter.ReadAmendment(document) // parseBundle has read it.
			unsigned = append(unsigned, amendment.Draft()...)
		}
		if !slices.Equal(unsigned, drafts) {
			return errors.New("it was drafted from another card, charter or --replaces")
		}
		return nil
	}
}
