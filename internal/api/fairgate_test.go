package api

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lobby"
)

// readFrom takes a read's turns as a route does: at the gate, and then for a core.
func readFrom(ctx context.Context, s *Server, host byte, key charter.Key, costing time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	from := lobby.Host(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, host}), 32))
	ctx = context.WithValue(ctx, connectionKey{}, &connection{host: from})
	ctx = context.WithValue(ctx, callerKey{}, caller{pass: client.Pass{Key: key}})
	return s.inTurn(ctx, route{gate: s.reads}, func() error {
		return s.work(ctx, func() error {
			<-time.After(costing)
			return nil
		})
	})
}

func TestAMembersReadIsAnsweredThoughOthersHaveFilledTheQueue(t *testing.T) {
	for name, sender := range map[string]func(i int) (host byte, key charter.Key){
		"members elsewhere":    func(i int) (byte, charter.Key) { return byte(2 + i%20), charter.Key{2, byte(i % 20)} },
		"a member at her host": func(int) (byte, charter.Key) { return 1, charter.Key{2} },
		"a stranger's keys":    func(i int) (byte, charter.Key) { return 2, charter.Key{2, byte(i), byte(i >> 8)} },
		"a stranger with none": func(int) (byte, charter.Key) { return 2, charter.Key{} },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{reads: newGate(128, 512, 256), working: lobby.NewQueue(1, maxRequests)}
			var hoarders sync.WaitGroup
			defer hoarders.Wait()
			for i := range 700 {
				host, key := sender(i)
				hoarders.Go(func() { _ = readFrom(t.Context(), s, host, key, 50*time.Millisecond) })
			}
			synctest.Wait()
			// A new pass is checked before its key is known.
			for _, key := range []charter.Key{{}, {1}} {
				if err := readFrom(t.Context(), s, 1, key, time.Millisecond); err != nil {
					t.Errorf("against %s, her read got %v", name, err)
				}
			}
		})
	}
}
