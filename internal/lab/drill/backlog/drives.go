package backlog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

const damageChance = 0.01

// A Drive is a directory of cargo, laid out as a boat's drive is.
type Drive struct {
	Dir   string
	Bytes int
	// ControlBytes of those are unloaded first.
	ControlBytes int
}

// A parcel says what to cut and seal.
type parcel struct {
	source  *source
	kind    certificate.Kind
	records certificate.Interval
	under   uint64 // the checkpoint's size
	forgery forgery
	frame   []byte
}

func (b *Backlog) pack(ctx context.Context) error {
	random := rand.New(rand.NewPCG(b.plan.Seed, 0))
	var whole, half []parcel
	for _, s := range b.sources {
		whole, half = append(whole, s.evenly(certificate.Controls)...), append(half, s.unevenly(certificate.Controls, 1, random)...)
		if b.plan.Singles {
			whole, half = append(whole, s.singly(1, true, random)...), append(half, s.singly(0.5, false, random)...)
		} else {
			whole, half = append(whole, s.evenly(certificate.Exports)...), append(half, s.unevenly(certificate.Exports, 0.5, random)...)
		}
	}
	var spares []parcel
	for _, parcels := range [][]parcel{whole, half} {
		if err := inParallel(ctx, len(parcels), func(i int) error { return parcels[i].seal(b.plan) }); err != nil {
			return err
		}
		spares = append(spares, damage(parcels, random)...)
	}
	for _, s := range b.sources {
		s.streams = [2]certificate.Memory{}
	}
	return errors.Join(b.write(&b.Whole, "whole", whole, random), b.write(&b.Half, "half", half, random), b.write(&b.Spares, "spares", spares, random))
}

// evenly cuts a whole stream as its source would, under the newest checkpoint.
func (s *source) evenly(kind certificate.Kind) (parcels []parcel) {
	size := s.streams[kind].Size()
	for first := uint64(0); first < size; first += certificate.MaxRecords {
		records := certificate.Interval{First: first, End: min(first+certificate.MaxRecords, size)}
		parcels = append(parcels, parcel{source: s, kind: kind, records: records, under: size})
	}
	return parcels
}

// unevenly cuts a share of a stream at random boundaries, as earlier boats took
// it: each part under the checkpoint of about the day it was made.
func (s *source) unevenly(kind certificate.Kind, share float64, random *rand.Rand) (parcels []parcel) {
	size := s.streams[kind].Size()
	day := size/uint64(s.days) + 1
	for first, end := uint64(0), uint64(0); first < size; first = end {
		end = min(first+certificate.MaxRecords-random.Uint64N(certificate.MaxRecords/2), size)
		if random.Float64() < share {
			records := certificate.Interval{First: first, End: end}
			parcels = append(parcels, parcel{source: s, kind: kind, records: records, under: min((end/day+1)*day, size)})
		}
	}
	return parcels
}

// singly cuts a share of the exports as lone certificates, each under the
// checkpoint that first covered it, and perhaps each with a forgery.
func (s *source) singly(share float64, forge bool, random *rand.Rand) (parcels []parcel) {
	for index := range s.streams[certificate.Exports].Size() {
		lone := parcel{source: s, records: certificate.Interval{First: index, End: index + 1}, under: index + 1}
		if random.Float64() < share {
			parcels = append(parcels, lone)
		}
		if forge {
			lone.forgery = alteredRecord + forgery(random.IntN(forgeries))
			parcels = append(parcels, lone)
		}
	}
	return parcels
}

// damage spoils some parcels, and returns them as they were.
func damage(parcels []parcel, random *rand.Rand) (spares []parcel) {
	for i, p := range parcels {
		if random.Float64() >= damageChance {
			continue
		}
		spares = append(spares, p)
		parcels[i].frame = Spoil(p.frame, random)
		if p.kind == certificate.Controls {
			// These cancels may now come after their exports.
			for _, index := range p.source.cancels[p.records.First:p.records.End] {
				p.source.facts.Fates[index] = record.Either
			}
		}
	}
	return spares
}

// Spoil returns a frame as a bad drive would: with a bit flipped, cut short, or
// with its end zeroed.
func Spoil(frame []byte, random *rand.Rand) []byte {
	spoilt, at := slices.Clone(frame), 1+random.IntN(len(frame)-1)
	switch random.IntN(3) {
	case 0:
		spoilt[at] ^= 1 << random.IntN(8)
	case 1:
		spoilt = spoilt[:at]
	default:
		clear(spoilt[at:])
	}
	return spoilt
}

// write shuffles parcels onto a drive. It syncs them, so that writing them back
// does not share the disk with the nodes.
func (b *Backlog) write(drive *Drive, name string, parcels []parcel, random *rand.Rand) error {
	random.Shuffle(len(parcels), func(i, j int) { parcels[i], parcels[j] = parcels[j], parcels[i] })
	var frames [2][][]byte
	for _, p := range parcels {
		frames[p.kind] = append(frames[p.kind], p.frame)
		drive.Bytes += len(p.frame)
		if p.kind == certificate.Controls {
			drive.ControlBytes += len(p.frame)
		}
	}
	drive.Dir = filepath.Join(b.plan.Dir, name)
	dir := filepath.Join(drive.Dir, "islandline", b.plan.Network.Charter.Network.String()[:8], fmt.Sprintf("to-%03d", b.plan.Destination))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for kind := range frames {
		file, err := os.Create(filepath.Join(dir, fmt.Sprintf("from-all-%v.cargo", certificate.Kind(kind))))
		if err != nil {
			return err
		}
		_, err = file.Write(slices.Concat(frames[kind]...))
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
