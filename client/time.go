package client

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// TimeHeader is on every answer of the API. It gives the region's present time,
// in milliseconds since 1970.
const TimeHeader = "Region-Time"

// EraHeader is on every answer too, and gives the era of that time.
const EraHeader = "Region-Era"

// NodeHeader is on every answer too. Its three words are the node's id, the Version of
// its CharterView, and the edition of its pages. So whoever keeps a copy of the charter
// or the pages learns that they have changed without asking.
const NodeHeader = "Region-Node"

// BriefHeader gives the Version of the node's BriefCharter, on every answer of a network that has switched to level 2.
const BriefHeader = "Region-Brief"

// MaxLevelHeader gives the highest level that the programs of all the region's nodes know. A program of level 1 sends none.
const MaxLevelHeader = "Region-Max-Level"

// AbsentHeader lists the ids of the other nodes that serve nobody, with spaces between. It is left out if there are none, or if the node cannot tell.
const AbsentHeader = "Region-Absent"

// GenerationHeader is on every answer too, and gives the generation that the node's books
// are in. The old machines of a region that has been restored never reach the restore's. On
// a request it is the least that will do: a node in an earlier one does nothing, and says so.
const GenerationHeader = "Region-Generation"

// Deadline returns what the region's time will be after so long, for a payment's DeliverBy.
// It asks a node that is ready. Never take a deadline from this machine's clock: either that
// or the region's time may be wrong. An order's NotAfter needs an era too, so it comes from [Client.Time].
func (c *Client) Deadline(ctx context.Context, after time.Duration) (charter.Time, error) {
	ready, err := c.Time(ctx)
	if err != nil {
		return 0, err
	}
	return ready.Time + charter.Time(after.Milliseconds()), nil
}

// Time returns the region's time with its era. An order that names the era beside a NotAfter
// that was reckoned from that time stays expired, though the region's time be put back.
// One that names none may be turned away with [CodeEraNeeded] once that has happened.
func (c *Client) Time(ctx context.Context) (Readiness, error) {
	return fetchJSON[Readiness](ctx, c, get("/readyz"))
}

// A regionClock follows the time that the region last told, by this machine's
// monotonic clock. Until it has been told, its guess is this machine's wall clock.
type regionClock struct {
	began  time.Time
	offset atomic.Int64 // the region's time at began
}

func newRegionClock() *regionClock {
	c := &regionClock{began: time.Now()}
	c.offset.Store(c.began.UnixMilli())
	return c
}

func (c *regionClock) now() charter.Time {
	return charter.Time(c.offset.Load() + time.Since(c.began).Milliseconds())
}

// set ignores a difference of under a second, so that a busy client's
// goroutines only read the offset.
func (c *regionClock) set(told charter.Time) {
	if ahead := told - c.now(); max(ahead, -ahead) >= 1000 {
		c.offset.Store(int64(told) - time.Since(c.began).Milliseconds())
	}
}

func (c *regionClock) hear(answer *http.Response) {
	if told, err := strconv.ParseInt(answer.Header.Get(TimeHeader), 10, 64); err == nil {
		c.set(charter.Time(told))
	}
}
