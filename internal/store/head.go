package store

import (
	"encoding/binary"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/format"
	"kestrelsound.coop/islandline/internal/wire"
)

// The head is the row that every commit rewrites.
type head struct {
	level    charter.Level // The head's first byte says it, since that numbers the layout and the meaning of all rows.
	network  charter.NetworkID
	region   charter.RegionID
	position Position
	rows     Digest // of all but the history's open page
	passing  Digest // the part of that which a restart plays: the balance checkpoints and the open volume
	cause    place  // the last one written in the open volume
	history  historyLog
}

func (h *head) digest() Digest {
	return h.rows + digestOf(numberKey(pageSpace, h.history.number), h.history.open)
}

// passes counts a checkpoint or a page in the digest.
func (h *head) passes(term Digest) {
	h.rows += term
	h.passing += term
}

func (h *head) append(to []byte) []byte {
	written := format.StoreLevel1 + byte(max(h.level, charter.Level1)-charter.Level1)
	to = append(append(to, written), h.network[:]...)
	to = binary.BigEndian.AppendUint16(to, uint16(h.region))
	to = wire.AppendBytes(binary.AppendUvarint(to, h.position.Index), h.position.Consensus)
	to = binary.BigEndian.AppendUint64(to, uint64(h.rows))
	to = binary.BigEndian.AppendUint64(to, uint64(h.passing))
	to = binary.AppendUvarint(to, uint64(h.cause))
	return append(binary.AppendUvarint(to, h.history.number), h.history.open...)
}

// parseHead keeps a reference to row.
func parseHead(row []byte) (h head, err error) {
	r := wire.NewReader(row)
	switch written := r.Byte(); {
	case written > format.StoreNewest:
		return h, fmt.Errorf("%w: its format is %d, and this version reads none after %d", ErrNewerFormat, written, format.StoreNewest)
	case written < format.StoreLevel1 && written > 0:
		return h, fmt.Errorf("%w: its format is %d, and this version reads none before %d. For formats 1 and 2, see docs/migration.md", ErrOlderFormat, written, format.StoreLevel1)
	default:
		h.level = charter.Level1 + charter.Level(max(written, format.StoreLevel1)-format.StoreLevel1)
	}
	r.Fill(h.network[:])
	h.region = charter.RegionID(r.Uint16())
	h.position = Position{Index: r.Uvarint(), Consensus: r.Bytes(len(row))}
	h.rows = Digest(r.Uint64())
	h.passing = Digest(r.Uint64())
	h.cause = place(r.Uvarint())
	h.history = historyLog{number: r.Uvarint(), open: r.Rest()}
	if r.Err() != nil {
		return h, fmt.Errorf("%w: its head: %v", ErrCorrupt, r.Err())
	}
	return h, nil
}

// checkOwner returns an error unless the head is that of config's region.
func (h *head) checkOwner(config Config) error {
	if h.network != config.Charter.Network || h.region != config.Region {
		return fmt.Errorf("%w: region %d of network %x", ErrForeign, h.region, h.network[:])
	}
	return nil
}
