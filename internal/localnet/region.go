package localnet

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/order"
)

// A Region is five nodes and their officers' secrets.
type Region struct {
	ID         charter.RegionID
	Name       string
	Absent     bool
	Nodes      []*Node
	Registrars []*charter.Secret // two
	Treasurer  *charter.Secret
	Operator   *charter.Secret

	network  *Network
	client   atomic.Pointer[client.Client]
	issuing  sync.Mutex
	follower atomic.Pointer[process]
}

func (n *Network) openRegion(entry *charter.Region) (*Region, error) {
	officers, err := n.readSecrets(officerNames(entry.Name))
	if err != nil {
		return nil, err
	}
	r := &Region{
		ID: entry.ID, Name: entry.Name, Absent: slices.Contains(n.settings.Absent, entry.Name),
		Registrars: officers[:2], Treasurer: officers[2], Operator: officers[3], network: n,
	}
	for _, node := range entry.Nodes {
		h, err := home.Open(homeDir(n.Dir, r.Name, node.ID))
		if err != nil {
			return nil, err
		}
		r.Nodes = append(r.Nodes, &Node{ID: node.ID, Region: r, Home: h.Dir, Keys: h.Keys, home: h})
	}
	return r, r.connect()
}

// connect makes a client for the nodes' present addresses. Calls that have begun
// on the last one go on.
func (r *Region) connect() error {
	config := client.Config{Charter: r.network.Charter, Region: r.ID}
	for _, node := range r.Nodes {
		config.Nodes = append(config.Nodes, node.home.Config.Public.API)
	}
	fresh, err := client.New(config)
	if err == nil {
		r.client.Store(fresh)
	}
	return err
}

// Client returns a client that fails over among the region's nodes.
func (r *Region) Client() *client.Client { return r.client.Load() }

// Leader waits for a node that leads.
func (r *Region) Leader(ctx context.Context) (*Node, error) {
	leader, err := r.Client().Leader(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.Name, err)
	}
	return r.Nodes[leader], nil
}

// WaitReady waits for every running node.
func (r *Region) WaitReady(ctx context.Context) error {
	return each(r.Nodes, func(node *Node) error {
		if node.everStarted() && !node.Running() {
			return nil
		}
		return node.WaitReady(ctx)
	})
}

// Issue has the trustees issue an amount into the region's treasury.
func (r *Region) Issue(ctx context.Context, amount charter.Amount) error {
	r.issuing.Lock()
	defer r.issuing.Unlock()
	trustees := r.network.Trustees
	for {
		status, err := r.Client().As(r.Operator).Status(ctx)
		if err != nil {
			return err
		}
		issue := order.Issue{Number: status.NextIssue, Amount: amount}
		_, err = r.Client().As(trustees[0]).Send(ctx, charter.Treasury, order.NewID(), issue, trustees[1])
		// A status may come from a node that has yet to apply the last issue.
		if client.CodeOf(err) != "already_issued" {
			return err
		}
	}
}

// Cap has the trustees bound the inflow from a source, or with 0 lift the bound.
func (r *Region) Cap(ctx context.Context, source *Region, bound charter.Amount) error {
	trustees := r.network.Trustees
	body, err := r.Client().Replacing(ctx, order.SetCap{Source: source.ID, Cap: bound})
	if err != nil {
		return err
	}
	_, err = r.Client().As(trustees[0]).Send(ctx, charter.Treasury, order.NewID(), body, trustees[1])
	return err
}

// Populate opens an account for each key, with consecutive numbers from first,
// and issues and pays each a balance. Nobody else may open accounts meanwhile.
func (r *Region) Populate(ctx context.Context, keys []charter.Key, balance charter.Amount) (first charter.AccountID, err error) {
	firsts, err := r.PopulateWith(ctx, keys, balance, Past{})
	if len(firsts) == 0 {
		return 0, err
	}
	for list, first := range firsts {
		if err == nil && first != firsts[0]+charter.AccountID(list*order.MaxList) {
			err = fmt.Errorf("the numbers of %s's accounts do not run on, as they do only in a rehearsal's first generation", r.Name)
		}
	}
	return firsts[0], err
}

// A Past is what new accounts have beside a key and a balance.
type Past struct {
	// Name, if set, is told the place of an account's key.
	Name func(i int) string
	// Lines is how many payments bring the balance, if more than one.
	Lines int
}

// PopulateWith is Populate for accounts that have names and histories. It returns the first number of each [order.MaxList].
func (r *Region) PopulateWith(ctx context.Context, keys []charter.Key, balance charter.Amount, past Past) (firsts []charter.AccountID, err error) {
	members := make([]order.Member, len(keys))
	for i, key := range keys {
		members[i].Key = key
		if past.Name != nil {
			members[i].Name = past.Name(i)
		}
	}
	if balance > 0 {
		if err := r.Issue(ctx, balance*charter.Amount(len(keys))); err != nil {
			return nil, fmt.Errorf("issuing in %s: %w", r.Name, err)
		}
	}
	funding, ctx := errgroup.WithContext(ctx)
	funding.SetLimit(2)
	for batch := range slices.Chunk(members, order.MaxList) {
		opened, err := r.open(ctx, batch)
		if err != nil {
			funding.Go(func() error { return fmt.Errorf("opening accounts in %s: %w", r.Name, err) })
			break
		}
		firsts = append(firsts, opened)
		unpaid := balance
		for left := max(past.Lines, 1); left > 0; left-- {
			part := unpaid / charter.Amount(left)
			unpaid -= part
			if part > 0 {
				funding.Go(func() error { return r.fund(ctx, opened, len(batch), part) })
			}
		}
	}
	return firsts, funding.Wait()
}

func (r *Region) open(ctx context.Context, members []order.Member) (first charter.AccountID, err error) {
	receipt, err := r.Client().As(r.Registrars[0]).Send(ctx, charter.Treasury, order.NewID(), order.Open{Members: members})
	if err != nil {
		return 0, err
	}
	address, err := r.network.Charter.ParseAddress(receipt.Opened)
	return address.Account, err
}

func (r *Region) fund(ctx context.Context, first charter.AccountID, count int, balance charter.Amount) error {
	shares := make([]order.Share, count)
	for i := range shares {
		shares[i] = order.Share{To: first + charter.AccountID(i), Amount: balance}
	}
	if _, err := r.Client().As(r.Treasurer).Send(ctx, charter.Treasury, order.NewID(), order.PayMany{Shares: shares}); err != nil {
		return fmt.Errorf("funding accounts in %s: %w", r.Name, err)
	}
	return nil
}
