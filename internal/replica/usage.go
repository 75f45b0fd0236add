package replica

import (
	"fmt"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/budget"
)

// What has been counted against budgets is kept in the store, in the commit of the entries
// that it counts. So a node that restarts, or installs a snapshot, judges as the others do.

// A meter is a count of budgets that can be saved.
type meter interface {
	Advance(elapsed int64)
	SetRoom(budget.Room)
	Save(put func(key, record []byte))
	Reset()
	Load(key, record []byte) error
}

// meters are in the order that gives each the first byte of its keys.
func (b *Budgets) meters() [4]meter {
	return [...]meter{b.accounts, &b.cargo, &b.pools, &b.reserves}
}

// saveUsage ends a commit.
func (r *Replica) saveUsage(run consensus.Run) {
	if len(run.Entries) == 0 { // An idle region's entries hold no proposal.
		return
	}
	for i, m := range r.Budgets.meters() {
		m.Advance(run.Entries[len(run.Entries)-1].Elapsed)
		m.Save(func(key, record []byte) { r.Store.PutUsage(append([]byte{byte(i)}, key...), record) })
	}
}

// LoadUsage makes the meters those of the store's last commit.
func (r *Replica) LoadUsage() error {
	meters := r.Budgets.meters()
	for _, m := range meters {
		m.Reset()
	}
	err := r.Store.ReadUsage(func(key, record []byte) error {
		if len(key) == 0 || int(key[0]) >= len(meters) {
			return fmt.Errorf("no meter has the key %x", key)
		}
		return meters[key[0]].Load(key[1:], record)
	})
	if err != nil {
		return fmt.Errorf("reading the budgets: %w", err)
	}
	elapsed, err := consensus.ElapsedAt(r.AppliedState())
	for _, m := range meters {
		m.Advance(elapsed)
	}
	return err
}
