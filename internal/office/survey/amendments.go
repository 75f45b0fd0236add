package survey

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
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/transfer"
)

func (sv *Surveyor) RegionsAmendments() ([][]byte, error) {
	from, err := sv.keys.NearestRegion()
	if err != nil {
		return nil, err
	}
	region, err := sv.Connect(from.ID)
	if err != nil {
		return nil, err
	}
	notices, err := region.Notices(sv.Patience())
	if err != nil {
		return nil, AnotherWillDo(from, err)
	}
	return slices.DeleteFunc(notices, func(notice []byte) bool { return !charter.Changes(notice) }), nil
}

// AnotherWillDo explains the failure of such an errand.
func AnotherWillDo(asked *charter.Region, err error) error {
	if failed := failure.Of(err); failed.Answer == client.Busy && !failure.UnknownAuthority(failed.Message) {
		return failed.Hinting("%s is not answering; name another region with --region", asked.Name)
	}
	return err
}

const (
	// Nobody attends the follower or the nightly backup, so they must find out for themselves that nodes have been replaced.
	// Once all five have been, only another region can tell them.

	// charterInterval is how often a follower asks for amendments while its polls succeed.
	charterInterval = time.Minute
	// ownRegionPatience is how long it waits for them before it asks another region. Exports wait meanwhile.
	ownRegionPatience = 5 * time.Second
	// While polls fail it asks sooner, but less and less often if its region is silent, since others' uplinks are thin.
	leastCharterPause, mostCharterPause = 2 * time.Second, 5 * time.Minute
)

// AwaitOtherNodes keeps the charter up to date, and returns once that has other nodes for a region, or ctx ends.
func (sv *Surveyor) AwaitOtherNodes(ctx context.Context, own charter.RegionID, failed <-chan struct{}, log *slog.Logger) {
	known, pause := sv.Charter, leastCharterPause
	for turn := 0; ; turn++ {
		select {
		case <-failed:
		case <-time.After(charterInterval):
		case <-ctx.Done():
			return
		}
		notices, answered := sv.NoticesOf(ctx, ownRegionPatience, own)
		if pause = min(2*pause, mostCharterPause); answered {
			pause = leastCharterPause
		} else if peers := sv.PeersOf(own); len(peers) > 0 {
			notices, _ = sv.NoticesOf(ctx, sv.Timeout, peers[turn%len(peers)])
		}
		// Another command may have updated the file, which must not be set back.
		if kept, err := home.ReadPapers(sv.Path("charter")); err == nil && kept.SameFounding(sv.Papers) && kept.Current.Number >= sv.Charter.Number {
			sv.Papers, sv.Charter = kept, kept.Current
		}
		if err := sv.KeepAmendments(notices...); err != nil {
			log.Warn("cannot update the charter", "error", err)
			pause = charterInterval
		}
		if sv.hasOtherNodesThan(known, own) {
			return
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// FindsOtherNodes asks its peers about a region that does not answer.
func (sv *Surveyor) FindsOtherNodes(own charter.RegionID) bool {
	known := sv.Charter
	notices, _ := sv.NoticesOf(sv.Ctx, transfer.StallTimeouts*sv.Timeout, sv.PeersOf(own)...)
	_ = sv.KeepAmendments(notices...) // What was verified serves this run, even if it cannot be saved.
	return sv.hasOtherNodesThan(known, own)
}

func (sv *Surveyor) hasOtherNodesThan(known *charter.Charter, region charter.RegionID) bool {
	now := sv.Charter.Region(region)
	return now != nil && (!reflect.DeepEqual(now.Nodes, known.Region(region).Nodes) || sv.Charter.Authority != known.Authority)
}

// NoticesOf returns what those of some regions hold that answer in time, and whether any did.
func (sv *Surveyor) NoticesOf(ctx context.Context, patience time.Duration, regions ...charter.RegionID) (_ [][]byte, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	notices, failures := make([][][]byte, len(regions)), make([]error, len(regions))
	var asking sync.WaitGroup
	for i, region := range regions {
		connected, err := client.New(client.Config{Charter: sv.Charter, Region: region})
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
