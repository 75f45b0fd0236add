package recover

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// hasHistoryToSend reports whether the backup may have a volume that the region is without, and that this run has not failed to send.
func (r *Recoverer) hasHistoryToSend() bool {
	best := r.ready()
	if best == nil || !r.flags.historyComesLater() || r.outOfRoom {
		return false
	}
	if r.history == nil {
		return best.LackedCount() > 0
	}
	disk := datadir.Space{Free: best.DiskFreeBytes, Floor: best.DiskFloorBytes}
	return slices.ContainsFunc(r.history.Volumes, func(label volume.Label) bool {
		return r.canSend(label.Number) && LacksVolume(best.Status, label.Number) &&
			(disk.TakesHistory(label.File().Size) || survey.CopiesOf(label.Number, r.nodes) == 0)
	})
}

func (r *Recoverer) canSend(number uint64) bool {
	return !slices.Contains(r.history.Lacks, number) && !slices.Contains(r.triedVolumes, number)
}

// historyTurn is how long history is sent before the recovery looks again at what it waits for.
const historyTurn = 2 * time.Second

// sendHistory only mentions a volume that fails, since no other step needs it. checkHistory has the last word.
func (r *Recoverer) sendHistory() (err error) {
	if r.history == nil {
		fmt.Fprintln(r.Stderr, "Sending the nodes their history, which is in the backup alone until this has finished. It may be interrupted.")
		if r.history, err = r.backups.Newest(r.flags.Backup); err != nil {
			return err
		}
	}
	var tried []uint64
	until := time.Now().Add(historyTurn)
	_, _, err = r.refiller.Refill(r.by, r.history, func(number uint64) bool {
		wanted := time.Now().Before(until) && r.canSend(number)
		if wanted {
			tried = append(tried, number)
		}
		return wanted
	})
	if errors.Is(err, ErrAwaitsRoom) {
		return nil
	} else if err == nil || len(tried) == 0 {
		return err
	}
	r.outOfRoom = r.refiller.isOutOfRoom()
	r.triedVolumes = append(r.triedVolumes, tried...)
	fmt.Fprintf(r.Stderr, "Not all of the history could be sent: %v\n", err)
	return nil
}

// awaitsReading reports whether the nodes are still reading their archive back, and have lately got on with that.
func (r *Recoverer) awaitsReading() bool {
	best := r.ready()
	if best == nil {
		return false
	}
	if unread := len(survey.AbsenceOf(best.Volumes, r.nodes).Unread); unread != r.unread {
		r.unread, r.unreadSince = unread, time.Now()
	}
	return r.unread > 0 && time.Since(r.unreadSince) < r.Timeout
}

// checkHistory needs every closed volume to have a copy that counts, unless the operator has given it up.
func (r *Recoverer) checkHistory() error {
	absent := survey.AbsenceOf(r.ready().Volumes, r.nodes)
	all := slices.Sorted(slices.Values(slices.Concat(absent.Unread, absent.Away, absent.Lacked)))
	var lines, lost []string
	say := func(volumes []uint64, format string) {
		if volumes = slices.DeleteFunc(volumes, func(number uint64) bool { return slices.Contains(r.flags.LostVolumes, number) }); len(volumes) > 0 {
			lines = append(lines, fmt.Sprintf(format, describe.Volumes(volumes)))
		}
	}
	say(absent.Lacked, `no node that answers has %s. Start any that is down, or run "islandline backup refill" with another backup or the follower's copy. Then run this again.`)
	say(absent.Away, `no node can read %s from the archive. Connect it, or if it is lost, run "islandline archive init" on new drives in its place. Then run this again, and keep the backup.`)
	say(absent.Unread, `the nodes have yet to read %s back from the archive. Run this again once "islandline status" says that they have, and keep the backup.`)
	if len(lines) == 0 {
		return nil
	}
	for _, number := range all {
		lost = append(lost, fmt.Sprint(number))
	}
	return needf("history", "%s\nIf no disk or backup has that history, add --lost-volumes %s.", strings.Join(lines, "\nAlso, "), strings.Join(lost, ","))
}
