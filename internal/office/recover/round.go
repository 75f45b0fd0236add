package recover

import (
	"cmp"
	"fmt"
	"os"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// A Round drafts the corrections that one region needs now.
type Round struct {
	*Work
	// These are the arguments and flags of "islandline corrections".
	In                  string
	Files               []string
	Backup, Reason, Out string
	Rulings             Rulings

	// fenced is set by a recovery that has not yet reopened its region, and so has no use for the books.
	fenced bool
	// drafting, if set, is shown each order before its file is written.
	drafting func(*order.Signed) error
	// booked are the rulings, spelled out, that an earlier round has obeyed.
	booked []string
	// ending, if set, may keep a round that is final in its own region from being the last.
	ending func(*recovery.Draft) error
}

// Drafted is what a round has found, and the files that it wrote.
type Drafted struct {
	*recovery.Draft
	Region  *charter.Region
	Paths   []string
	Effects []recovery.Effect
}

// Run drafts one round of a recovery. It returns nil only if nothing is left to draft, decide or wait for.
func (r Round) Run() error {
	region, err := r.ParseRegion(r.In)
	if err != nil {
		return err
	}
	if err := r.checkCorrectable(region); err != nil {
		return err
	}
	if len(r.Files) == 0 {
		if err := r.ActIn(region.Name); err != nil {
			return err
		}
		by, err := r.keys.Officer(keyring.Operator)
		if err != nil {
			return failure.Of(err).Hinting("an operator names her own region, whichever was restored; anyone else names the confirmations too")
		}
		return r.gathered(by, nil)
	}
	var held recovery.Confirmations
	if err := r.addFiles(&held); err != nil {
		return err
	}
	if r.Backup == "" {
		return r.Draft(region, &held, nil)
	}
	return r.withAuditedBooks(nil, func(books audit.Books) error { return r.Draft(region, &held, books) })
}

// gathered is a round for which the office fetches all but the confirmations of the given regions, which are in the Files.
// Its drives ask for newer ones until a round is final.
func (r Round) gathered(by *keyring.Actor, given []charter.RegionID) (err error) {
	var held recovery.Confirmations
	if err := cmp.Or(r.letters.RequestConfirmations(by.Region.ID, true), r.letters.GatherConfirmations(&held, by, given), r.addFiles(&held)); err != nil {
		return err
	}
	draft := func(books audit.Books) error { return r.Draft(by.Region, &held, books) }
	if r.fenced {
		err = draft(nil)
	} else {
		err = r.withAuditedBooks(by, draft)
	}
	if err != nil {
		return err
	}
	return r.letters.RequestConfirmations(by.Region.ID, false)
}

func (r Round) addFiles(held *recovery.Confirmations) error {
	for _, path := range r.Files {
		file, err := os.Open(path)
		if err != nil {
			return failure.Usagef("%v", err)
		}
		r.AtClose(func() { file.Close() })
		if err := held.AddFile(r.Charter, file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := held.Rivals(r.Charter); err != nil {
		return failure.Newf("%v, so nothing was drafted", err).Hinting("nothing in them says which is the newer: leave the older file out")
	}
	return nil
}

// Draft is Run for a caller who has the confirmations, and the books or nil.
func (r Round) Draft(region *charter.Region, held *recovery.Confirmations, books audit.Books) error {
	rulings, err := r.Rulings.read()
	if err != nil {
		return err
	}
	rulings.countAsUsed(r.booked)
	round, err := recovery.Round(r.Ctx, r.Charter, region.ID, held, books, rulings.decide)
	if err := cmp.Or(err, rulings.checkUsed()); err != nil {
		return err
	}
	if r.fenced {
		round.Obstacles = []recovery.Obstacle{recovery.Fenced}
	}
	drafts, err := r.writeDrafts(region.ID, round)
	if err != nil {
		return err
	}
	if err := r.ShowRound(Drafted{Draft: round, Region: region, Paths: drafts, Effects: recovery.Effects(round.Corrections, books)}); err != nil {
		return err
	}
	switch {
	case !round.Final():
		return failure.Finding
	case r.ending != nil:
		return r.ending(round)
	}
	return nil
}

func (r Round) writeDrafts(region charter.RegionID, round *recovery.Draft) (paths []string, err error) {
	if r.Out == "" {
		return nil, nil
	}
	for i, reconcile := range round.Orders(r.Reason) {
		path := r.Out
		if i > 0 {
			path = fmt.Sprintf("%s.%d", r.Out, i+1)
		}
		unsigned, err := r.outbox.Draft(region, reconcile)
		if err == nil && r.drafting != nil {
			err = r.drafting(unsigned)
		}
		if err != nil {
			return nil, err
		}
		if err := signing.CreateDraft(path, office.EncodeOrder(unsigned)); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

func (w *Work) checkCorrectable(region *charter.Region) error {
	if !w.Charter.HasRestarts() {
		return failure.Newf("by your charter, the streams of %s have never been restarted", region.Name).
			Hinting(`the trustees' amendment must come first, and then "islandline charter --update"`)
	}
	return nil
}
