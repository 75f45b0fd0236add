package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/store"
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
	later, err := c.refillFromLog(s, by, from)
	if sent += later; err != nil {
		return err
	}
	return s.report(fields{"sent": sent, "nodes": nodes},
		"Sent %s to %s. Any other node fetches them from those, and \"islandline status\" says when all are whole.",
		count(sent, "volume"), count(nodes, "node"))
}

// refillFromLog sends the volumes that were closed after a follower's base, which only a replay of its log makes.
func (c refillBackupCommand) refillFromLog(s *session, by *actor, base *backup.Backup) (sent int, err error) {
	isWanted := func(status client.Status, number uint64) bool {
		return number > uint64(len(base.Volumes)) && lacksVolume(status, number)
	}
	wanted := s.onEveryNode(by, isWanted)
	if len(wanted) == 0 {
		return 0, nil
	}
	if base.HasLog() {
		lacking, err := s.lackedVolumes(by)
		if err != nil {
			return 0, err
		}
		replayed, err := c.Key.open(s, c.From, false)
		if err != nil {
			return 0, err
		}
		defer replayed.Close()
		err = store.EachVolume(bufio.NewReader(replayed), func(number uint64, file io.Reader) error {
			content, err := io.ReadAll(file)
			for node, status := range lacking {
				if err == nil && isWanted(status, number) {
					err = s.upload(bytes.NewReader(content), func(ctx context.Context, file io.Reader) error { return by.Pin(node).GiveVolume(ctx, number, file) })
					sent++
				}
			}
			wanted = slices.DeleteFunc(wanted, func(other uint64) bool { return other == number })
			return err
		})
		if err != nil || len(wanted) == 0 {
			return sent, err
		}
	}
	return sent, failf("every node still lacks %s, from after this backup", describeVolumes(wanted)).
		hinting("run it again with a newer backup, or the follower's copy")
}

// onEveryNode returns the volumes of which something is true on all the nodes that say.
func (s *session) onEveryNode(by *actor, holds func(client.Status, uint64) bool) (numbers []uint64) {
	nodes, _ := s.lackedVolumes(by) // If none says, there are none.
	votes := map[uint64]int{}
	for _, status := range nodes {
		for number := uint64(1); number <= status.Volumes; number++ {
			if holds(status, number) {
				if votes[number]++; votes[number] == len(nodes) {
					numbers = append(numbers, number)
				}
			}
		}
	}
	return numbers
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

// describeVolumes counts some ascending numbers, and names them by their runs.
func describeVolumes(numbers []uint64) string {
	var runs []string
	for first, last := 0, 0; first < len(numbers); first = last + 1 {
		for last = first; last+1 < len(numbers) && numbers[last+1] <= numbers[last]+1; {
			last++
		}
		if runs = append(runs, fmt.Sprint(numbers[first])); numbers[last] > numbers[first] {
			runs[len(runs)-1] += fmt.Sprint(" to ", numbers[last])
		}
	}
	if len(runs) == 0 {
		return "no volume"
	}
	return fmt.Sprintf("%s (%s)", count(len(numbers), "volume"), strings.Join(runs, ", "))
}
