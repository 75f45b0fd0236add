package repair

import (
	"cmp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

const (
	// backfillBytesPerSecond is a third of a slow disk, which is taking payments too.
	backfillBytesPerSecond = 32 << 20
	// restSteps of idlePause pass before a node that had nothing to do looks again.
	restSteps = 20
)

// backfill repairs the files that are corrupt, and fetches the closed volumes that are missing,
// one file at a time.
type backfill struct {
	download *store.Download
	// tried names the files whose turn has come, so that one which cannot be had holds up no other.
	tried map[string]bool
	rest  int
}

func (u *backfill) reset() {
	u.endDownload()
	*u = backfill{}
}

func (u *backfill) endDownload() {
	if u.download != nil {
		_ = u.download.Close() // The next one checks what it holds.
		u.download = nil
	}
}

// takeTurn reports whether a file has yet to be tried.
func (u *backfill) takeTurn(name string) bool {
	if u.tried[name] {
		return false
	}
	if u.tried == nil {
		u.tried = map[string]bool{}
	}
	u.tried[name] = true
	return true
}

func (r *Repairer) stepBackfill(need consensus.Need) (pause time.Duration, err error) {
	u := &r.backfill
	if u.rest > 0 || len(need.Donors) == 0 {
		u.rest--
		return idlePause, nil
	}
	if u.download == nil {
		if u.download, err = r.nextDownload(need); err != nil {
			return retryPause, err
		}
	}
	if u.download == nil {
		*u = backfill{rest: restSteps}
		return idlePause, nil
	}
	bytes, err := u.download.Step()
	if err != nil {
		u.endDownload()
		return retryPause, err
	}
	if u.download.Done() {
		u.endDownload()
	}
	return time.Duration(bytes) * time.Second / backfillBytesPerSecond, nil
}

// nextDownload repairs first. Then come the volumes with the fewest copies, and of those the
// newest, which members read most.
func (r *Repairer) nextDownload(need consensus.Need) (*store.Download, error) {
	books := r.replica.Store
	for _, file := range books.CorruptFiles() {
		if r.backfill.takeTurn(file.Name) {
			return books.RepairFile(file, r.region, need.Donors)
		}
	}
	missing, err := books.LackedVolumes()
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, label := range missing {
		numbers = append(numbers, label.Number)
	}
	var peers survey
	if len(missing) > 0 {
		peers = r.survey(need, numbers)
	}
	// A node that was restored, or put back on an old disk, may lack volumes and need no copy.
	if !slices.ContainsFunc(numbers, peers.isScarce) {
		r.region.MayRejoin()
	}
	missing = slices.DeleteFunc(missing, func(label volume.Label) bool { return peers.isSecured(label.Number) && books.AdoptArchived(label) })
	slices.SortFunc(missing, func(a, b volume.Label) int {
		return cmp.Or(cmp.Compare(peers.copies(a.Number), peers.copies(b.Number)), cmp.Compare(b.Number, a.Number))
	})
	for _, label := range missing {
		if r.volumeFits(peers.isScarce(label.Number)) && r.backfill.takeTurn(label.File().Name) {
			return books.FetchVolume(label.Number, r.region, peers.holders(label.Number))
		}
	}
	return nil, nil
}
