package backlog

import (
	"fmt"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A forgery is what a thief can do with two of a region's checkpoint keys. One
// of them seals the parcel, so nothing shows until the slice inside is checked.
type forgery uint8

const (
	genuine forgery = iota
	// alteredRecord keeps the true checkpoint.
	alteredRecord
	// borrowedSignature signs a false root twice, and takes the third
	// signature from the true checkpoint. It is the dearest to find out.
	borrowedSignature
	// repeatedSigner signs a false root three times with the two keys.
	repeatedSigner

	forgeries = int(repeatedSigner)
)

func (p *parcel) seal(plan Plan) error {
	network := plan.Network.Charter
	var storage certificate.Storage = &p.source.streams[p.kind]
	checkpoint, err := p.checkpoint(plan, storage)
	if err != nil {
		return err
	}
	if p.forgery != genuine {
		loot := certificate.Export{Payer: 1, Payee: 1, Amount: 1_000_000_000}
		storage = altered{storage, p.records.First, loot.AppendLeaf(nil)}
		if checkpoint, err = p.forge(plan, storage, checkpoint); err != nil {
			return err
		}
	}
	slice, end, err := certificate.CutSlice(storage, checkpoint, p.records)
	if err != nil || end != p.records.End {
		return fmt.Errorf("cutting %v of %v reached %d: %v", p.records, checkpoint.Stream, end, err)
	}
	p.frame, err = cargo.Seal(network, p.source.Nodes[0].ID, p.source.Nodes[0].Keys, slice)
	return err
}

func (p *parcel) checkpoint(plan Plan, storage certificate.Storage) (signed certificate.SignedCheckpoint, err error) {
	network := plan.Network.Charter
	signed.Network, signed.Size = network.Network, p.under
	signed.Stream = certificate.Stream{Source: p.source.ID, Destination: plan.Destination, Kind: p.kind}
	if signed.Root, err = certificate.RootAt(storage, p.under); err != nil {
		return signed, err
	}
	for i, node := range p.source.Nodes[:charter.Majority] {
		if signed.Quorum[i], err = certificate.Sign(network, signed.Checkpoint, node.ID, node.Keys); err != nil {
			return signed, err
		}
	}
	return signed, nil
}

func (p *parcel) forge(plan Plan, storage certificate.Storage, truth certificate.SignedCheckpoint) (certificate.SignedCheckpoint, error) {
	if p.forgery == alteredRecord {
		return truth, nil
	}
	lie, err := p.checkpoint(plan, storage)
	switch p.forgery {
	case borrowedSignature:
		lie.Quorum[2] = truth.Quorum[2]
	case repeatedSigner:
		lie.Quorum[2] = lie.Quorum[1]
	}
	return lie, err
}

// altered is a stream with one leaf replaced.
type altered struct {
	certificate.Storage
	index uint64
	leaf  []byte
}

func (a altered) Leaves(first, end uint64, visit func([]byte) bool) error {
	next := first
	return a.Storage.Leaves(first, end, func(leaf []byte) bool {
		if next++; next-1 == a.index {
			return visit(a.leaf)
		}
		return visit(leaf)
	})
}
