package agreement

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/wire"
)

// These bound what a peer can make a replica read. They are far above what any report holds.
const (
	mostBuildBytes = 256
	mostNodes      = 64
	mostDigests    = 1024
)

// AppendBinary is for a peer of the same build, so the form is free to change. Others are sent JSON.
func (r *Report) AppendBinary(to []byte) ([]byte, error) {
	to = wire.AppendBool(wire.AppendBytes(to, r.Build), r.Independent)
	for _, ids := range [...][]NodeID{r.Donors, r.Mixed} {
		to = wire.AppendUvarints(binary.AppendUvarint(to, uint64(len(ids))), ids...)
	}
	to = binary.AppendUvarint(to, uint64(len(r.Digests)))
	for _, digest := range r.Digests {
		to = binary.BigEndian.AppendUint64(binary.AppendUvarint(to, digest.Index), digest.State)
	}
	return to, nil
}

// UnmarshalBinary reads what AppendBinary wrote.
func (r *Report) UnmarshalBinary(data []byte) error {
	in := wire.NewReader(data)
	*r = Report{Build: string(in.Bytes(mostBuildBytes)), Independent: in.Bool()}
	for _, ids := range [...]*[]NodeID{&r.Donors, &r.Mixed} {
		for range in.Count(mostNodes) {
			*ids = append(*ids, in.Uvarint())
		}
	}
	if count := in.Count(mostDigests); count > 0 {
		r.Digests = make([]Digest, count)
	}
	for i := range r.Digests {
		r.Digests[i] = Digest{Index: in.Uvarint(), State: in.Uint64()}
	}
	return in.Close()
}

// SharesBuild reports whether a peer ran this replica's build when it last reported.
func (t *Tally) SharesBuild(id NodeID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peers[id] != nil && t.peers[id].Build == t.build
}
