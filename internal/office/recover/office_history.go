package recover

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// hasHistoryToSend reports whether the backup may have a volume that the region is without, and that this run has not failed to send.
func (r *Recoverer) hasHistoryToSend() bool {
	best := r.ready()
	if best == nil || !r.flags.historyComesLater() {
		return false
	}
	if r.history == nil {
		return best.LackedCount() > 0
	}
	return slices.ContainsFunc(r.history.Volumes, func(label volume.Label) bool {
		return r.canSend(label.Number) && LacksVolume(best.Status, label.Number)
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
	if err == nil || len(tried) == 0 {
		return err
	}
	r.triedVolumes = append(r.triedVolumes, tried...)
	fmt.Fprintf(r.Stderr, "Not all of the history could be sent: %v\n", err)
	return nil
}

// checkHistory needs every closed volume to be on some node, unless the operator has given it up.
func (r *Recoverer) checkHistory() error {
	var missing []uint64
	var lost []string
	for number := uint64(1); number <= r.ready().Volumes; number++ {
		if survey.CopiesOf(number, r.nodes) > 0 {
			continue
		}
		lost = append(lost, fmt.Sprint(number))
		if !slices.Contains(r.flags.LostVolumes, number) {
			missing = append(missing, number)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return needf("history", "no node that answers has %s. Start any that is down, or run \"islandline backup refill\" with another backup or the follower's copy. Then run this again.\n"+
		"If no disk or backup has that history, add --lost-volumes %s.", describe.Volumes(missing), strings.Join(lost, ","))
}
