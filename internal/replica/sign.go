package replica

import (
	"bytes"
	"errors"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// errNotApplied means that a node was asked to sign what its ledger does not say.
var errNotApplied = errors.New("this node has applied no such thing")

// Checkpoint returns an outbound stream's present checkpoint, unsigned.
func (r *Replica) Checkpoint(stream certificate.Stream) (checkpoint certificate.Checkpoint, err error) {
	held := r.Charter()
	if stream.Source != r.region || held.Region(r.region) == nil {
		return checkpoint, errors.New("the stream does not start in this region")
	}
	checkpoint = certificate.Checkpoint{Network: held.Network, Stream: stream, Epoch: held.Region(r.region).Epoch}
	err = r.ViewStale(func(view ledger.View) error {
		checkpoint.Size = view.Size(stream)
		checkpoint.Root, _ = view.Root(stream, checkpoint.Size)
		checkpoint.Outages = view.Outages(stream, checkpoint.Size)
		return nil
	})
	return checkpoint, err
}

// SignCheckpoint signs a checkpoint only if it follows from what this replica
// has itself applied. Any prefix of a committed stream is safe to sign, so the
// node that asks may choose the size.
func (r *Replica) SignCheckpoint(checkpoint certificate.Checkpoint) (certificate.Signature, error) {
	err := r.ViewStale(func(view ledger.View) error {
		if checkpoint.Stream.Source != r.region {
			return errNotApplied
		}
		if root, ok := view.Root(checkpoint.Stream, checkpoint.Size); !ok || root != checkpoint.Root {
			return errNotApplied
		}
		if view.Outages(checkpoint.Stream, checkpoint.Size) != checkpoint.Outages {
			return errNotApplied
		}
		return nil
	})
	if err != nil {
		return certificate.Signature{}, err
	}
	held := r.Charter()
	if region := held.Region(r.region); region == nil || checkpoint.Epoch != region.Epoch {
		return certificate.Signature{}, errNotApplied // Retired keys sign nothing more.
	}
	return r.sign(held, checkpoint)
}

// Unsigned returns the region's newest statement if it still needs signatures, or nil.
func (r *Replica) Unsigned() (statement *certificate.Statement, err error) {
	err = r.ViewStale(func(view ledger.View) error {
		if newest, unsigned := view.Unsigned(); unsigned {
			statement = newest
		}
		return nil
	})
	return statement, err
}

// SignNotice signs the statement that has this text, if this replica's ledger made one.
func (r *Replica) SignNotice(text []byte) (certificate.Signature, error) {
	statement, err := r.Unsigned()
	if err != nil {
		return certificate.Signature{}, err
	}
	if statement == nil || !bytes.Equal(statement.Text(), text) {
		return certificate.Signature{}, errNotApplied
	}
	return r.sign(r.Charter(), statement)
}

// Cut encodes the wanted records of a stream under a checkpoint, or as many of
// them as fit one slice. end says how far it got.
func (r *Replica) Cut(under certificate.SignedCheckpoint, want certificate.Interval) (raw []byte, end uint64, err error) {
	if r.Disputed() {
		return nil, 0, errDisputed
	}
	err = r.ViewStale(func(view ledger.View) error {
		raw, end, err = view.Slice(under, want)
		return err
	})
	return raw, end, err
}

// sign is the only way in which a replica signs for its region.
func (r *Replica) sign(held *charter.Charter, note certificate.Note) (certificate.Signature, error) {
	if r.Disputed() {
		return certificate.Signature{}, errDisputed
	}
	if _, unsigned := held.UnsignedSwap(r.region); unsigned {
		return certificate.Signature{}, errSwapUnsigned
	}
	return certificate.Sign(held, note, r.id, r.keys)
}

// Confirmation returns a page as this replica has it, unsigned.
func (r *Replica) Confirmation(page ledger.Page) (confirmation *certificate.Confirmation, proofs [][]byte, err error) {
	var refused error
	err = r.ViewStale(func(view ledger.View) error {
		confirmation, proofs, refused = view.Confirm(r.Charter(), page)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return confirmation, proofs, refused
}

// SignConfirmation signs this replica's own reading of a page. The signature is
// good only for a node whose reading is the same.
func (r *Replica) SignConfirmation(page ledger.Page) (certificate.Signature, error) {
	confirmation, _, err := r.Confirmation(page)
	if err != nil {
		return certificate.Signature{}, err
	}
	return r.sign(r.Charter(), confirmation)
}
