package node

import (
	"bytes"
	"errors"
	"slices"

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
	err = r.Glance(func(view ledger.View) error {
		checkpoint.Size = view.Size(stream)
		checkpoint.Root, _ = view.Root(stream, checkpoint.Size)
		return nil
	})
	return checkpoint, err
}

// SignCheckpoint signs a checkpoint only if it follows from what this replica
// has itself applied. Any prefix of a committed stream is safe to sign, so the
// node that asks may choose the size.
func (r *Replica) SignCheckpoint(checkpoint certificate.Checkpoint) (certificate.Signature, error) {
	err := r.Glance(func(view ledger.View) error {
		if checkpoint.Stream.Source != r.region {
			return errNotApplied
		}
		if root, ok := view.Root(checkpoint.Stream, checkpoint.Size); !ok || root != checkpoint.Root {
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
	return certificate.Sign(held, checkpoint, r.id, r.keys)
}

// Unsigned returns the region's own notices that still need signatures.
func (r *Replica) Unsigned() (notices []certificate.Note, err error) {
	err = r.Glance(func(view ledger.View) error {
		notices = view.Unsigned()
		return nil
	})
	return notices, err
}

// overtaken returns the unsigned handovers that a later one has followed, while
// enough of their epochs' nodes remain to sign them.
func (r *Replica) overtaken() (handovers []certificate.Note) {
	region := r.Charter().Region(r.region)
	_ = r.Glance(func(view ledger.View) error { // A stopped store has none to give.
		for epoch := uint32(1); region != nil && epoch < region.Epoch; epoch++ {
			remaining := slices.DeleteFunc(slices.Clone(region.NodesAt(epoch)), func(signer charter.Node) bool {
				return region.Node(signer.ID) == nil
			})
			handover, made := view.Own(ledger.Handover, uint64(epoch))
			if made && len(remaining) >= charter.Majority && !view.Holds(ledger.NoticeOf(handover, nil)) {
				handovers = append(handovers, handover)
			}
		}
		return nil
	})
	return handovers
}

// SignNotice signs the statement or handover that has this text, if this
// replica's ledger made one.
func (r *Replica) SignNotice(text []byte) (certificate.Signature, error) {
	notices, err := r.Unsigned()
	if err != nil {
		return certificate.Signature{}, err
	}
	notices = append(notices, r.overtaken()...)
	i := slices.IndexFunc(notices, func(notice certificate.Note) bool { return bytes.Equal(notice.Text(), text) })
	if i < 0 {
		return certificate.Signature{}, errNotApplied
	}
	return certificate.Sign(r.Charter(), notices[i], r.id, r.keys)
}

// Seal returns a statement or a handover as it travels, with its signatures.
func Seal(notice certificate.Note, quorum certificate.Quorum) []byte {
	if handover, ok := notice.(*certificate.Handover); ok {
		return handover.Seal(quorum)
	}
	return notice.(*certificate.Statement).Seal(quorum)
}

// Cut encodes the wanted records of a stream under a checkpoint, or as many of
// them as fit one slice. end says how far it got.
func (r *Replica) Cut(under certificate.SignedCheckpoint, want certificate.Interval) (raw []byte, end uint64, err error) {
	err = r.Glance(func(view ledger.View) error {
		raw, end, err = view.Slice(under, want)
		return err
	})
	return raw, end, err
}
