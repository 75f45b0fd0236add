package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica/agreement"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// Plant has a running node's ledger take an order that is in no log, as bad memory might.
func (n *Node) Plant(signed *order.Signed) (err error) {
	for planted := false; !planted && err == nil; {
		err = n.runner.Replace(n.AppliedState(), func() (rejected error) { // That holds the log back meanwhile.
			planted = true
			failed := n.Store.Apply(n.Store.Applied(), func(l *ledger.Ledger) { _, _, rejected = l.Apply(1, signed) })
			n.Agreement.Applied(n.Digest())
			return errors.Join(failed, rejected)
		})
	}
	return err
}

// HoldVerdict keeps a node from noticing that it differs.
func (n *Node) HoldVerdict() (release func()) {
	n.comparing.mu.Lock()
	return n.comparing.mu.Unlock
}

// Verdict returns one that consensus keeps to, and the disk has.
func (n *Node) Verdict() (*agreement.Verdict, error) {
	verdict := n.Agreement.Verdict()
	n.judge()
	return verdict, n.saveVerdict()
}

func (c Config) OfBuild(build string) Config {
	c.otherBuild = build
	return c
}

func (n *Node) IsUnsigned() bool { return n.penalty()&unsigned != 0 }

func (n *Node) CallsForSignatures() int64 { return n.asking.Load() }

func (n *Node) Rooms() (own, region consensus.Room) { return n.ownRoom(), n.regionRoom() }

func (n *Node) CheckRoom() { n.checkRoom(n.life) }

func (n *Node) CanSpareStore(ctx context.Context) bool {
	return n.scrubber.CanSpareStore(ctx, n.Store.Damage().Found)
}

func (c Config) PretendEmptyADayAgo() error {
	readings := fmt.Appendf(nil, `[{"at":%q,"bytes":0}]`, time.Now().Add(-24*time.Hour).Format(time.RFC3339Nano))
	return os.WriteFile(filepath.Join(c.DataDir, "growth.json"), readings, 0o600)
}

// Recognises reports whether a TLS key opens a peer's connection to the node.
func (n *Node) Recognises(key charter.Key) bool {
	_, known := n.peers.Identify(key)
	return known
}

// ProposeAnything puts bytes in the log, as only a faulty node would.
func (n *Node) ProposeAnything(ctx context.Context, proposal []byte) (any, error) {
	return n.runner.Propose(ctx, proposal, consensus.Urgent)
}

// WithoutPatches leaves a damaged node only the way of giving up its whole store.
func (c Config) WithoutPatches() Config {
	c.neverPatches = true
	return c
}

// On has a node's files read through another file system.
func (c Config) On(disk vfs.FS) Config {
	c.device = disk
	return c
}

func (n *Node) KeepLedger(without store.Held) error {
	return n.liveRegion().KeepLedger(without)
}

func (n *Node) CheckFiles() error { return n.config.files.Check() }

// PretendRunFor makes a region that knows of no backup so much older.
func (n *Node) PretendRunFor(age time.Duration) {
	notes := fmt.Appendf(nil, `{"made":{"elapsed":%d}}`, -age.Milliseconds())
	if err := durable.WriteFile(filepath.Join(n.config.HomeDir, "backups.json"), notes, 0o600); err != nil {
		panic(err)
	}
	n.LoadNotes()
}

// Flood has the node preverify the orders of this one's payer, as after a flood of copies.
func (n *Node) Flood(signed *order.Signed) { n.orders.PreverifyFor(signed.Account, time.Hour) }

// FlipBalance changes a bit of an account's balance, in memory alone.
func (n *Node) FlipBalance(account charter.AccountID) (err error) {
	for flipped := false; !flipped && err == nil; {
		err = n.runner.Replace(n.AppliedState(), func() error {
			flipped = true
			return n.Store.Apply(n.Store.Applied(), func(l *ledger.Ledger) {
				balance := reflect.ValueOf(l).Elem().FieldByName("balances").Index(l.Slot(account))
				*(*charter.Amount)(balance.Addr().UnsafePointer()) ^= 1 << 20
			})
		})
	}
	return err
}
