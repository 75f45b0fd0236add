package consensus

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus/transport"
)

// A fleet is a region of Runners on real sockets.
type fleet struct {
	t         testing.TB
	secrets   map[NodeID]*charter.Secret
	addresses sync.Map
	configs   map[NodeID]*Config
	runners   map[NodeID]*Runner
}

func newFleet(t testing.TB, size int, adjust func(*Config)) *fleet {
	f := &fleet{t: t, secrets: map[NodeID]*charter.Secret{}, configs: map[NodeID]*Config{}, runners: map[NodeID]*Runner{}}
	var ids []NodeID
	for id := range NodeID(size) {
		ids, f.secrets[id+1] = append(ids, id+1), chartertest.New("fleet", 1).Secret("node", id)
	}
	for _, id := range ids {
		config := &Config{ID: id, Machine: &diary{}, Disk: DiskConfig{Dir: t.TempDir(), HomeDir: t.TempDir(), RunDir: t.TempDir(), Owner: "test"}}
		if f.configs[id] = config; adjust != nil {
			adjust(config)
		}
		founding, err := NewFounding("a test", ids, nil, NewShare())
		f.check(err)
		f.check(Found(config.Disk, founding))
		f.start(id)
	}
	for _, id := range ids {
		f.check(f.runners[id].WaitReady(t.Context()))
	}
	return f
}

func (f *fleet) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) network(own *charter.Secret) transport.Config {
	config := charter.MutualTLS(func() *charter.Secret { return own }, func(charter.Key) error { return nil })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	return transport.Config{
		Listener: listener, Server: config,
		Identify: func(state tls.ConnectionState) (NodeID, bool) {
			key, _ := charter.PeerKey(state)
			for id, secret := range f.secrets {
				if secret.Key() == key {
					return id, true
				}
			}
			return 0, false
		},
		Locate: func(id NodeID) (string, *tls.Config, bool) {
			address, ok := f.addresses.Load(id)
			return fmt.Sprint(address), config, ok
		},
	}
}

func (f *fleet) start(id NodeID) *Runner {
	config := f.configs[id]
	if d, ok := config.Machine.(*diary); ok {
		config.Machine = d.reopened()
	}
	config.Network = f.network(f.secrets[id])
	f.addresses.Store(id, config.Network.Listener.Addr())
	runner, err := Start(*config)
	f.check(err)
	f.t.Cleanup(func() { crash(runner) })
	f.runners[id] = runner
	return runner
}

func crash(r *Runner) {
	r.stop(errClosed)
	<-r.Done()
}

func (f *fleet) leader() (id NodeID) {
	for id == 0 {
		f.check(f.runners[1].WaitReady(f.t.Context()))
		id = f.runners[1].Status().Leader
	}
	return id
}

// commit retries as a client would, since a busy machine may run out any clock.
func (f *fleet) commit(r *Runner, line string, lane Lane) int {
	for {
		place, err := r.Propose(f.t.Context(), []byte(line), lane)
		if err == nil {
			return place.(int)
		}
		if r.ctx.Err() != nil {
			f.t.Errorf("proposing to a node that has stopped: %v", r.Err())
			return 0
		}
	}
}

func (f *fleet) read(id NodeID) []string {
	for f.runners[id].Barrier(f.t.Context()) != nil {
		f.check(context.Cause(f.runners[id].ctx))
	}
	return f.configs[id].Machine.(*diary).lines()
}

func TestEveryNodeAnswersAndAllAgreeThroughALeadersCrash(t *testing.T) {
	f := newFleet(t, 5, nil)
	leader := f.leader()
	var clients sync.WaitGroup
	var places sync.Map
	for id, runner := range f.runners {
		for client := range 8 {
			clients.Go(func() {
				for i := 0; i < 40 && id != leader; i++ {
					line := fmt.Sprint(id, client, i)
					places.Store(line, f.commit(runner, line, Lane(client%2)))
					if i == 20 {
						crash(f.runners[leader])
					}
				}
			})
		}
	}
	clients.Wait()
	f.start(leader)
	for id := range f.runners {
		lines := f.read(id)
		for line, place := range places.Range {
			if lines[place.(int)] != line {
				t.Fatalf("node %d has %q where %q was answered", id, lines[place.(int)], line)
			}
		}
	}
}

