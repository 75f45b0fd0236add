package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrelsound.coop/islandline/internal/wire"
)

// An archived slice is a blob in the history log. Its row has its SHA-256, and then its place.

func (b *books) Archive(number uint64, slice []byte) {
	hash := sha256.Sum256(slice)
	b.insert(numberKey(archiveSpace, number), binary.AppendUvarint(hash[:], uint64(b.writeBlob(slice))))
}

func (b *books) IsArchived(number uint64, slice []byte) bool {
	hash := sha256.Sum256(slice)
	return bytes.HasPrefix(b.rows.get(numberKey(archiveSpace, number), nil), hash[:])
}

func (r *reader) Archived(number uint64) []byte {
	row := r.rows.get(numberKey(archiveSpace, number), nil)
	if row == nil {
		return nil
	}
	fields := wire.NewReader(row)
	fields.Take(sha256.Size)
	at := place(fields.Uvarint())
	sound(fields, "the place of a slice")
	return r.blobAt(at)
}

// What the ledger shelves is a blob too, and its row has only the place.

func shelvedKey(key []byte) []byte { return slices.Concat([]byte{shelvedSpace}, key) }

func (b *books) Shelve(key, value []byte) {
	b.insert(shelvedKey(key), binary.AppendUvarint(nil, uint64(b.writeBlob(value))))
}

func (b *books) Shelved([]byte) []byte { panic("an entry has read what is shelved") }

func (f *frozenBooks) Shelved(key []byte) []byte {
	row := f.rows.get(shelvedKey(key), nil)
	if row == nil {
		return nil
	}
	fields := wire.NewReader(row)
	at := place(fields.Uvarint())
	sound(fields, "the place of some shelved records")
	return f.blobAt(at)
}
