package replica

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/internal/consensus"
)

var (
	// ErrBusy means that nothing happened.
	ErrBusy = errors.New("the node is busy")
	// ErrUnknown means that it may have happened. Sending the same again is safe.
	ErrUnknown = errors.New("the outcome is unknown")
	// ErrNotCopied is an ErrBusy of a region that signs nothing which its backup follower lacks.
	ErrNotCopied = fmt.Errorf("%w, waiting for the backup follower", ErrBusy)
)

// BusyOrUnknown reduces the failure of a proposal to what a client may conclude from it.
func BusyOrUnknown(err error) error {
	if errors.Is(err, ErrBusy) {
		return err
	}
	if errors.Is(err, consensus.ErrBusy) {
		return ErrBusy
	}
	return ErrUnknown
}

var errDisputed = fmt.Errorf("%w: its ledger differs from another node's", ErrBusy)
