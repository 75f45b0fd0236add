package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// Backup writes all that the region had acknowledged before the call, while
// payments go on. store.VerifySnapshot checks the result.
func (n *Node) Backup(ctx context.Context, to io.Writer) error {
	if err := n.readyToBackUp(ctx, nil); err != nil {
		return err
	}
	return WriteBackup(n.Store, n.copyPace.writer(ctx, to))
}

// BackupIncrement is Backup without the files that its reader holds. It also goes without the
// volumes that no node in reach has, and says so: one that is lost for good must not end all backups.
func (n *Node) BackupIncrement(ctx context.Context, to io.Writer, held store.Held) error {
	lost, err := n.lostVolumes(ctx, held)
	if err != nil {
		return err
	}
	unneeded := maps.Clone(lost)
	maps.Copy(unneeded, held)
	if err := n.readyToBackUp(ctx, unneeded); err != nil {
		return err
	}
	snapshot, err := n.Store.Snapshot()
	if err != nil {
		return err
	}
	return errors.Join(snapshot.WriteIncrement(n.copyPace.writer(ctx, to), held, lost), snapshot.Close())
}

// readyToBackUp sees that the backup will be current, one that a restore takes, and whole but for the files held.
// A node that knows of damage says busy before it sends a byte, so that another is asked.
func (n *Node) readyToBackUp(ctx context.Context, held store.Held) error {
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	if damage := n.Store.Damage(); damage != nil {
		return fmt.Errorf("%w: %w", replica.ErrBusy, damage.Err)
	}
	for _, file := range n.Store.CorruptFiles() {
		if !held[file.Hash] {
			return fmt.Errorf("%w: %s has rotted, and is not mended yet", replica.ErrBusy, file.Name)
		}
	}
	missing, err := n.Store.MissingVolumes()
	if err != nil {
		return err
	}
	for _, label := range missing {
		if !held[label.Root] {
			return fmt.Errorf("%w: %w", replica.ErrBusy, n.outOfReach(label))
		}
	}
	return n.Store.CheckSeal()
}

// WriteBackup writes the store as it stands.
func WriteBackup(books *store.Store, to io.Writer) error {
	snapshot, err := books.Snapshot()
	if err != nil {
		return err
	}
	_, err = snapshot.WriteTo(to)
	return errors.Join(err, snapshot.Close())
}

// RestoreNode fills an empty DataDir from a backup. The node gets no log, so it
// counts for nothing until it has caught up with the living region.
// The backup must be under the node's cluster id; a node that has none takes the backup's.
func RestoreNode(config Config, backup io.Reader) error {
	return config.Dir().Fill(func() error { return restoreNode(config, backup) })
}

func restoreNode(config Config, backup io.Reader) error {
	pin, err := config.Pin()
	if err != nil {
		return err
	}
	return restore(config, backup, func(books *store.Store) (err error) {
		if err := checkNotSalvaged(books.Applied().Consensus); err != nil {
			return err
		}
		newest, _, err := config.newerCharter(books)
		if err != nil {
			return err
		}
		if belowFloor(books) && newest.NetworkLevel() < charter.Floor {
			return ErrBelowFloor
		} else if belowFloor(books) {
			return ErrLeftBehind
		}
		if pin.ClusterID != 0 {
			return checkClusterID(pin, "the backup", books)
		}
		pin.ClusterID, err = consensus.ClusterIDOf(books.Applied().Consensus)
		if err != nil {
			return err
		}
		return config.disk().WritePin(pin)
	})
}

// RestoreRegion founds a lost region again under a new cluster id, and returns its
// founders and the backup's place. Every founder that is not absent must be given
// the same backup and amendments, or they will wait for each other.
func RestoreRegion(config Config, backup io.Reader, absent ...charter.NodeID) (founders []consensus.NodeID, from consensus.Place, err error) {
	return RestoreFollowed(config, backup, nil, absent...)
}

// RestoreFollowed is RestoreRegion from a follower's base and all of its log.
func RestoreFollowed(config Config, base io.Reader, log FollowedLog, absent ...charter.NodeID) (founders []consensus.NodeID, from consensus.Place, err error) {
	err = config.Dir().Fill(func() (err error) {
		founders, from, err = restoreRegion(config, base, log, absent)
		return err
	})
	return founders, from, err
}

func restoreRegion(config Config, backup io.Reader, log FollowedLog, absent []charter.NodeID) (founders []consensus.NodeID, from consensus.Place, err error) {
	var founding consensus.Founding
	var appliedState []byte
	err = restore(config, backup, func(books *store.Store) (err error) {
		defer func() { err = errors.Join(err, books.Close()) }()
		if books, err = log.replayLifted(books); err != nil {
			return err
		}
		if log == nil && config.FollowerRemains {
			if err := config.checkUnfollowed(books); err != nil {
				return err
			}
		}
		from, err = consensus.PlaceOf(books.Applied().Consensus)
		if err != nil {
			return err
		}
		books, founding, err = config.fenceLifted(books, absent)
		appliedState = books.Applied().Consensus
		return err
	})
	if err != nil {
		return nil, from, err
	}
	return founding.Founders, from, consensus.FoundAgain(config.disk(), founding, appliedState)
}

