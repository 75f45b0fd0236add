package httpd

import (
	"crypto/tls"
	"testing"

	"kestrelsound.coop/islandline/internal/schedule"
)

func TestAHedgeQueuesAgainBeforeItsKeysAreComputed(t *testing.T) {
	for name, want := range map[string]uint64{"skerry.test": 1, "nodeholm.test": 1, "node3.skerry.test": 2} {
		p := serve(t, 8, echo)
		// So short a hello comes in one read, and a read takes one turn.
		config := &tls.Config{InsecureSkipVerify: true, ServerName: name, CurvePreferences: []tls.CurveID{tls.X25519}}
		p.dialWith(p.ours, config).ask("/")
		if turns := p.config.Cores.Totals(schedule.Handshake).Done; turns != want {
			t.Errorf("a handshake for %s took %d turns, want %d", name, turns, want)
		}
	}
}
