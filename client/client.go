// Package client talks to one region of an Islandline network, and defines the
// JSON that the API speaks.
//
// A call spreads over the region's nodes, leaves one that has gone quiet, and
// retries until its context ends. Every error matches exactly one of four
// answers: [ErrRefused] is final, [ErrNotNow] and [ErrBusy] mean that this call
// did nothing, and [ErrUnknown] means that the same order should be sent again.
// An order is applied at most once however often it is sent, so save its id before
// sending. After one call has ended in ErrUnknown, only a receipt or ErrRefused
// from a later one settles the order.
//
//	region, err := client.New(client.Config{Charter: c, Region: from.Region})
//	receipt, err := region.As(secret).Send(ctx, from.Account, id, order.Pay{To: to, Amount: 1240})
package client

import (
	"fmt"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// Config says which region a Client talks to.
type Config struct {
	// Charter names the network, the nodes, and the authority that their
	// certificates must come from. With no authority, the system's are used.
	Charter *charter.Charter
	Region  charter.RegionID
	// Nodes, as host:port, replace the charter's addresses if given.
	Nodes []string
	// Observe, if set, is told of each attempt as it ends. It is called
	// concurrently, and for an overtaken attempt after its call has returned.
	Observe func(Attempt)
}

// An Attempt is one HTTP request made for a call.
type Attempt struct {
	Node       int // a position in Client.Nodes
	Start, End time.Time
	Err        error // nil, or one of the four answers
}

// A Client is safe for concurrent use. Share one among all accounts: it holds
// the connections, and what has been learned about each node.
//
// As, InGeneration, Pin, Once and Observing return cheap views of the same Client.
type Client struct {
	charter *charter.Charter
	region  charter.RegionID
	nodes   *roster
	clock   *regionClock
	made    time.Time
	named   *firstSeen
	// restored keeps the old machines of a region from answering for it.
	restored []string

	generation *uint32 // as given to InGeneration
	signer     *signer
	allowed    nodeSet
	once       bool
	observe    func(Attempt)
}

// New returns a Client. It connects when it is first used.
func New(config Config) (*Client, error) {
	region := config.Charter.Region(config.Region)
	if region == nil {
		return nil, fmt.Errorf("the charter has no region %d", config.Region)
	}
	addresses := config.Nodes
	if len(addresses) == 0 {
		for _, node := range region.Nodes {
			addresses = append(addresses, node.API)
		}
	}
	if len(addresses) > maxNodes {
		return nil, fmt.Errorf("%d addresses are too many for one region", len(addresses))
	}
	clock := newRegionClock()
	nodes := &roster{}
	for i, address := range addresses {
		address = strings.TrimSuffix(strings.TrimPrefix(address, "https://"), "/")
		trust, err := trustOf(config.Charter, region, shutOut(config, address))
		if err != nil {
			return nil, err
		}
		nodes.all = append(nodes.all, &node{position: i, window: maxWindow, wires: newWires(address, trust, clock)})
	}
	return &Client{
		named:    new(firstSeen),
		charter:  config.Charter,
		region:   config.Region,
		nodes:    nodes,
		clock:    clock,
		made:     time.Now(),
		restored: restoredHeader(config),
		allowed:  1<<len(addresses) - 1,
		observe:  config.Observe,
	}, nil
}

// Close releases the connections of the Client and of all its views.
func (c *Client) Close() {
	for _, node := range c.nodes.all {
		node.wires.close()
	}
}

// Nodes returns the nodes' addresses.
func (c *Client) Nodes() (addresses []string) {
	for _, node := range c.nodes.all {
		addresses = append(addresses, node.wires.address)
	}
	return addresses
}

// As returns a view that signs orders and passes with a member's or an
// officer's secret. Keep the view, and its pass is signed only once.
func (c *Client) As(secret *charter.Secret) *Client {
	view := *c
	view.signer = &signer{secret: secret}
	c.knockIfStaff(secret)
	return &view
}

// InGeneration returns a view whose Send signs for that generation of the region. It is for
// a program that makes its own ids, or keeps them from run to run. Save the charter's generation
// with each id before its first use, and name the same one for ever: a later one may pay again.
func (c *Client) InGeneration(generation uint32) *Client {
	view := *c
	view.generation = &generation
	return &view
}

// Pin returns a view that talks only to the node at that position in Nodes.
func (c *Client) Pin(node int) *Client {
	view := *c
	view.allowed = c.nodes.all[node].alone()
	return &view
}

// Once returns a view that makes exactly one attempt for each call.
func (c *Client) Once() *Client {
	view := *c
	view.once = true
	return &view
}

// Observing returns a view with its own Config.Observe.
func (c *Client) Observing(observe func(Attempt)) *Client {
	view := *c
	view.observe = observe
	return &view
}

func (c *Client) address(account charter.AccountID) string {
	return c.charter.FormatAddress(charter.Address{Region: c.region, Account: account})
}
