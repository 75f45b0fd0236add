package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/store/volume"
)

type refillBackupCommand struct {
	From string        `arg:"" name:"backup"`
	Key  backupKeyFlag `embed:""`
}

// Run may be interrupted and repeated, since it sends only what is lacking. The nodes trust
// nothing that it sends: each checks a volume against its own label and seal.
func (c refillBackupCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	from, err := c.Key.newest(s, c.From)
	if err != nil {
		return err
	}
	if from.Network != s.charter.Network || from.Region != by.region.ID {
		return failf("%s is a backup of another region or network", c.From)
	}
	lacking, err := s.lackedVolumes(by)
	if err != nil {
		return err
	}
	var sent, failed int
	var firstFailure error
	for _, label := range slices.Backward(from.Volumes) {
		for node, lacks := range lacking {
			if !lacks(label.Number) || s.ctx.Err() != nil {
				continue
			}
			if err := s.giveVolume(by.Pin(node), from, label); err != nil { // One bad file holds up no other.
				firstFailure = cmp.Or(firstFailure, err)
				failed++
			} else {
				sent++
			}
		}
	}
	if err := cmp.Or(s.ctx.Err(), firstFailure); err != nil {
		return failf("the nodes took %s, and %d failed: %v", count(sent, "volume"), failed, err).
			hinting("run it again, with another copy of the backup if this one is damaged; it sends only what is still lacking")
	}
	return s.report(fields{"sent": sent, "nodes": len(lacking)},
		"Sent %s to %s. Any other node fetches them from those, and \"islandline status\" says when all are whole.",
		count(sent, "volume"), count(len(lacking), "node"))
}

// lackedVolumes asks which volumes each node lacks, and leaves out those that do not say.
func (s *session) lackedVolumes(by *actor) (map[int]func(number uint64) bool, error) {
	lacking := map[int]func(uint64) bool{}
	for node := range by.Nodes() {
		status, err := by.Pin(node).Once().Status(s.patience())
		// One that is not ready may be waiting for these very volumes.
		awaitsHistory := status.LackedCount() > 0 && status.Copying == nil
		if err != nil || !status.Full || !status.Ready && !awaitsHistory {
			continue
		}
		lacking[node] = func(number uint64) bool {
			return slices.ContainsFunc(status.LackedVolumes, func(run client.Volumes) bool { return run.First <= number && number <= run.Last })
		}
	}
	if len(lacking) == 0 {
		return nil, failf("no node of %s is ready or waits for history, so nothing was sent", by.region.Name).hinting(`start them, and see "islandline status"`)
	}
	return lacking, nil
}

func (s *session) giveVolume(to *client.Client, from *backup.Backup, label volume.Label) error {
	if slices.Contains(from.Lacks, label.Number) {
		return fmt.Errorf("this backup lacks volume %d too", label.Number)
	}
	file := from.Volume(label)
	defer file.Close()
	return s.upload(file, func(ctx context.Context, file io.Reader) error { return to.GiveVolume(ctx, label.Number, file) })
}
