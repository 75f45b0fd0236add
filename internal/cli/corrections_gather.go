package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/recovery"
)

// gatherConfirmations makes the operator's own afresh, and asks each region that a link reaches. Of
// any other it takes what a boat last brought. It leaves out those in a region's name that are given.
func (s *session) gatherConfirmations(held *recovery.Confirmations, by *actor, given []charter.RegionID) error {
	peers := s.peersOf(by.region.ID)
	for _, peer := range peers {
		if err := s.refreshLetter(by, peer, by.Confirmation); err != nil {
			return fmt.Errorf("%s gave no confirmation: %w", by.region.Name, err)
		}
		if _, err := s.addLetter(held, s.letterPath(confirmationForm, peer, by.region.ID)); err != nil {
			return err
		}
	}
	peers = slices.DeleteFunc(peers, func(peer charter.RegionID) bool { return slices.Contains(given, peer) })
	linked, err := s.inReach(by, peers)
	if err != nil {
		return err
	}
	for i, peer := range peers {
		if linked[i] != nil {
			if err := s.refreshLetter(linked[i], by.region.ID, linked[i].ConfirmationForPeer); err != nil {
				fmt.Fprintf(s.stderr, "islandline: %s answers, and gave no confirmation: %s\n", s.regionName(peer), harmless(cause(err)))
			}
		}
		if _, err := s.addLetter(held, s.letterPath(confirmationForm, by.region.ID, peer)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			fmt.Fprintf(s.stderr, "islandline: the last confirmation of %s is of no use: %v\n", s.regionName(peer), err)
		}
	}
	return nil
}

func (s *session) refreshLetter(of *actor, peer charter.RegionID, fetch pageFetcher) error {
	return s.keepLetter(s.letterPath(confirmationForm, peer, of.region.ID), func(to io.Writer) error { return s.writeConfirmation(to, of, peer, fetch) })
}

// inReach returns an officer's key in each of some regions, or nil for one that does not soon answer.
func (s *session) inReach(by *actor, regions []charter.RegionID) ([]*actor, error) {
	ctx, cancel := context.WithTimeout(s.ctx, draftPatience)
	defer cancel()
	reached := make([]*actor, len(regions))
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, region := range regions {
		abroad, err := s.actor(by.key, charter.Address{Region: region})
		if err != nil {
			return nil, err
		}
		asking.Go(func() {
			if _, err := abroad.Time(ctx); err == nil {
				reached[i] = abroad
			}
		})
	}
	return reached, nil
}
