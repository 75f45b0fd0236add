package certificate

import (
	"fmt"
	"sync"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
)

// A Verifier checks slices and notices against a charter. It remembers recent
// good checkpoints, which saves time and never changes an answer. The zero
// value is ready, and safe for concurrent use.
type Verifier struct {
	signaturesChecked atomic.Uint64

	mu            sync.Mutex
	recent, older map[proven]bool
}

// proven is everything that a checkpoint's signature checks depend on.
type proven struct {
	checkpoint SignedCheckpoint
	keys       [charter.Majority]charter.Key
}

const remembered = 2048

// Verify verifies one slice, or certificate, with nothing but the charter. It refuses
// one under void keys, which a thief may have signed at any time.
func Verify(c *charter.Charter, raw []byte) (*Slice, error) {
	slice := new(Slice)
	if err := new(Verifier).Slice(c, raw, slice); err != nil {
		return nil, err
	}
	if slice.Checkpoint().author().void(c) {
		return nil, ErrVoidKeys
	}
	return slice, nil
}

// Slice verifies raw and puts its contents into a slice, whose buffers it
// reuses. After an error that slice is empty.
//
// It says that keys of the source signed these records. Whether those keys are void,
// and whether the records are for this region, new, and consistent with all seen
// before, is for the caller to ask.
func (v *Verifier) Slice(c *charter.Charter, raw []byte, into *Slice) error {
	return into.open(raw, func(signed SignedCheckpoint) error { return v.Checkpoint(c, signed) })
}

// Reopen is for a slice that the caller once verified and has kept since. It
// checks the records against the checkpoint, and takes the signatures on trust.
func Reopen(raw []byte, into *Slice) error {
	return into.open(raw, func(SignedCheckpoint) error { return nil })
}

// Checkpoint checks that three distinct nodes of the source signed.
func (v *Verifier) Checkpoint(c *charter.Charter, signed SignedCheckpoint) error {
	keys, err := signed.Quorum.keys(c, signed.author())
	if err != nil {
		return err
	}
	if v.recall(proven{signed, keys}) {
		return nil
	}
	if err := v.check(signed.Text(), &signed.Quorum, keys); err != nil {
		return err
	}
	v.remember(proven{signed, keys})
	return nil
}

// SignaturesChecked counts the signatures that the verifier has had to check.
func (v *Verifier) SignaturesChecked() uint64 { return v.signaturesChecked.Load() }

func (v *Verifier) check(text []byte, quorum *Quorum, keys [charter.Majority]charter.Key) error {
	for i, signature := range quorum {
		v.signaturesChecked.Add(1)
		if !keys[i].Verify(text, signature.Bytes[:]) {
			return fmt.Errorf("%w: node %d's signature is wrong", ErrNoQuorum, signature.Node)
		}
	}
	return nil
}

func (v *Verifier) recall(p proven) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.recent[p] || v.older[p]
}

func (v *Verifier) remember(p proven) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.recent == nil || len(v.recent) == remembered {
		v.recent, v.older = map[proven]bool{}, v.recent
	}
	v.recent[p] = true
}
