package recover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/recovery"
)

// GatherConfirmations makes the operator's own afresh, and asks each region that a link reaches. Of
// any other it takes what a boat last brought. It leaves out those in a region's name that are given.
func (l *Letters) GatherConfirmations(held *recovery.Confirmations, by *keyring.Actor, given []charter.RegionID) error {
	peers := l.PeersOf(by.Region.ID)
	for _, peer := range peers {
		if err := l.refreshLetter(by, peer, by.Confirmation); err != nil {
			return fmt.Errorf("%s gave no confirmation: %w", by.Region.Name, err)
		}
		if _, err := l.addLetter(held, l.letterPath(confirmationForm, peer, by.Region.ID)); err != nil {
			return err
		}
	}
	peers = slices.DeleteFunc(peers, func(peer charter.RegionID) bool { return slices.Contains(given, peer) })
	linked, err := l.keys.InReach(by, peers)
	if err != nil {
		return err
	}
	for i, peer := range peers {
		if linked[i] != nil {
			if err := l.refreshLetter(linked[i], by.Region.ID, linked[i].ConfirmationForPeer); err != nil {
				fmt.Fprintf(l.Stderr, "islandline: %s answers, and gave no confirmation: %s\n", l.RegionName(peer), describe.Harmless(failure.Cause(err)))
			}
		}
		if _, err := l.addLetter(held, l.letterPath(confirmationForm, by.Region.ID, peer)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			fmt.Fprintf(l.Stderr, "islandline: the last confirmation of %s is of no use: %v\n", l.RegionName(peer), err)
		}
	}
	return nil
}

func (l *Letters) refreshLetter(of *keyring.Actor, peer charter.RegionID, fetch pageFetcher) error {
	return l.keepLetter(l.letterPath(confirmationForm, peer, of.Region.ID), func(to io.Writer) error { return l.writeConfirmation(to, of, peer, fetch) })
}

// A Tally is of the pages that have been written.
type Tally struct {
	Entries int
	Partial bool
}

func (t *Tally) add(page *certificate.Confirmation) {
	t.Entries += len(page.Entries)
	t.Partial = t.Partial || page.Partial
}

type pageFetcher func(ctx context.Context, peer charter.RegionID, outward bool, first uint64) ([]byte, error)

// FetchConfirmation verifies each page as it comes, so that no boat sails with a file that is of no use.
func (l *Letters) FetchConfirmation(file io.Writer, by *keyring.Actor, fetch pageFetcher, peer charter.RegionID, outward bool, listed *Tally) error {
	generation := by.Region.Generation + l.Charter.Region(peer).Generation
	for first := uint64(0); first < certificate.PagesEnd(generation, true); {
		raw, err := fetch(l.Patience(), peer, outward, first)
		if err != nil {
			return err
		}
		page, _, _, err := certificate.OpenConfirmation(l.Charter, raw)
		switch {
		case err != nil:
			return err
		case page.Generation != generation:
			return failure.Newf("%s and your charter have not heard of the same restarts", by.Region.Name).
				Hinting(`submit the trustees' amendment there, and run "islandline charter --update"`)
		case page.Covers.First != first:
			return failure.Newf("%s sent another page than the one asked for", by.Region.Name)
		}
		if _, err := file.Write(raw); err != nil {
			return err
		}
		listed.add(page)
		first = page.Covers.End
	}
	return nil
}
