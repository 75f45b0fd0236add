package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus/transport"
)

// peers puts a Directory's decisions into TLS.
type peers struct {
	*Directory
	via        map[string]string
	spareCalls spareCalls
}

var errStranger = errors.New("that key is not the one in the charter")

func anyKey(charter.Key) error { return nil }

func onlyKey(named charter.Key) func(charter.Key) error {
	return func(key charter.Key) error {
		if key != named {
			return errStranger
		}
		return nil
	}
}

func (p *peers) transport(listener net.Listener) transport.Config {
	return transport.Config{
		Listener:  listener,
		Server:    charter.MutualTLS(p.OwnSecret, anyKey),
		Strangers: transport.Strangers{Answer: p.answerStranger, MaxBytes: maxNewsBytes},
		Identify:  p.identify,
		Locate:    p.locate,
	}
}

func (p *peers) answerStranger(state tls.ConnectionState, news []byte) ([]byte, error) {
	if key, err := charter.PeerKey(state); err == nil {
		p.spareCalls.note(p.Newest().Region(p.replica.Region()), key)
	}
	return p.AnswerNews(news)
}

func (p *peers) identify(state tls.ConnectionState) (id uint64, ok bool) {
	key, err := charter.PeerKey(state)
	if err != nil {
		return 0, false
	}
	peer, ok := p.Identify(key)
	return uint64(peer), ok
}

func (p *peers) locate(id uint64) (address string, client *tls.Config, ok bool) {
	peer := p.Find(charter.NodeID(id))
	if peer == nil {
		return "", nil, false
	}
	return p.addressOf(peer), charter.MutualTLS(p.OwnSecret, onlyKey(peer.TLSKey)), true
}

func (p *peers) addressOf(peer *charter.Node) string { return cmp.Or(p.via[peer.Peer], peer.Peer) }

// keepInTouch follows who votes, and swaps news with the peers that are not heard.
func (n *Node) keepInTouch(ctx context.Context) {
	status := n.runner.Status()
	n.peers.Review(status)
	client := charter.MutualTLS(n.peers.OwnSecret, anyKey)
	var swaps sync.WaitGroup
	for _, peer := range n.peers.Unheard(status) {
		swaps.Go(func() {
			err := n.peers.SwapNews(func(news []byte) ([]byte, error) {
				return transport.AskAsStranger(ctx, n.peers.addressOf(peer), client, news, maxNewsBytes)
			})
			if err != nil {
				n.log.Debug("no news of the charter", "peer", peer.ID, "error", err)
			}
		})
	}
	swaps.Wait()
}

// Departed returns the nodes that this one has seen leave its region for good.
// Keep them for Config.Departed.
func (n *Node) Departed() []charter.NodeID { return n.peers.Departed() }