// ErrFollowed refuses a backup that may lack what its region confirmed, since the follower had that.
var ErrFollowed = errors.New("the region had a backup follower, and this is not its copy")

func (c Config) checkUnfollowed(books *store.Store) error {
	newest, err := c.amended()
	if err != nil {
		return err
	}
	return books.View(func(view *store.View) error {
		if region := newest.Region(c.Region); region != nil && region.Follower != (charter.Key{}) || view.Follower().Awaited || view.FollowerNote().AwaitedIn != 0 {
			return ErrFollowed
		}
		return nil
	})
}

// Fence makes restored books the start of a new log. What was spent after the
// backup could now be spent twice, so they are read-only until the trustees
// reconcile them.
func (c Config) Fence(books *store.Store, share consensus.ClusterID, absent ...charter.NodeID) (consensus.Founding, error) {
	return c.fence(books, share, absent, (*ledger.Ledger).PutUpFence)
}

func (c Config) fence(books *store.Store, share consensus.ClusterID, absent []charter.NodeID, first func(*ledger.Ledger)) (consensus.Founding, error) {
	source := fmt.Sprintf("a backup at %x with digest %v", books.Applied().Consensus, books.Digest())
	founding, err := c.beginEra(books, source, share, absent, first)
	founding.Restored = true
	return founding, err
}

// beginEra makes books the start of a new log, once they have had the first change and
// then each amendment that they lack. Were those left to come through the log, former
// trustees could get there sooner, with a rival or an order.
func (c Config) beginEra(books *store.Store, source string, share consensus.ClusterID, absent []charter.NodeID, first func(*ledger.Ledger)) (consensus.Founding, error) {
	newest, lacking, err := c.newerCharter(books)
	if err != nil {
		return consensus.Founding{}, err
	}
	if newest.NetworkLevel() < charter.Floor {
		return consensus.Founding{}, ErrBelowFloor
	}
	source = fmt.Sprintf("%s, and amendments %x", source, sha256.Sum256(slices.Concat(slices.Concat(lacking, c.ownSwaps())...)))
	founding, err := c.founding(source, newest, share, absent)
	if err != nil {
		return consensus.Founding{}, err
	}
	index, appliedState, err := consensus.NextEra(books.Applied().Consensus, founding)
	if err != nil {
		return consensus.Founding{}, err
	}
	var refused error
	err = books.Apply(store.Position{Index: index, Consensus: appliedState}, func(l *ledger.Ledger) {
		first(l)
		refused = l.Recall(c.ownSwaps(), lacking, replica.AmendOffline)
	})
	return founding, errors.Join(refused, err)
}

// newerCharter returns the charter that the books will have once they have all that the node's does, and the
// amendments that they lack. Books on a rival branch are refused.
func (c Config) newerCharter(books *store.Store) (newer *charter.Charter, lacking [][]byte, err error) {
	own, err := c.amended()
	if err != nil {
		return nil, nil, err
	}
	var theirs *charter.Charter
	var decided []charter.Swap
	if err := books.Read(func(l *ledger.Ledger) { theirs, decided = l.Charter(), l.OwnSwaps() }); err != nil {
		return nil, nil, err
	}
	if err := own.CheckSameRoute(theirs); err != nil {
		return nil, nil, fmt.Errorf("the backup's charter is a rival to this node's: %w", err)
	}
	lacking = c.Amendments[min(theirs.Number, own.Number):]
	newer, err = c.caughtUp(theirs, decided, lacking)
	return newer, lacking, err
}

func restore(config Config, backup io.Reader, then func(*store.Store) error) error {
	books, err := config.openStore()
	if err != nil {
		return err
	}
	if _, err = books.Install(backup); err == nil {
		err = books.CheckSeal()
	}
	if err == nil {
		err = then(books)
	}
	if err = errors.Join(err, books.Close()); err != nil {
		return errors.Join(err, os.RemoveAll(config.Dir().Store())) // so that it can be tried again
	}
	return nil
}

// FenceStatus returns nil unless the region is behind the fence of a restore.
func (n *Node) FenceStatus() *client.Fence {
	fence := n.Fence()
	if !fence.Up {
		return nil
	}
	return &client.Fence{Number: fence.Number, Generation: fence.Generation, WaitSeconds: int64(fence.WaitSeconds(n.Elapsed()))}
}
