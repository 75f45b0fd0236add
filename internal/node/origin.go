package node

import (
	"cmp"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// The founders of a restored region begin at one place in the log, so consensus
// takes them to hold the same books and to count the same voters. Only their
// origins show whether they do. Until a founder has followed the new log, it
// speaks only to nodes of its own origin.

func (p *peers) introduce() []byte {
	fence := p.replica.fence.Load()
	if fence.Origin == "" {
		return nil
	}
	return append(wire.AppendBool(nil, fence.Unnumbered()), fence.Origin...)
}

// welcome keeps why it last turned each peer away, for the alarm.
func (p *peers) welcome(peer uint64, introduction []byte) error {
	err := sameFounding(p.replica.fence.Load(), introduction)
	if err != nil {
		p.estranged.Store(charter.NodeID(peer), err)
	} else {
		p.estranged.Delete(charter.NodeID(peer))
	}
	return err
}

func sameFounding(own *ledger.Fence, introduction []byte) error {
	origin, unnumbered := "", false
	if len(introduction) > 0 {
		origin, unnumbered = string(introduction[1:]), introduction[0] != 0
	}
	if origin == own.Origin || !unnumbered && !own.Unnumbered() {
		return nil
	}
	return fmt.Errorf("it was restored from %s, and this node from %s", cmp.Or(origin, "nothing"), cmp.Or(own.Origin, "nothing"))
}
