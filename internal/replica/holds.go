package replica

import (
	"encoding/binary"
	"errors"

	"kestrelsound.coop/islandline/internal/ledger"
)

// ProposeReopen returns a proposal that ends a hold.
func ProposeReopen(hold ledger.Hold) []byte {
	return binary.BigEndian.AppendUint64([]byte{kindReopen}, uint64(hold.Since))
}

func prepareReopen(payload []byte) (step, error) {
	if len(payload) != 8 {
		return nil, errors.New("a reopening that names no hold")
	}
	return func(l *ledger.Ledger) any {
		l.Reopen(int64(binary.BigEndian.Uint64(payload)))
		return nil
	}, nil
}
