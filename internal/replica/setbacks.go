package replica

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// ProposeSetBacks returns a proposal for [ledger.Ledger.NoteSetBacks].
func ProposeSetBacks(found []ledger.StepBack) []byte {
	proposal := []byte{kindSetBacks}
	for _, step := range found {
		proposal = wire.AppendUvarints(proposal, step.Place, uint64(step.To))
	}
	return proposal
}

func prepareSetBacks(now charter.Time, payload []byte) (step, error) {
	var found []ledger.SetBack
	r := wire.NewReader(payload)
	for r.Len() > 0 && r.Err() == nil {
		found = append(found, ledger.SetBack{Place: r.Uvarint(), To: charter.Time(r.Uvarint())})
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("set-backs of the time: %w", err)
	}
	return func(l *ledger.Ledger) any {
		if err := l.NoteSetBacks(now, found); err != nil {
			return Meaningless{err}
		}
		return nil
	}, nil
}
