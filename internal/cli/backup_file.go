package cli

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/store"
)

// A backupInfo says what a sound backup holds.
type backupInfo struct {
	store.SnapshotInfo
	place consensus.Place
}

func describeSnapshot(snapshot store.SnapshotInfo) (backupInfo, error) {
	place, err := consensus.PlaceOf(snapshot.Position.Consensus)
	return backupInfo{snapshot, place}, err
}

func checkFollows(next, last store.SnapshotInfo) error {
	made, err := describeSnapshot(next)
	if err != nil {
		return err
	}
	old, err := describeSnapshot(last)
	if err != nil {
		return err
	}
	return made.checkReplaces(old)
}

// checkReplaces returns an error unless b is of the same lineage, and no older. Across
// lineages the entries' numbers say nothing: a rehearsal's are higher than the real thing's.
func (b backupInfo) checkReplaces(old backupInfo) error {
	switch {
	case b.Network != old.Network || b.Region != old.Region:
		return errors.New("it is a backup of another region or network")
	case b.place.ClusterID != old.place.ClusterID:
		return fmt.Errorf("it is of lineage %v, and the region now of %v, so it may hold what a restore has forgotten", old.place.ClusterID, b.place.ClusterID)
	case b.place.Index < old.place.Index:
		return fmt.Errorf("it reaches log entry %d, and the region only %d", old.place.Index, b.place.Index)
	case consensus.CheckContinues(old.Position.Consensus, b.Position.Consensus) != nil:
		return backup.ErrOtherHistory
	}
	return nil
}

func (b backupInfo) describe(path, region string) string {
	text := fmt.Sprintf("%s holds %s as of log entry %d, in %s.\nThat is term %d of lineage %v, at %s.",
		path, region, b.place.Index, describe.Size(uint64(b.Bytes)), b.place.Term, b.place.ClusterID, describe.When(charter.Time(b.place.Time)))
	if b.place.Replayed {
		text += " It was salvaged or replayed from a log, so it can restore only a whole region."
	}
	if len(b.Lacks) > 0 {
		text += fmt.Sprintf("\nIt lacks %s of old history: %v. It can be restored even so, and \"backup refill\" then brings what a nightly backup has.",
			describe.Count(len(b.Lacks), "volume"), b.Lacks)
	}
	return text
}

func (b backupInfo) fields(path, region string) fields {
	return fields{
		"file": path, "region": region, "index": b.place.Index, "bytes": b.Bytes,
		"term": b.place.Term, "lineage": b.place.ClusterID, "time": b.place.Time, "salvaged": b.place.Replayed,
		"lacks": len(b.Lacks),
	}
}
