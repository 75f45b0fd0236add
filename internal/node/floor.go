package node

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/bundled"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// This program applies no entry to books that have not applied the switch to [charter.Floor].
// The bundled 0.3 does that, and an empty store copies a peer's. See journal/floor.md.

// ErrBelowFloor means that the work is for the bundled 0.3, and that nothing has been done which would hinder it.
var ErrBelowFloor = errors.New("the ledger has not applied the switch to level 3")

// ErrLeftBehind means that a ledger is below the floor, and that its region has gone on to where 0.3 may not follow.
var ErrLeftBehind = errors.New("the ledger is from before the switch to level 3, and the region has since been upgraded")

// belowFloor is false for a store that has stopped, whose next use gives the reason.
func belowFloor(books *store.Store) (below bool) {
	books.Read(func(l *ledger.Ledger) { below = l.NetworkLevel() < charter.Floor })
	return below
}

// checkFloor returns an error unless this program can go on from a node's books. It reports whether
// they are empty and must be replaced by a copy, since the log begins below the floor.
func (c Config) checkFloor(books *store.Store) (mustCopy bool, err error) {
	if !belowFloor(books) {
		return false, nil
	}
	err = c.errBelowFloor()
	switch {
	case books.Applied().Index > 0:
		return false, err
	case err == ErrBelowFloor && c.Dir().AwaitsFirstFlush():
		return false, err // The log may be all that any node has.
	}
	// The home may be far older than the region, so only the copy can tell who is to run it.
	return true, nil
}

// errBelowFloor is the error for books that are below the floor, and not empty. 0.3 reads no charter beyond it.
func (c Config) errBelowFloor() error {
	if own, err := c.amended(); err == nil && own.NetworkLevel() > charter.Floor {
		return ErrLeftBehind
	}
	return ErrBelowFloor
}

// passFloor is checkFloor for a node that starts.
func (c *Config) passFloor(books *store.Store) (err error) {
	if c.mustCopy, err = c.checkFloor(books); err != nil || c.Charter.NetworkLevel() >= charter.Floor {
		return err
	}
	if own, err := c.amended(); err != nil || c.mustCopy && own.NetworkLevel() < charter.Floor {
		return err // The directory may yet be 0.3's.
	}
	return c.Dir().MarkAboveFloor()
}

// aboveFloor is the Machine of a running node. It stops one that has copied a ledger from below the floor.
type aboveFloor struct {
	*replica.Replica
	config *Config
}

func (m aboveFloor) Apply(run consensus.Run) ([]any, error) {
	if m.Charter().NetworkLevel() < charter.Floor {
		return nil, m.config.errBelowFloor()
	}
	return m.Replica.Apply(run)
}

// lift closes the books, lets 0.3 work on them, and opens them again. After an error it returns the closed ones.
func lift(books *store.Store, work func(bundled.Lift) error) (*store.Store, error) {
	config := books.Config()
	if err := books.Close(); err != nil {
		return books, err
	}
	if err := work(bundled.Lift{Dir: config.Dir, Founding: config.Charter, Region: config.Region}); err != nil {
		return books, err
	}
	lifted, err := store.Open(config)
	if err != nil {
		return books, fmt.Errorf("after %s had worked on it: %w", bundled.Name, err)
	}
	return lifted, nil
}

// fenceLifted is Fence for books that may be below the floor. It returns them too, even with an error, as lift does.
func (c Config) fenceLifted(books *store.Store, absent []charter.NodeID) (*store.Store, consensus.Founding, error) {
	first := (*ledger.Ledger).PutUpFence
	if belowFloor(books) {
		newest, lacking, err := c.newerCharter(books)
		if err == nil && newest.NetworkLevel() < charter.Floor {
			err = ErrBelowFloor
		}
		if err == nil {
			books, err = lift(books, func(l bundled.Lift) error { return l.FenceAndAmend(lacking) })
		}
		if err != nil {
			return books, consensus.Founding{}, err
		}
		first = func(*ledger.Ledger) {}
	}
	founding, err := c.fence(books, consensus.NewShare(), absent, first)
	return books, founding, err
}
