package cargo

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const domain = "islandline parcel v1\x00"

var (
	// ErrWrongNetwork means that a parcel belongs to another network.
	ErrWrongNetwork = errors.New("cargo of another network")
	// ErrForged means that no node that the charter knows of sealed a parcel.
	ErrForged = errors.New("forged cargo")
)

// A Label is what anyone may know about a parcel.
type Label struct {
	Network charter.NetworkID
	Span
	// Charter is the number of the charter whose cargo keys it was sealed to.
	Charter uint64
	// Epoch and Signer name the node of the source that sealed it.
	Epoch  uint32
	Signer charter.NodeID
	// Cancels, unless empty, spans every unsettled record of the pair's control, up to its end, that asks to
	// cancel one of these exports. No such export is to be imported before it: see [Contents.Cancelled].
	Cancels certificate.Interval
}

// A Parcel is one slice, sealed to its destination. Its label is only a claim
// until Verify has accepted it.
type Parcel struct {
	Label
	// Digest identifies the sealed bytes. Sealing a slice again gives another.
	Digest    [sha256.Size]byte
	signature charter.Signature
	sealed    []byte
}

func (l Label) appendTo(to []byte) []byte {
	to = append(to, l.Network[:]...)
	to = binary.BigEndian.AppendUint16(to, uint16(l.Stream.Source))
	to = binary.BigEndian.AppendUint16(to, uint16(l.Stream.Destination))
	to = append(to, byte(l.Stream.Kind))
	to = binary.BigEndian.AppendUint64(to, l.Records.First)
	to = binary.BigEndian.AppendUint16(to, uint16(l.Records.Len()))
	to = binary.BigEndian.AppendUint64(to, l.Charter)
	to = binary.BigEndian.AppendUint32(to, l.Epoch)
	to = binary.BigEndian.AppendUint64(to, uint64(l.Signer))
	if l.Cancels.Empty() {
		return to
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(to, l.Cancels.First), l.Cancels.End)
}

// Outdated reports whether the destination has since replaced every node that the parcel was
// sealed to, so that none can open it. A rotation does no such harm: a node keeps its cargo secrets.
func (l Label) Outdated(network *charter.Charter) bool {
	if l.Charter >= network.Number {
		return false
	}
	then := network.At(l.Charter).Region(l.Stream.Destination)
	now := network.Region(l.Stream.Destination)
	if then == nil || now == nil {
		return false
	}
	return !slices.ContainsFunc(then.Nodes, func(node charter.Node) bool { return now.Node(node.ID) != nil })
}

// context binds the signature and every wrap to this label.
func (l Label) context() []byte { return l.appendTo([]byte(domain)) }

func (p *Parcel) signedBytes() []byte { return append(p.context(), p.Digest[:]...) }

func (p *Parcel) frame() []byte {
	frame := p.appendTo(make([]byte, headBytes, 256+len(p.sealed)))
	frame = append(frame, p.Digest[:]...)
	frame = append(frame, p.signature[:]...)
	frame = append(frame, p.sealed...)
	if p.Cancels.Empty() {
		return finishFrame(frame, version, kindParcel)
	}
	return finishFrame(frame, versionWithCancels, kindParcel)
}

func parseParcel(body []byte, namesCancels bool) (*Parcel, error) {
	p, r := new(Parcel), wire.NewReader(body)
	r.Fill(p.Network[:])
	p.Stream.Source = charter.RegionID(r.Uint16())
	p.Stream.Destination = charter.RegionID(r.Uint16())
	p.Stream.Kind = certificate.Kind(r.Byte())
	first, count := r.Uint64(), uint64(r.Uint16())
	p.Records = certificate.Interval{First: first, End: first + count}
	p.Charter, p.Epoch, p.Signer = r.Uint64(), r.Uint32(), charter.NodeID(r.Uint64())
	if namesCancels {
		p.Cancels = certificate.Interval{First: r.Uint64(), End: r.Uint64()}
	}
	r.Fill(p.Digest[:])
	r.Fill(p.signature[:])
	p.sealed = r.Rest()
	switch {
	case p.Stream.Kind != certificate.Exports && p.Stream.Kind != certificate.Controls,
		p.Stream.Source == p.Stream.Destination:
		r.Fail("no such stream")
	case count == 0 || count > certificate.MaxRecords || first > math.MaxInt64:
		r.Fail("%d records from %d", count, first)
	case namesCancels && (p.Cancels.First >= p.Cancels.End || p.Stream.Kind != certificate.Exports):
		r.Fail("cancels from %d to %d", p.Cancels.First, p.Cancels.End)
	case len(p.sealed) > maxSealedBytes:
		r.Fail("%d sealed bytes", len(p.sealed))
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return p, nil
}

// Verify checks that a node of the source sealed this very parcel under this label.
// It needs no secret. If the keys that it names have since been made void, the error
// is [certificate.ErrVoidKeys]: the parcel is then either a thief's or of no more use.
func (p *Parcel) Verify(network *charter.Charter) error {
	if p.Network != network.Network {
		return ErrWrongNetwork
	}
	source := network.Region(p.Stream.Source)
	if source == nil || !p.sealedBy(source) {
		return fmt.Errorf("%w: not sealed by node %d of region %d in epoch %d", ErrForged, p.Signer, p.Stream.Source, p.Epoch)
	}
	if p.Epoch < source.FirstEpoch {
		return certificate.ErrVoidKeys
	}
	return nil
}

func (p *Parcel) sealedBy(source *charter.Region) bool {
	for _, node := range source.NodesAt(p.Epoch) {
		if node.ID == p.Signer {
			return node.CheckpointKey.Verify(p.signedBytes(), p.signature[:]) && sha256.Sum256(p.sealed) == p.Digest
		}
	}
	return false
}