func TestAnEmptiedNodeRejoinsFromASnapshot(t *testing.T) {
	f := newFleet(t, 5, func(c *Config) { c.Disk.SegmentBytes, c.Disk.KeepBytes, c.Tuning.FlushBytes = 16<<10, 1, 1 })
	for i := range 60 {
		f.commit(f.runners[1], fmt.Sprint(i, strings.Repeat("x", 20_000)), Bulk)
	}
	f.check(f.runners[5].Close())
	f.configs[5].Machine, f.configs[5].Disk.Dir = &diary{}, t.TempDir()
	f.start(5)
	f.check(f.runners[5].await(t.Context(), func(c *Core) bool { return c.needsSnapshot() && len(c.Need().Donors) > 0 }))
	state := f.configs[f.runners[5].Need().Donors[0]].Machine.(*diary).snapshot()
	f.check(f.runners[5].Restore(state.AppliedState, f.configs[5].Machine.(*diary).installer(state)))
	if !slices.Equal(f.read(5)[:60], f.read(1)[:60]) || f.runners[5].Status().SnapshotsReceived == 0 {
		t.Fatalf("it did not catch up by a snapshot: %+v", f.runners[5].Status())
	}
}

func TestAFailedSyncStopsThatNodeOnly(t *testing.T) {
	var broken atomic.Uint64
	f := newFleet(t, 5, func(c *Config) {
		c.Disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && broken.Load() == c.ID {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	leader := f.leader()
	broken.Store(leader)
	f.commit(f.runners[leader%5+1], "after the disk filled", Urgent)
	<-f.runners[leader].Done()
	if err := f.runners[leader].Err(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("it stopped with %v", err)
	}
	if _, err := f.runners[leader].Propose(t.Context(), nil, Urgent); !errors.Is(err, ErrBusy) {
		t.Fatalf("a stopped node answered %v", err)
	}
}

func TestARegionOfOneResumesFromItsLog(t *testing.T) {
	f := newFleet(t, 1, nil)
	f.commit(f.runners[1], "kept", Urgent)
	f.check(f.runners[1].Close())
	f.start(1)
	if lines := f.read(1); !slices.Contains(lines, "kept") {
		t.Fatalf("it has %q", lines)
	}
}

func TestCallsReachAPeerAcrossItsRestart(t *testing.T) {
	f := newFleet(t, 3, func(c *Config) {
		c.OnCall = func(_ context.Context, from NodeID, request, reply []byte) ([]byte, error) {
			if len(request) == 0 {
				return nil, errors.New("nothing asked")
			}
			return fmt.Appendf(reply, "%s from %d to %d", request, from, c.ID), nil
		}
	})
	for range 2 {
		reply, err := f.runners[1].Call(t.Context(), 2, []byte("hello"))
		if string(reply) != "hello from 1 to 2" {
			t.Fatalf("got %q, %v", reply, err)
		}
		crash(f.runners[2])
		f.start(2)
	}
	if _, err := f.runners[1].Call(t.Context(), 2, nil); err == nil || !strings.Contains(err.Error(), "nothing asked") {
		t.Fatalf("the peer's refusal came back as %v", err)
	}
}

func TestAStrangersCallIsNotHeard(t *testing.T) {
	f := newFleet(t, 1, func(c *Config) {
		c.OnCall = func(_ context.Context, _ NodeID, _, reply []byte) ([]byte, error) { return reply, nil }
	})
	stranger, err := Start(Config{
		ID: 2, Machine: &diary{}, Disk: DiskConfig{Dir: t.TempDir(), HomeDir: t.TempDir()},
		Network: f.network(chartertest.New("elsewhere", 1).Secret("node")),
	})
	f.check(err)
	defer stranger.Close()
	if _, err := stranger.Call(t.Context(), 1, []byte("hello")); err == nil {
		t.Fatal("the call was answered")
	}
}

// A majority hides one disk that is busy flushing, and not five.
func TestNodesThatApplyTheSameEntriesDoNotAllFlushTogether(t *testing.T) {
	periods := map[int]bool{}
	for _, runner := range newFleet(t, 5, nil).runners {
		periods[runner.core.tuning.FlushBytes] = true
	}
	if len(periods) == 1 {
		t.Errorf("all five flush after the same bytes: %v", periods)
	}
}
