package replica

import (
	"errors"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/pagecache"
	"kestrelsound.coop/islandline/internal/wire"
)

// An entry that depends on a closed volume, or on an import's mark, changes nothing, and says what it wanted.
// The node that proposed it then reads that, and proposes it again with those exhibits.

// WantedBy returns what a proposal of one order, slice or release wanted, or nil.
func WantedBy(result any) *ledger.Wanted {
	var err error
	if answers, _ := result.([]Answer); len(answers) > 0 {
		err = answers[0].Err
	}
	if imported, _ := result.([]Imported); len(imported) > 0 {
		err = imported[0].Err
	}
	wanted, _ := errors.AsType[*ledger.Wanted](err)
	return wanted
}

// WithExhibits returns a proposal behind what it wanted, if this replica has those volumes.
// The result is the proposal's own.
func (r *Replica) WithExhibits(proposal []byte, wanted *ledger.Wanted) ([]byte, error) {
	return r.behind(ledger.View.Exhibits, proposal, wanted)
}

// WithExhibitsOrLost is WithExhibits for a slice, and calls lost what this replica cannot read. It needs [charter.GateLostSlices].
func (r *Replica) WithExhibitsOrLost(proposal []byte, wanted *ledger.Wanted) ([]byte, error) {
	return r.behind(ledger.View.ExhibitsOrLost, proposal, wanted)
}

func (r *Replica) behind(exhibits func(ledger.View, *ledger.Wanted) ledger.Exhibits, proposal []byte, wanted *ledger.Wanted) (whole []byte, err error) {
	err = r.ViewStale(func(view ledger.View) error {
		whole = Behind(exhibits(view, wanted), proposal)
		return nil
	})
	return whole, err
}

// Behind returns a proposal behind some exhibits.
func Behind(exhibits ledger.Exhibits, proposal []byte) []byte {
	return append(wire.AppendBytes([]byte{kindExhibits}, exhibits.Bytes()), proposal...)
}

// Exhibits reads what was wanted, if this replica has those volumes.
func (r *Replica) Exhibits(wanted *ledger.Wanted, aside pagecache.Aside) (exhibits ledger.Exhibits, err error) {
	err = r.View(func(view *store.View) error {
		view.WaitBy(aside)
		exhibits = view.Exhibits(wanted)
		return nil
	})
	return exhibits, err
}

// SplitExhibits undoes WithExhibits. The exhibits are nil if the proposal brings none.
func SplitExhibits(proposal []byte) (exhibits *ledger.Exhibits, rest []byte, err error) {
	if len(proposal) == 0 || proposal[0] != kindExhibits {
		return nil, proposal, nil
	}
	in := wire.NewReader(proposal[1:])
	parsed, err := ledger.ParseExhibits(in.Bytes(in.Len()))
	return &parsed, in.Rest(), errors.Join(in.Err(), err)
}

// showing returns a step that may use exhibits, if there are any.
func (s step) showing(exhibits *ledger.Exhibits) step {
	if exhibits == nil {
		return s
	}
	return func(l *ledger.Ledger) (result any) {
		l.WithExhibits(*exhibits, func() { result = s(l) })
		return result
	}
}
