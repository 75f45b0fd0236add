package replica

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

// ViewStale reads the ledger as this replica has it, which may be behind. It is
// for couriers and for status, never for a member's answer.
func (r *Replica) ViewStale(read func(ledger.View) error) error {
	return r.Store.View(func(view *store.View) error { return read(view.View) })
}

// View is [store.Store.View]. For a linearizable read, catch up with the log first.
func (r *Replica) View(read func(*store.View) error) error { return r.Store.View(read) }

// ViewAccount is [store.Store.ViewAccount].
func (r *Replica) ViewAccount(account charter.AccountID, read func(*store.View) error) error {
	return r.Store.ViewAccount(account, read)
}

// Watch is [store.Store.Watch].
func (r *Replica) Watch(account charter.AccountID, key charter.Key, read func(*store.View) error) (*store.Watch, error) {
	return r.Store.Watch(account, key, read)
}

// A Payee is an account that someone has asked about, and what is known of who asked.
type Payee struct {
	Account ledger.Account
	Exists  bool
	// Asker is the account that holds the asker's key, if AskerKnown. If not, only a view can tell.
	Asker      charter.AccountID
	AskerKnown bool
}

// FindPayee comes before every payment, so it reads only memory and allocates nothing.
func (r *Replica) FindPayee(account charter.AccountID, asker charter.Key) (found Payee, err error) {
	err = r.Store.Read(func(l *ledger.Ledger) {
		found.Account, found.Exists = l.Account(account)
		found.Asker, found.AskerKnown = l.SurelyHeldBy(asker)
	})
	return found, err
}
