package ledger

import (
	"errors"

	"kestrelsound.coop/islandline/certificate"
)

// History is kept in volumes, numbered from 1. The last is open, and every replica has it.
// One that is closed may be on another machine or in an archive, so no entry reads it:
// see [Wanted].

// OpenVolume returns the number of the volume that history is now written to.
func (l *Ledger) OpenVolume() uint64 { return l.summary.ClosedVolumes + 1 }

// CloseVolume closes a volume, if it is the open one, and begins the next.
func (l *Ledger) CloseVolume(number uint64) {
	if number != l.OpenVolume() {
		return
	}
	l.summary.ClosedVolumes++
	l.summary.ClosedArchive = l.summary.Archived
	l.Flush()
	l.books.CloseVolume()
}

// ErrNotSealable rejects a genuine seal that is not this region's present word for a closed volume.
var ErrNotSealable = errors.New("the seal is not for a closed volume of this region's, under its present keys")

// ApplySeal verifies and keeps a seal, unless a later volume has one. It is for the books
// to compare it with what they hold: a replica that differs must still follow the log.
func (l *Ledger) ApplySeal(raw []byte) error {
	seal, err := certificate.OpenVolumeSeal(l.charter, raw)
	switch {
	case err != nil:
		return err
	case seal.Region != l.summary.Region || seal.Epoch != l.home().Epoch || seal.Number > l.summary.ClosedVolumes:
		return ErrNotSealable
	case seal.Number > l.summary.SealedVolumes:
		l.books.Put(sealTable, key(seal.Number), raw)
		l.summary.SealedVolumes = seal.Number
	}
	return nil
}

// SealedVolumes returns how many volumes lie under a seal, their own or a later one's.
func (l *Ledger) SealedVolumes() uint64 { return l.summary.SealedVolumes }

// SealedVolumes returns how many volumes lie under a seal, their own or a later one's.
func (v View) SealedVolumes() uint64 { return v.summary().SealedVolumes }

// Seal returns a volume's own seal as it was signed, or nil.
func (v View) Seal(number uint64) []byte { return v.Get(sealTable, key(number)) }
