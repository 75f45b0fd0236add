package backup

import "kestrelsound.coop/islandline/charter"

const (
	// A log that gains floodBytes within floodMs is taking a flood. That is four times what 4,000 payments a second write.
	floodBytes, floodMs = 16 << 20, 5000
	// A flood puts a base off until the log is mostDeferred times its limit, which holds three weeks of imports.
	mostDeferred = 8
)

// A logGrowth tells a flood from ordinary trade. A base that is taken amid one is out of date before it is whole,
// and keeps one node busier than the rest, which sets the pace of the whole flood.
type logGrowth struct {
	// bytes is the log's length when it last gained floodBytes, and at is when that was.
	bytes int64
	at    charter.Time
}

// callsForBase is given the length of the log since the last base, at every poll. A base brings the whole state,
// which grows with the region's sales, so one of many times defaultLogBytes waits for so many times the limit.
func (g *logGrowth) callsForBase(bytes, limit, stateBytes int64, now charter.Time) bool {
	if g.bytes = min(g.bytes, bytes); bytes-g.bytes >= floodBytes {
		g.bytes, g.at = bytes, now
	}
	amidFlood := g.at != 0 && g.at <= now && now-g.at < floodMs
	return bytes >= limit*max(1, stateBytes/defaultLogBytes) && (!amidFlood || bytes >= mostDeferred*limit)
}
