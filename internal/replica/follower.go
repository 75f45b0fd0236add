package replica

import (
	"encoding/binary"
	"errors"

	"kestrelsound.coop/islandline/internal/ledger"
)

// ProposeFollowerNote returns a proposal that replaces the ledger's note of its backup follower, if that is still as it was.
func ProposeFollowerNote(was, next ledger.FollowerNote) []byte {
	proposal, _ := binary.Append([]byte{kindFollower}, binary.BigEndian, [2]ledger.FollowerNote{was, next})
	return proposal
}

func prepareFollowerNote(payload []byte) (step, error) {
	var notes [2]ledger.FollowerNote
	if read, err := binary.Decode(payload, binary.BigEndian, &notes); err != nil || read != len(payload) {
		return nil, errors.New("an unreadable note of the backup follower")
	}
	return func(l *ledger.Ledger) any {
		l.ReplaceFollowerNote(notes[0], notes[1])
		return nil
	}, nil
}
