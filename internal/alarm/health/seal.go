package health

import (
	"crypto/ecdh"
	"encoding/binary"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	slotBytes = 2 + MaxBytes
	// MaxSealedBytes has room for a thousand regions: a slot and five wraps each.
	MaxSealedBytes = 1 << 20
)

// Seal returns some reports for a drive, which only the network's present nodes can read.
func Seal(network *charter.Charter, reports [][]byte) ([]byte, error) {
	if network.NetworkLevel() < charter.GateHealth {
		return nil, ErrTooEarly
	}
	message := make([]byte, len(reports)*slotBytes)
	for i, raw := range reports {
		if len(raw) > MaxBytes {
			return nil, fmt.Errorf("a report has %d bytes, and may have %d", len(raw), MaxBytes)
		}
		binary.BigEndian.PutUint16(message[i*slotBytes:], uint16(len(raw)))
		copy(message[i*slotBytes+2:], raw)
	}
	var readers []charter.Node
	for _, region := range network.Regions {
		readers = append(readers, region.Nodes...)
	}
	return cargo.Encrypt(readers, contextOf(network), message)
}

// Open returns the reports that Seal was given. Anyone can seal, so they have yet to be verified.
func Open(network *charter.Charter, secrets []*ecdh.PrivateKey, sealed []byte) (reports [][]byte, err error) {
	message, err := cargo.Decrypt(sealed, MaxSealedBytes/slotBytes*charter.RegionSize, secrets, contextOf(network))
	if err != nil {
		return nil, err
	}
	for slot := range slices.Chunk(message, slotBytes) {
		r := wire.NewReader(slot)
		if reports = append(reports, r.Take(int(r.Uint16()))); r.Err() != nil {
			return nil, fmt.Errorf("%w: %w", ErrForged, r.Err())
		}
	}
	return reports, nil
}
