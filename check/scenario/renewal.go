package scenario

import (
	"bytes"
	"encoding/pem"
	"os"
	"strings"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
)

// renewal renews a region's certificates again and again while nodes fail, and now and then under a false authority.
// Members pay on new connections throughout.
func renewal(t *trial) {
	r := t.Regions()[0]
	t.Do("init", "authority", "elsewhere", "--domain", "kestrel.internal", "--no-passphrase")
	rig.Copy(t.Path("roll"), t.Path("false-roll"))
	t.Do("renew", "false-roll", "--authority", "elsewhere")
	t.trade(100)
	for _, m := range t.shuffled(r)[:2] {
		m.Configure(map[string]any{"own_handshake": true})
		t.install(m, rig.Current, promise.Renewal)
	}
	renew := func(t *trial) {
		t.Do("renew", "roll", "--authority", "safe")
		t.cutShort(t.Office(), "renew", "roll", "--region", r.Name)
		t.cutShort(t.Office(), "renew", "false-roll", "--region", r.Name)
	}
	t.amidst(r, "its certificates are renewed", promise.Renewal, func(*rig.Region) {
		t.repeatUnderFaults(r, 15*time.Second, 0.5, renew, func(t *trial) {
			v := t.crowd.Visit(r)
			payer := crowd.Pick(t.Rand, v.Town.Rich)
			v.Dial(v.Sign(payer, v.Payment(payer, v.Town)), v.AnyMachine(), r.Hostname(), time.Second)
		})
	})
	renew(t)
	whole := t.Run("renew", "roll", "--region", r.Name)
	t.Record.Expect(promise.Renewal, whole.Exit == 0, "with all five up: %v", whole)
	t.showTheRolls(r, "after a renewal")
	falsely := t.Run("renew", "false-roll", "--region", r.Name)
	t.Record.Expect(promise.Renewal, falsely.Exit != 0, "under a false authority: %v", falsely)
	t.showTheRolls(r, "after a false renewal")
	t.killAll(r)
	t.showTheRolls(r, "after a restart")

	dead := t.victims(r)[0]
	t.harm(r, nodeFault("%d misses a renewal", dead.Node), func() {
		dead.Kill()
		t.Do("renew", "roll", "--authority", "safe")
		part := t.Run("renew", "roll", "--region", r.Name, "--timeout", "3s")
		t.Record.Expect(promise.Renewal, part.Exit != 0, "with a node dead: %v", part)
		dead.Start()
	})
	t.Do("renew", "roll", "--region", r.Name)
	t.showTheRolls(r, "after a second run")
	t.finish()
}

// showTheRolls demands that each node shows a new connection the certificate that the roll has for it.
func (t *trial) showTheRolls(r *rig.Region, when string) {
	for _, m := range r.Machines() {
		text, err := os.ReadFile(strings.TrimSuffix(m.Card(), "card") + "crt")
		rig.Must(err)
		block, _ := pem.Decode(text)
		t.Record.Expect(promise.Renewal, bytes.Equal(m.Certificate(), block.Bytes), "%s, %s does not show its newest certificate", when, m.Name)
	}
}
