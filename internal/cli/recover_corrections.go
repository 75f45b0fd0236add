package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// finish is for a region that has reopened, and has all the history that the backup can give it.
func (r *recoverer) finish() error {
	if err := r.learnAmendments(); err != nil {
		return err
	}
	if err := r.checkCapsInForce(); err != nil {
		return err
	}
	if !r.isFollowed() {
		fmt.Fprintln(r.stderr, `No follower has a copy of the new lineage. Start the follower. If it is refused, run "islandline backup allow" again.`)
	}
	lacking, uncorrected := r.checkHistory(), r.correct(true)
	if lacking != nil && uncorrected != nil {
		fmt.Fprintln(r.stderr, "Also,", lacking)
	}
	if err := cmp.Or(uncorrected, lacking); err != nil {
		return err
	}
	var p page
	p.line("%s is recovered. Back up each node's home, and begin a new directory for the nightly backup.", r.by.region.Name)
	p.line("If the trustees had issued money since the backup, or a pair has a cap of its own, have those approved again.")
	if len(r.charter.Regions) > 1 {
		p.line(`A member elsewhere may have been paid twice, though the audit balances. Have each other region's operator run "islandline corrections REGION -o FILE": see "The recovery loop" in docs/recover.md.`)
	}
	return r.report(fields{"stage": "done"}, "%s", &p)
}

// offerCorrections is for a region that is still fenced. It need not wait for them, so a failure is only mentioned.
func (r *recoverer) offerCorrections() {
	err := r.correct(false)
	if needed, waits := errors.AsType[need](err); waits && needed.stage == "trustees" {
		fmt.Fprintf(r.stderr, "Reopening does not wait for these corrections, but they may stop a stolen key. If there is time, %s\n", needed.next)
	} else if err != nil && !waits {
		fmt.Fprintf(r.stderr, "The corrections cannot be worked out yet: %v\n", err)
		if hint := failureOf(err).Hint; hint != "" {
			fmt.Fprintln(r.stderr, "hint:", hint)
		}
	}
}

// correct submits the drafts that have been signed, and then works out another round.
func (r *recoverer) correct(reopened bool) error {
	if len(r.charter.Regions) == 1 {
		return nil
	}
	if err := r.checkCorrectable(r.by.region); err != nil {
		return err
	}
	if err := r.submitCorrections(); err != nil {
		return err
	}
	round := correctionsCommand{
		In: r.by.region.Name, Rulings: r.flags.Rulings, Reason: recoveryReason,
		fenced: !reopened, drafting: r.noteRulings, booked: r.folder.bookedRulings(), ending: r.checkCollected,
	}
	for number := 1; round.Out == ""; number++ {
		if name := fmt.Sprint("corrections-", number); r.folder.glob(name+".*") == nil {
			round.Out = r.folder.path("%s", name)
		}
	}
	var given []charter.RegionID
	for _, peer := range r.peersOf(r.by.region.ID) {
		if path := r.folder.path("%s.confirmation", r.regionName(peer)); exists(path) {
			given, round.Files = append(given, peer), append(round.Files, path)
		}
	}
	if err := round.gathered(r.session, r.by, given); !errors.Is(err, errFinding) {
		return err
	}
	if err := r.submitCorrections(); err != nil {
		return err
	}
	return needf("corrections", `see to what is listed above, and run this again. A confirmation that is missing comes by link, or by "islandline courier load" and "unload" in this office. One of the trade between two other regions does not: have each run "islandline confirm -o NAME.confirmation", and put those files in the folder.`)
}

// checkCollected needs every visitor's debt to be paid, since only her home's books show whether it can collect one.
// A closed purse's is only named, since it can be neither forgiven nor repaid by a load.
func (r *recoverer) checkCollected(round *recovery.Draft) error {
	var p page
	waits := false
	for _, debt := range round.Uncollected {
		if debt.Closed {
			fmt.Fprintf(r.stderr, "%s is closed, and still owes %s. Have the operator of %s run \"islandline corrections %[3]s -o FILE\". This region bears what that does not collect.\n",
				r.charter.FormatAddress(debt.Purse), r.money(debt.Amount), r.regionName(debt.Home))
			continue
		}
		waits = true
		p.line(`  %s owes %s: have the operator of %s run "islandline corrections %[3]s -o FILE".`, r.charter.FormatAddress(debt.Purse), r.money(debt.Amount), r.regionName(debt.Home))
	}
	if !waits {
		return nil
	}
	return needf("debts", "visitors' purses owe money here, which only their own regions' rounds can collect.\n%s"+
		"Then run this again. What such a round does not collect is repaid by the purse's next load, or forgiven when the treasurer here pays the purse that much.", &p)
}

// submitCorrections needs the trustees if any draft still lacks their signatures.
func (r *recoverer) submitCorrections() error {
	for _, path := range r.correctionsInTurn() {
		if r.isVoid(path) {
			fmt.Fprintf(r.stderr, "%s was drafted before the region's last restart, and can no longer be booked. It is set aside.\n", path)
			if err := durable.Rename(durable.Local, path, path+".void"); err != nil {
				return err
			}
			continue
		}
		signed, err := r.readSignedBundle(path, r.checkDraftedRulings)
		if err == nil {
			err = r.submitDraft(path, signed.order)
		}
		if err == nil {
			err = r.report(fields{"stage": "corrected", "file": path}, "The corrections in %s are booked.", path)
		}
		if err == nil {
			err = durable.Rename(durable.Local, path, path+".booked")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isVoid reports whether a draft is of an earlier generation. If it was booked in time, the next round finds that in the books.
func (r *recoverer) isVoid(path string) bool {
	text, _ := home.ReadDocument(path)
	draft, err := decodeOrder(text)
	return err == nil && draft.Generation < r.by.region.Generation
}

var unanswered = regexp.MustCompile(`^corrections-\d+(\.\d+)?$`)

func (r *recoverer) correctionsInTurn() []string {
	paths := slices.DeleteFunc(r.folder.glob("corrections-*"), func(path string) bool { return !unanswered.MatchString(filepath.Base(path)) })
	slices.SortStableFunc(paths, func(a, b string) int { return len(a) - len(b) })
	return paths
}
