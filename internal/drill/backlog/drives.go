package backlog

import (
	"context"
	"math/rand/v2"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/drill/record"
)

const (
	damageChance = 0.01
	// loadBytes is what a harbour office hands over in one request.
	loadBytes = 4 << 20
	// leastLoads keeps a scaled-down drive in enough loads for faults to fall between.
	leastLoads = 16
)

// A Drive is cargo in loads, to be handed over one after another. As on any
// drive, control comes first.
type Drive [][]byte

// Bytes is the size of all the loads.
func (d Drive) Bytes() (total int) {
	for _, load := range d {
		total += len(load)
	}
	return total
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
	b.Whole, b.Half, b.Spares = load(whole, random), load(half, random), load(spares, random)
	for _, s := range b.sources {
		s.streams = [2]certificate.Memory{} // The collector would trace them while latency is measured.
	}
	return nil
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
	day := size/splitDays + 1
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

// load shuffles parcels onto a drive.
func load(parcels []parcel, random *rand.Rand) (drive Drive) {
	random.Shuffle(len(parcels), func(i, j int) { parcels[i], parcels[j] = parcels[j], parcels[i] })
	total := 0
	for _, p := range parcels {
		total += len(p.frame)
	}
	full := min(loadBytes, total/leastLoads+1)
	for _, kind := range []certificate.Kind{certificate.Controls, certificate.Exports} {
		for _, p := range parcels {
			if p.kind != kind {
				continue
			}
			if len(drive) == 0 || len(drive[len(drive)-1]) >= full {
				drive = append(drive, nil)
			}
			drive[len(drive)-1] = append(drive[len(drive)-1], p.frame...)
		}
	}
	return drive
}
