package cli

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
)

// Nobody attends the follower or the nightly backup, so they must find out for themselves that nodes have been replaced.
// Once all five have been, only another region can tell them.

const (
	// charterInterval is how often a follower asks for amendments while its polls succeed.
	charterInterval = time.Minute
	// ownRegionPatience is how long it waits for them before it asks another region. Exports wait meanwhile.
	ownRegionPatience = 5 * time.Second
	// While polls fail it asks sooner, but less and less often if its region is silent, since others' uplinks are thin.
	leastCharterPause, mostCharterPause = 2 * time.Second, 5 * time.Minute
)

// awaitOtherNodes keeps the charter up to date, and returns once that has other nodes for a region, or ctx ends.
func (s *session) awaitOtherNodes(ctx context.Context, own charter.RegionID, failed <-chan struct{}, log *slog.Logger) {
	known, pause := s.charter, leastCharterPause
	for turn := 0; ; turn++ {
		select {
		case <-failed:
		case <-time.After(charterInterval):
		case <-ctx.Done():
			return
		}
		notices, answered := s.noticesOf(ctx, ownRegionPatience, own)
		if pause = min(2*pause, mostCharterPause); answered {
			pause = leastCharterPause
		} else if peers := s.peersOf(own); len(peers) > 0 {
			notices, _ = s.noticesOf(ctx, s.Timeout, peers[turn%len(peers)])
		}
		// Another command may have updated the file, which must not be set back.
		if kept, err := home.ReadPapers(s.path("charter")); err == nil && kept.SameFounding(s.papers) && kept.Current.Number >= s.charter.Number {
			s.papers, s.charter = kept, kept.Current
		}
		if err := s.keepAmendments(notices...); err != nil {
			log.Warn("cannot update the charter", "error", err)
			pause = charterInterval
		}
		if s.hasOtherNodesThan(known, own) {
			return
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// findsOtherNodes asks its peers about a region that does not answer.
func (s *session) findsOtherNodes(own charter.RegionID) bool {
	known := s.charter
	notices, _ := s.noticesOf(s.ctx, stallTimeouts*s.Timeout, s.peersOf(own)...)
	_ = s.keepAmendments(notices...) // What was verified serves this run, even if it cannot be saved.
	return s.hasOtherNodesThan(known, own)
}

func (s *session) hasOtherNodesThan(known *charter.Charter, region charter.RegionID) bool {
	now := s.charter.Region(region)
	return now != nil && (!reflect.DeepEqual(now.Nodes, known.Region(region).Nodes) || s.charter.Authority != known.Authority)
}

// noticesOf returns what those of some regions hold that answer in time, and whether any did.
func (s *session) noticesOf(ctx context.Context, patience time.Duration, regions ...charter.RegionID) (_ [][]byte, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	notices, failures := make([][][]byte, len(regions)), make([]error, len(regions))
	var asking sync.WaitGroup
	for i, region := range regions {
		connected, err := client.New(client.Config{Charter: s.charter, Region: region})
		if failures[i] = err; err == nil {
			asking.Go(func() {
				defer connected.Close()
				notices[i], failures[i] = connected.Notices(ctx)
			})
		}
	}
	asking.Wait()
	return slices.Concat(notices...), slices.Contains(failures, nil)
}
