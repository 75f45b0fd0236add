package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
)

// knockIfStaff has the Client's dials go first at a crowded node, if the secret is one that the region lets.
// No member's key knocks, since a knock would name her dials to anyone who listens.
func (c *Client) knockIfStaff(secret *charter.Secret) {
	key, region := secret.Key(), c.charter.Region(c.region)
	if region.HasOfficer(key) || key == region.Follower || slices.Contains(c.charter.Trustees.Keys, key) {
		c.knockAs(secret)
	}
}

// knockAs holds for all views, which share their connections. Each dial has a knock for every node, since an address need not say which it leads to.
func (c *Client) knockAs(secret *charter.Secret) {
	if last := c.nodes.all[0].wires.knocker.Load(); last != nil && last.key == secret.Key() {
		return
	}
	region := c.charter.Region(c.region)
	next := &knocker{secret.Key(), sync.OnceValue(func() (knocks []string) {
		for _, node := range slices.Concat(region.Nodes, region.Spares) {
			if knock := secret.Knock(node); knock != "" {
				knocks = append(knocks, knock)
			}
		}
		return knocks
	})}
	for _, n := range c.nodes.all {
		n.wires.knocker.Store(next)
	}
}

// asFollower is for a follower that the charter may not name.
func (c *Client) asFollower() *Client {
	if c.signer != nil {
		c.knockAs(c.signer.secret)
	}
	return c
}

type knocker struct {
	key    charter.Key
	knocks func() []string
}

// spareDial marks the context of a dial that nothing waits for. It does not knock, which a node allows only so often.
type spareDial struct{}

// dialer returns a Transport's DialTLSContext. The knocks go among the protocols that the hello offers, where an older node ignores them.
func (w *wires) dialer(by *http.Transport, protocol string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		config := by.TLSClientConfig.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address) // The dial reports a bad one.
		}
		config.NextProtos = []string{protocol, charter.ProgramKnock}
		if knocker := w.knocker.Load(); knocker != nil && ctx.Value(spareDial{}) == nil {
			config.NextProtos = append(config.NextProtos, knocker.knocks()...)
		}
		socket, err := by.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, dialFor)
		defer cancel()
		conn := tls.Client(socket, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		return conn, nil
	}
}
