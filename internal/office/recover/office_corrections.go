package recover

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// finish is for a region that has reopened, and has all the history that the backup can give it.
func (r *Recoverer) finish() error {
	if err := r.learnAmendments(); err != nil {
		return err
	}
	if err := r.checkCapsInForce(); err != nil {
		return err
	}
	if !r.isFollowed() {
		fmt.Fprintln(r.Stderr, `No follower has a copy of the new lineage. Start the follower. If it is refused, run "islandline backup allow" again.`)
	}
	lacking, uncorrected := r.checkHistory(), r.correct(true)
	if lacking != nil && uncorrected != nil {
		fmt.Fprintln(r.Stderr, "Also,", lacking)
	}
	if err := cmp.Or(uncorrected, lacking); err != nil {
		return err
	}
	var p describe.Page
	p.Line("%s is recovered. Back up each node's home, and begin a new directory for the nightly backup.", r.by.Region.Name)
	p.Line("If the trustees had issued money since the backup, or a pair has a cap of its own, have those approved again.")
	if len(r.Charter.Regions) > 1 {
		p.Line(`A member elsewhere may have been paid twice, though the audit balances. Have each other region's operator run "islandline corrections REGION -o FILE" for her own region: see "The recovery loop" in docs/recover.md.`)
	}
	return r.Report(fields{"stage": "done"}, "%s", &p)
}

// offerCorrections is for a region that is still fenced. It need not wait for them, so a failure is only mentioned.
func (r *Recoverer) offerCorrections() {
	err := r.correct(false)
	if needed, waits := errors.AsType[need](err); waits && needed.stage == "trustees" {
		fmt.Fprintf(r.Stderr, "Reopening does not wait for these corrections, but they may stop a stolen key. If there is time, %s\n", needed.next)
	} else if err != nil && !waits {
		fmt.Fprintf(r.Stderr, "The corrections cannot be worked out yet: %v\n", err)
		if hint := failure.Of(err).Hint; hint != "" {
			fmt.Fprintln(r.Stderr, "hint:", hint)
		}
	}
}

// correct submits the drafts that have been signed, and then works out another round.
func (r *Recoverer) correct(reopened bool) error {
	if len(r.Charter.Regions) == 1 {
		return nil
	}
	if err := r.checkCorrectable(r.by.Region); err != nil {
		return err
	}
	if err := r.submitCorrections(); err != nil {
		return err
	}
	round := Round{
		Work: r.Work, In: r.by.Region.Name, Rulings: r.flags.Rulings, Reason: recoveryReason,
		fenced: !reopened, drafting: r.noteRulings, booked: r.folder.BookedRulings(), ending: r.checkCollected,
	}
	for number := 1; round.Out == ""; number++ {
		if name := fmt.Sprint("corrections-", number); r.folder.Glob(name+".*") == nil {
			round.Out = r.folder.Path("%s", name)
		}
	}
	var given []charter.RegionID
	for _, peer := range r.PeersOf(r.by.Region.ID) {
		if path := r.folder.Path("%s.confirmation", r.RegionName(peer)); office.Exists(path) {
			given, round.Files = append(given, peer), append(round.Files, path)
		}
	}
	if err := round.gathered(r.by, given); !errors.Is(err, failure.Finding) {
		return err
	}
	if err := r.submitCorrections(); err != nil {
		return err
	}
	return needf("corrections", `see to what is listed above, and run this again. A confirmation that is missing comes by link, or by "islandline courier load" and "unload" in this office. One of the trade between two other regions does not: have each run "islandline confirm -o NAME.confirmation", and put those files in the folder.`)
}

// checkCollected needs every visitor's debt to be paid, since only her home's books show whether it can collect one.
// A closed purse's is only named, since it can be neither forgiven nor repaid by a load.
func (r *Recoverer) checkCollected(round *recovery.Draft) error {
	var p describe.Page
	waits := false
	for _, debt := range round.Uncollected {
		if debt.Closed {
			fmt.Fprintf(r.Stderr, "%s is closed, and still owes %s. Have the operator of %s run \"islandline corrections %[3]s -o FILE\". This region bears what that does not collect.\n",
				r.Charter.FormatAddress(debt.Purse), r.Money(debt.Amount), r.RegionName(debt.Home))
			continue
		}
		waits = true
		p.Line(`  %s owes %s: have the operator of %s run "islandline corrections %[3]s -o FILE".`, r.Charter.FormatAddress(debt.Purse), r.Money(debt.Amount), r.RegionName(debt.Home))
	}
	if !waits {
		return nil
	}
	return needf("debts", "visitors' purses owe money here, which only their own regions' rounds can collect.\n%s"+
		"Then run this again. What such a round does not collect is repaid by the purse's next load, or forgiven when the treasurer here pays the purse that much.", &p)
}

// submitCorrections needs the trustees if any draft still lacks their signatures.
func (r *Recoverer) submitCorrections() error {
	for _, path := range r.correctionsInTurn() {
		if r.isVoid(path) {
			fmt.Fprintf(r.Stderr, "%s was drafted before the region's last restart, and can no longer be booked. It is set aside.\n", path)
			if err := durable.Rename(durable.Local, path, path+".void"); err != nil {
				return err
			}
			continue
		}
		signed, err := r.readSignedBundle(path, r.checkDraftedRulings)
		if err == nil {
			err = r.submitDraft(path, signed.Order)
		}
		if err == nil {
			err = r.Report(fields{"stage": "corrected", "file": path}, "The corrections in %s are booked.", path)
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
func (r *Recoverer) isVoid(path string) bool {
	text, _ := home.ReadDocument(path)
	draft, err := office.DecodeOrder(text)
	return err == nil && draft.Generation < r.by.Region.Generation
}

var unanswered = regexp.MustCompile(`^corrections-\d+(\.\d+)?$`)

func (r *Recoverer) correctionsInTurn() []string {
	paths := slices.DeleteFunc(r.folder.Glob("corrections-*"), func(path string) bool { return !unanswered.MatchString(filepath.Base(path)) })
	slices.SortStableFunc(paths, func(a, b string) int { return len(a) - len(b) })
	return paths
}
