package backlog

import (
	"bytes"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// Outcomes opens one load of the destination's cargo as its sources would, and
// returns every run that the destination certified in it.
func (b *Backlog) Outcomes(frames []byte) (outcomes []record.Outcome, err error) {
	seen := cargo.Spans{}
	reader := cargo.NewReader(bytes.NewReader(frames))
	for {
		piece, err := reader.Next()
		if err == io.EOF {
			return outcomes, nil
		} else if err != nil {
			return nil, err
		}
		for _, s := range b.sources {
			if piece.Parcel == nil || piece.Parcel.Stream != (certificate.Stream{Source: b.plan.Destination, Destination: s.ID, Kind: certificate.Controls}) {
				continue
			}
			runs, err := b.open(s, piece.Parcel, seen)
			if err != nil {
				return nil, fmt.Errorf("the outcomes %v for %s: %w", piece.Parcel.Records, s.Name, err)
			}
			outcomes = append(outcomes, runs...)
		}
	}
}

func (b *Backlog) open(s *source, parcel *cargo.Parcel, seen cargo.Spans) (outcomes []record.Outcome, err error) {
	raw, err := parcel.Open(s.Nodes[0].Keys.CargoSecrets())
	if err != nil {
		return nil, err
	}
	slice, err := certificate.Verify(b.plan.Network.Charter, raw)
	if err != nil {
		return nil, err
	}
	for i, control := range slice.Controls() {
		index := slice.Records().First + uint64(i)
		outcome, isOutcome := control.(certificate.Outcome)
		if !isOutcome || seen[parcel.Stream] != nil && seen[parcel.Stream].Contains(index) {
			continue
		}
		for _, run := range outcome.Runs {
			outcomes = append(outcomes, record.Outcome{
				Source: s.ID, Destination: b.plan.Destination, First: run.First, Count: run.Count, Imported: !run.Verdict.Refused(),
			})
		}
	}
	seen.Add(parcel.Span)
	return outcomes, nil
}
