package replica

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"kestrelsound.coop/islandline/internal/ledger"
)

// ProposeFollower returns a proposal that replaces the ledger's backup follower, if that is still as it was. Its result is whether it did.
func ProposeFollower(was, next ledger.Follower) []byte {
	payload, _ := json.Marshal([2]ledger.Follower{was, next})
	return append([]byte{kindNameFollower}, payload...)
}

func prepareFollower(payload []byte) (step, error) {
	var change [2]ledger.Follower
	if json.Unmarshal(payload, &change) != nil {
		return nil, errors.New("an unreadable change of the backup follower")
	}
	return func(l *ledger.Ledger) any { return l.ReplaceFollower(change[0], change[1]) }, nil
}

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
