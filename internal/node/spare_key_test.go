package node_test

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestAnIdleSpareAnswersWithTheKeyThatTheCharterNowNames(t *testing.T) {
	keys := &charter.NodeKeys{TLS: []*charter.Secret{charter.NewSecret(), charter.NewSecret()}}
	spare, address := node.Config{Region: 1, ID: 6, Keys: keys}, nodetest.FreeAddress(t)
	naming := func(secret *charter.Secret) *charter.Charter {
		return &charter.Charter{Regions: []charter.Region{{ID: 1, Spares: []charter.Node{{ID: 6, Peer: address, TLSKey: secret.Key()}}}}}
	}
	var known atomic.Pointer[charter.Charter]
	known.Store(naming(keys.TLS[1]))
	stop, err := spare.AnswerAsSpare(known.Load, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	for _, secret := range []*charter.Secret{keys.TLS[1], keys.TLS[0]} {
		known.Store(naming(secret))
		if err := spare.CallSpare(nodetest.Patience(t), known.Load().Region(1).Spare(6), address); err != nil {
			t.Errorf("with the key %s in the charter: %v", secret.Key(), err)
		}
	}
}
