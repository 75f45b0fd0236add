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
	sent, nodes, err := s.refill(by, from, func(uint64) bool { return true })
	if err != nil {
		return err
	}
	return s.report(fields{"sent": sent, "nodes": nodes},
		"Sent %s to %s. Any other node fetches them from those, and \"islandline status\" says when all are whole.",
		count(sent, "volume"), count(nodes, "node"))
}

// refill sends each wanted volume to the nodes that lack it, newest first.
func (s *session) refill(by *actor, from *backup.Backup, wanted func(number uint64) bool) (sent, nodes int, err error) {
	if from.Network != s.charter.Network || from.Region != by.region.ID {
		return 0, 0, failf("that is a backup of another region or network")
	}
	lacking, err := s.lackedVolumes(by)
	if err != nil {
		return 0, 0, err
	}
	var failed int
	var firstFailure error
	for _, label := range slices.Backward(from.Volumes) {
		if !wanted(label.Number) {
			continue
		}
		for node, status := range lacking {
			if !lacksVolume(status, label.Number) || s.ctx.Err() != nil {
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
		return sent, len(lacking), failf("the nodes took %s, and %d failed: %v", count(sent, "volume"), failed, err).
			hinting("run it again, with another copy of the backup if this one is damaged; it sends only what is still lacking")
	}
	return sent, len(lacking), nil
}

func lacksVolume(status client.Status, number uint64) bool {
	return slices.ContainsFunc(status.LackedVolumes, func(run client.Volumes) bool { return run.First <= number && number <= run.Last })
}

// lackedVolumes asks which volumes each node lacks, and leaves out those that do not say.
func (s *session) lackedVolumes(by *actor) (map[int]client.Status, error) {
	lacking := map[int]client.Status{}
	for node := range by.Nodes() {
		status, err := by.Pin(node).Once().Status(s.patience())
		// One that is not ready may be waiting for these very volumes.
		awaitsHistory := status.LackedCount() > 0 && status.Copying == nil
		if err != nil || !status.Full || !status.Ready && !awaitsHistory {
			continue
		}
		lacking[node] = status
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
