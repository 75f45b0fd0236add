package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"net"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus/transport"
)

// An idle spare has no ledger, and is nobody's peer. It only asks its region's nodes for news,
// as any stranger may. That keeps its charter current, and tells it when it has been swapped in.
// It answers their calls too, with nothing, so that no swap is spent on a machine that they cannot reach.

// SpareInterval is how often it does so.
const SpareInterval = 2 * time.Second

// AskForNews returns the amendments and swaps that each of a region's nodes has beyond a charter. They have not been verified.
func (c Config) AskForNews(ctx context.Context, known *charter.Charter) (documents [][][]byte) {
	region := known.Region(c.Region)
	client := c.sparesTLS(func() *charter.Charter { return known })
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

// sparesTLS shows, at each handshake, the key that the charter then names.
func (c Config) sparesTLS(known func() *charter.Charter) *tls.Config {
	return charter.MutualTLS(func() *charter.Secret {
		if self := known().Region(c.Region).Spare(c.ID); self != nil {
			return cmp.Or(c.Keys.TLSSecret(self.TLSKey), c.Keys.TLS[0])
		}
		return c.Keys.TLS[0]
	}, anyKey)
}

// AnswerAsSpare listens where the machine would as a node, until stop is called. The charter must name it as a spare.
func (c Config) AnswerAsSpare(known func() *charter.Charter, log *slog.Logger) (stop func(), err error) {
	listener, err := net.Listen("tcp", cmp.Or(c.Listen, known().Region(c.Region).Spare(c.ID).Peer))
	if err != nil {
		return nil, err
	}
	calls := transport.New(transport.Config{
		Listener:  listener,
		Server:    c.sparesTLS(known),
		Strangers: transport.Strangers{Answer: func(tls.ConnectionState, []byte) ([]byte, error) { return nil, nil }, MaxBytes: maxNewsBytes},
		Identify:  func(tls.ConnectionState) (uint64, bool) { return 0, false },
	}, nil, log)
	calls.Start()
	return calls.Close, nil
}

// CallSpare returns nil if a spare answers at an address, with the key that the charter names.
func (c Config) CallSpare(ctx context.Context, spare *charter.Node, address string) error {
	client := charter.MutualTLS(func() *charter.Secret { return c.Keys.TLS[0] }, onlyKey(spare.TLSKey))
	_, err := transport.AskAsStranger(ctx, address, client, nil, maxNewsBytes)
	return err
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
