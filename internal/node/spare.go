package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus/transport"
)

// An idle spare has no ledger, and is nobody's peer. It only asks its region's nodes for news,
// as any stranger may. That keeps its charter current, and tells it when it has been swapped in.

// SpareInterval is how often it does so.
const SpareInterval = 2 * time.Second

// AskForNews returns the amendments and swaps that each of a region's nodes has beyond a charter. They have not been verified.
func (c Config) AskForNews(ctx context.Context, known *charter.Charter) (documents [][][]byte) {
	region := known.Region(c.Region)
	secret := c.Keys.TLS[0]
	if self := region.Spare(c.ID); self != nil {
		secret = cmp.Or(c.Keys.TLSSecret(self.TLSKey), secret)
	}
	client := charter.MutualTLS(func() *charter.Secret { return secret }, anyKey)
	documents = make([][][]byte, len(region.Nodes))
	var asking sync.WaitGroup
	for i, node := range region.Nodes {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, SpareInterval)
			defer cancel()
			question := binary.AppendUvarint(nil, known.Number)
			if news, err := transport.AskAsStranger(ctx, cmp.Or(c.Via[node.Peer], node.Peer), client, question, maxNewsBytes); err == nil {
				_, documents[i], _ = readNews(news) // Damaged news is none.
			}
		})
	}
	asking.Wait()
	return documents
}

// spareCalls has when each idle spare last called.
type spareCalls struct{ last sync.Map }

func (s *spareCalls) note(region *charter.Region, key charter.Key) {
	for _, spare := range region.Spares {
		if spare.TLSKey == key {
			s.last.Store(spare.ID, time.Now())
		}
	}
}

// isRecent allows for a round that waits for dead nodes, its pause, and one that is lost.
func (s *spareCalls) isRecent(spare charter.NodeID) bool {
	last, called := s.last.Load(spare)
	return called && time.Since(last.(time.Time)) < 4*SpareInterval
}
