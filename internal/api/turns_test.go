package api

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// readFrom takes a read's turn at a core, once the region has confirmed that the node is up to date.
func readFrom(ctx context.Context, s *Server, host byte, key charter.Key, costing time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, regionTimeout)
	defer cancel()
	from := fair.Host(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, host}), 32))
	ctx = context.WithValue(ctx, callerKey{}, &caller{host: from, pass: client.Pass{Key: key}, class: schedule.Read})
	<-time.After(500 * time.Millisecond)
	return s.work(ctx, func() error {
		<-time.After(costing)
		return nil
	})
}

func serverWithOneCore() *Server { return &Server{cores: schedule.NewTurns(1)} }

func TestAMembersReadIsAnsweredThoughOthersHaveFilledTheQueue(t *testing.T) {
	for name, sender := range map[string]func(i int) (host byte, key charter.Key){
		"members elsewhere":     func(i int) (byte, charter.Key) { return byte(2 + i%20), charter.Key{2, byte(i % 20)} },
		"a member at that host": func(int) (byte, charter.Key) { return 1, charter.Key{2} },
		"a stranger's keys":     func(i int) (byte, charter.Key) { return 2, charter.Key{2, byte(i), byte(i >> 8)} },
		"a stranger with none":  func(int) (byte, charter.Key) { return 2, charter.Key{} },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := serverWithOneCore()
			var hoarders sync.WaitGroup
			defer hoarders.Wait()
			for i := range 5000 {
				host, key := sender(i)
				hoarders.Go(func() { _ = readFrom(t.Context(), s, host, key, 10*time.Millisecond) })
			}
			<-time.After(time.Millisecond)
			var members sync.WaitGroup
			var unanswered atomic.Int64
			for i := range 100 { // The first has a new pass, whose key is not yet known.
				members.Go(func() {
					if readFrom(t.Context(), s, 1, charter.Key{0, byte(i)}, 100*time.Microsecond) != nil {
						unanswered.Add(1)
					}
				})
			}
			members.Wait()
			if unanswered.Load() > 0 {
				t.Errorf("against %s, %d reads from one host had no answer", name, unanswered.Load())
			}
		})
	}
}

func TestAReadKeepsItsCoreUntilItLeavesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := serverWithOneCore()
		read := context.WithValue(t.Context(), callerKey{}, &caller{keepsCore: true})
		other, cancel := context.WithTimeout(t.Context(), regionTimeout)
		defer cancel()
		nothing := func() error { return nil }
		if s.work(read, nothing) != nil || s.work(other, nothing) == nil || s.work(read, nothing) != nil {
			t.Error("the core was not kept for the read alone")
		}
		leaveCore(read)
		if err := s.work(t.Context(), nothing); err != nil {
			t.Errorf("after it was left, another got %v", err)
		}
	})
}
