package order

import (
	"encoding/binary"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// SuspensionQuorum is how many officers must ask for a suspension.
	SuspensionQuorum = 2
	// RequestLife is how long one officer's [Suspend] waits for another's. A village can find a second
	// officer in that time, and one that was given in error does not lie in wait for a thief.
	RequestLife = 24 * time.Hour
)

// Suspend asks that an officer's key be suspended in the order's region. A registrar or a treasurer signs.
// The key is suspended once [SuspensionQuorum] of them have asked, in one order or in several.
type Suspend struct {
	Officer charter.Key
	// After is how many suspensions of that key the signer knows of. The order is refused if there
	// have been more, so a late one cannot undo a reinstatement.
	After uint32
}

func (Suspend) Kind() Kind           { return KindSuspend }
func (Suspend) Level() charter.Level { return charter.GateSuspensions }

func (s Suspend) append(to []byte) []byte {
	return binary.BigEndian.AppendUint32(append(to, s.Officer[:]...), s.After)
}

func readSuspend(r *wire.Reader) Body { return Suspend{Officer: readKey(r), After: r.Uint32()} }

// Reinstate ends one suspension. The trustees sign.
type Reinstate struct {
	Officer charter.Key
	// Number is 1 for the key's first suspension, and so on. So a late order ends no later suspension.
	Number uint32
}

func (Reinstate) Kind() Kind           { return KindReinstate }
func (Reinstate) Level() charter.Level { return charter.GateSuspensions }

func (s Reinstate) append(to []byte) []byte {
	return binary.BigEndian.AppendUint32(append(to, s.Officer[:]...), s.Number)
}

func readReinstate(r *wire.Reader) Body { return Reinstate{Officer: readKey(r), Number: r.Uint32()} }
