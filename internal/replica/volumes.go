package replica

import (
	"encoding/binary"
	"errors"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
)

// ProposeCloseVolume returns a proposal that closes a volume, if that is still open.
func ProposeCloseVolume(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kindCloseVolume}, number)
}

func prepareCloseVolume(payload []byte) (step, error) {
	if len(payload) != 8 {
		return nil, errors.New("the close of a volume without its number")
	}
	return func(l *ledger.Ledger) any {
		l.CloseVolume(binary.BigEndian.Uint64(payload))
		return nil
	}, nil
}

// ProposeSeal returns a proposal that keeps a volume's signed seal. Its result is a Noticed.
func ProposeSeal(raw []byte) []byte { return append([]byte{kindSeal}, raw...) }

// Unsealed returns the seal that the last closed volume should have, if it has none and
// this replica knows what it should say.
func (r *Replica) Unsealed() (seal certificate.VolumeSeal, due bool) {
	seal, known := r.Store.OwnSeal(r.Charter())
	if known {
		r.Store.Read(func(l *ledger.Ledger) { due = l.SealedVolumes() < seal.Number })
	}
	return seal, due
}

// SignSeal signs a seal only if this replica came to the very same by itself.
func (r *Replica) SignSeal(seal certificate.VolumeSeal) (certificate.Signature, error) {
	held := r.Charter()
	if own, known := r.Store.OwnSeal(held); !known || own != seal {
		return certificate.Signature{}, errNotApplied
	}
	return r.sign(held, seal)
}

// ClosedVolumes returns how many volumes the ledger has closed, whether or not their files are here.
func (r *Replica) ClosedVolumes() uint64 { return uint64(len(r.Store.Volumes())) }
