package certificate

import (
	"encoding/base64"
	"fmt"

	"kestrelsound.coop/islandline/charter"
)

// maxVolumeSealBytes has room for the longest numbers, the hashes and a quorum.
const maxVolumeSealBytes = 512

// A VolumeSeal is a region's word for one closed volume of its own history. It never
// crosses to another region. Each volume's label holds the hash of the label before,
// so a seal stands for all the earlier volumes too.
type VolumeSeal struct {
	Network charter.NetworkID
	Region  charter.RegionID
	Epoch   uint32 // of the region's keys

	Number   uint64
	Previous Hash // of the label before
	Root     Hash // of the volume's file
	State    Hash // of all else that the ledger held when the volume was closed
}

// Text implements [Note].
func (s VolumeSeal) Text() []byte {
	encode := base64.StdEncoding.EncodeToString
	return fmt.Appendf(nil, "islandline/%s/%d/volume\n%d\n%s\nprevious %s\nstate %s\nepoch %d\n",
		s.Network, s.Region, s.Number, encode(s.Root[:]), encode(s.Previous[:]), encode(s.State[:]), s.Epoch)
}

func (s VolumeSeal) author() author { return author{s.Network, s.Region, s.Epoch} }

// Seal returns what OpenVolumeSeal reads.
func (s VolumeSeal) Seal(quorum Quorum) []byte {
	b := appendNumbers(s.author().append([]byte{volumeTag, version}), s.Number)
	for _, hash := range []Hash{s.Previous, s.Root, s.State} {
		b = append(b, hash[:]...)
	}
	return quorum.append(b)
}

// OpenVolumeSeal verifies a seal. It takes the keys of any epoch, since old history
// is never sealed again.
func OpenVolumeSeal(c *charter.Charter, raw []byte) (VolumeSeal, error) {
	r, err := readTagged(raw, volumeTag, maxVolumeSealBytes)
	if err != nil {
		return VolumeSeal{}, err
	}
	by := readAuthor(r)
	s := VolumeSeal{Network: by.network, Region: by.region, Epoch: by.epoch, Number: r.Uvarint()}
	r.Fill(s.Previous[:])
	r.Fill(s.Root[:])
	r.Fill(s.State[:])
	quorum := readQuorum(r)
	if err := r.Close(); err != nil {
		return VolumeSeal{}, err
	}
	keys, err := quorum.keys(c, by)
	if err != nil {
		return VolumeSeal{}, err
	}
	if err := new(Verifier).check(s.Text(), &quorum, keys); err != nil {
		return VolumeSeal{}, err
	}
	return s, nil
}
