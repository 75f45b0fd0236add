package httpd

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/lobby"
	"kestrelsound.coop/islandline/internal/schedule"
)

// After a stall, each phone that scanned during it is still waiting on its first dial. To keep
// that costs nothing, and to reset it brings more dials. But they cannot all be greeted as fast
// as the cores allow: their orders come some seconds later, and would crowd out the phones of
// that moment. So they form a backlog, which is let in about as fast as whole payments can be made.

const (
	// handshakeShare is a little under the part of a phone's cost that its handshake is.
	handshakeShare = 0.3
	// shareWindow is how long a time's share can be saved up, or owed.
	shareWindow = 10 * time.Millisecond
	// mostHeld is the age at which a dial is held back no longer, whatever handshakes have had.
	// So a busy node plays a stall again at the pace of its arrivals, well before a scan gives up.
	mostHeld = 8 * time.Second
)

// A backlog is a line of dials, oldest first.
type backlog struct {
	cores *schedule.Turns
	line  *schedule.Turns
	// stalled counts the stalled dials that wait. While there are any, all redials join them.
	stalled atomic.Int64
	share   share // belongs to whoever is first in the line
}

func newBacklog(cores *schedule.Turns) *backlog {
	return &backlog{cores: cores, line: schedule.NewTurns(1), share: share{cores: handshakeShare * float64(schedule.Cores())}}
}

// takes reports whether a dial must go by the backlog.
func (b *backlog) takes(d dial) bool { return d.stalled() || d.redial() && b.stalled.Load() > 0 }

// acquire waits in the line, and then for a core. Hedges get a ninth of the line's time: most
// are from phones that are in it already, but a till or an order has no other way back.
func (b *backlog) acquire(ctx context.Context, d dial, host lobby.Host) (*schedule.Turn, error) {
	dialled := time.Now().Add(-d.waited)
	if d.stalled() {
		b.stalled.Add(1)
		defer b.stalled.Add(-1)
	}
	ctx, cancel := context.WithDeadline(ctx, dialled.Add(abandonedDial))
	defer cancel()
	job := schedule.Job{Class: schedule.Payment, Sender: schedule.Sender{Group: host}}
	if d.hedge {
		job.Class = schedule.Read
		job.Patience = greetingPatience
	}
	place, err := b.line.Acquire(ctx, job)
	if err != nil {
		return nil, err
	}
	defer place.Release()
	if !d.hedge && time.Since(dialled) < mostHeld {
		time.Sleep(b.share.wait(time.Now(), b.cores.Totals(schedule.Handshake).Spent))
	}
	return b.cores.Acquire(ctx, schedule.Job{Class: schedule.Handshake, Sender: schedule.Sender{Group: redials{}, Member: host}})
}

// A share is a token bucket of time at the cores, which is paid after the fact.
type share struct {
	cores         float64
	credit, spent time.Duration
	counted       time.Time
}

// wait is told all that has been spent so far, and returns how long it takes to be within the share again.
func (s *share) wait(now time.Time, spent time.Duration) time.Duration {
	most := time.Duration(s.cores * float64(shareWindow))
	earned := time.Duration(s.cores * float64(min(now.Sub(s.counted), time.Hour)))
	s.credit = min(max(s.credit+earned-(spent-s.spent), -most), most)
	s.counted = now
	s.spent = spent
	return time.Duration(float64(max(-s.credit, 0)) / s.cores)
}
