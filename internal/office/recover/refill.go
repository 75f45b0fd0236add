package recover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/office/transfer"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// A Refiller gives nodes the closed volumes that they lack, from a backup.
type Refiller struct {
	*office.Office
	streams *transfer.Streams
	// fullSince is when the nodes ran out of room, unless one has taken a volume since.
	fullSince time.Time
}

// NewRefiller reads nothing yet.
func NewRefiller(o *office.Office) *Refiller {
	return &Refiller{Office: o, streams: transfer.NewStreams(o)}
}

// OnEveryNode returns the volumes of which something is true on all the nodes that say.
func (r *Refiller) OnEveryNode(by *keyring.Actor, holds func(client.Status, uint64) bool) (numbers []uint64) {
	nodes, _ := r.LackedVolumes(by) // If none says, there are none.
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

// Absence is that of the nodes that say.
func (r *Refiller) Absence(by *keyring.Actor) survey.Absence {
	statuses, _ := r.LackedVolumes(by) // If none says, nothing is known to be absent.
	var nodes []survey.NodeAnswer
	var volumes uint64
	for _, status := range statuses {
		nodes, volumes = append(nodes, survey.NodeAnswer{Status: status}), max(volumes, status.Volumes)
	}
	return survey.AbsenceOf(volumes, nodes)
}

// ErrAwaitsRoom says that a refill should go on in a moment, when some volumes may have left for the archive.
var ErrAwaitsRoom = errors.New("no node has room for the next volume yet")

// awaitRoom returns ErrAwaitsRoom for as long as a transfer may stand still.
func (r *Refiller) awaitRoom(number uint64) error {
	if r.fullSince.IsZero() {
		r.fullSince = time.Now()
	}
	if !r.isOutOfRoom() {
		return ErrAwaitsRoom
	}
	return failure.Newf("no node has room for volume %d above its disk's floor, so that and older ones were not sent", number).
		Hinting(`keep the backup. Give the nodes an archive or larger disks, and run "islandline backup refill"`)
}

// isOutOfRoom reports whether it has given up waiting for room.
func (r *Refiller) isOutOfRoom() bool {
	return !r.fullSince.IsZero() && time.Since(r.fullSince) >= transfer.StallTimeouts*r.Timeout
}

// Refill sends each wanted volume to the nodes that lack it and have room, newest first.
// It stops at one that no node has, or has room for.
func (r *Refiller) Refill(by *keyring.Actor, from *backup.Backup, wanted func(number uint64) bool) (sent, nodes int, err error) {
	if from.Network != r.Charter.Network || from.Region != by.Region.ID {
		return 0, 0, failure.Newf("that is a backup of another region or network")
	}
	lacking, err := r.LackedVolumes(by)
	if err != nil {
		return 0, 0, err
	}
	var failed int
	var firstFailure error
	for _, label := range slices.Backward(from.Volumes) {
		if !wanted(label.Number) {
			continue
		}
		held, full := false, false
		for node, status := range lacking {
			if !LacksVolume(status, label.Number) || r.Ctx.Err() != nil {
				held = held || label.Number <= status.Volumes
				continue
			}
			disk := datadir.Space{Free: status.DiskFreeBytes, Floor: status.DiskFloorBytes}
			if !disk.TakesHistory(label.File().Size) { // The node would say so only once it had been sent.
				full = true
			} else if err := r.giveVolume(by.Pin(node), from, label); client.CodeOf(err) == client.CodeDiskFull {
				full = true
			} else if err != nil { // One bad file holds up no other.
				firstFailure = cmp.Or(firstFailure, err)
				failed++
			} else {
				status.DiskFreeBytes = disk.Less(label.File().Size).Free
				lacking[node], held, r.fullSince = status, true, time.Time{}
				sent++
			}
		}
		if full && !held {
			return sent, len(lacking), r.awaitRoom(label.Number)
		}
	}
	r.fullSince = time.Time{}
	if err := cmp.Or(r.Ctx.Err(), firstFailure); err != nil {
		return sent, len(lacking), failure.Newf("the nodes took %s, and %d failed: %v", describe.Count(sent, "volume"), failed, err).
			Hinting("run it again, with another copy of the backup if this one is damaged; it sends only what is still lacking")
	}
	return sent, len(lacking), nil
}

func LacksVolume(status client.Status, number uint64) bool {
	return slices.ContainsFunc(status.LackedVolumes, func(run client.Volumes) bool { return run.First <= number && number <= run.Last })
}

// LackedVolumes asks which volumes each node lacks, and leaves out those that do not say.
func (r *Refiller) LackedVolumes(by *keyring.Actor) (map[int]client.Status, error) {
	lacking := map[int]client.Status{}
	for node := range by.Nodes() {
		status, err := by.Pin(node).Once().Status(r.Patience())
		// One that is not ready may be waiting for these very volumes.
		awaitsHistory := status.LackedCount() > 0 && status.Copying == nil
		if err != nil || !status.Full || !status.Ready && !awaitsHistory {
			continue
		}
		lacking[node] = status
	}
	if len(lacking) == 0 {
		return nil, failure.Newf("no node of %s is ready or waits for history, so nothing was sent", by.Region.Name).Hinting(`start them, and see "islandline status"`)
	}
	return lacking, nil
}

func (r *Refiller) giveVolume(to *client.Client, from *backup.Backup, label volume.Label) error {
	if slices.Contains(from.Lacks, label.Number) {
		return fmt.Errorf("this backup lacks volume %d too", label.Number)
	}
	file := from.Volume(label)
	defer file.Close()
	return r.streams.Upload(file, func(ctx context.Context, file io.Reader) error { return to.GiveVolume(ctx, label.Number, file) })
}
