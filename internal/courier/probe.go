package courier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/cadence"
)

// A window opens and closes without a word: no reset, no route that changes. So a region
// probes each peer that is out of reach, as often after a month as after a minute, and
// watches each connection for packets that go unacknowledged.

const (
	// probeBytes is the mean cost of a probe that gets no answer: two or three SYNs.
	probeBytes = 170
	// probeShare of the terminal goes on probes, when every peer is out of reach.
	probeShare = 0.007
	// eagerShare more goes on the few of them for which cargo waits, and that were reached last.
	eagerShare = 0.05
	// probeTime ends a probe before its third SYN.
	probeTime = 1900 * time.Millisecond
	// keepAliveAfter costs a thin terminal little even when forty peers use it.
	keepAliveAfter = 30 * time.Second
	// outageAfter is how long a packet may go unacknowledged. TCP would resend it for
	// minutes, at such intervals that a whole window could pass between two tries.
	outageAfter = 6 * time.Second
	// firstParcelRecords lets a window's first credits through in about a second on the
	// thinnest link, where a full parcel can take half of the window.
	firstParcelRecords = 64
)

var (
	errUnreachable = errors.New("out of reach")
	errOutage      = errors.New("nothing that is sent is acknowledged")
)

func (c *Courier) probeInterval() time.Duration { return c.config.probeInterval(c.node.Charter()) }

func (c Config) probeInterval(network *charter.Charter) time.Duration {
	return max(probeTime, c.timeToSend((len(network.Regions)-1)*probeBytes, probeShare))
}

// probeWait is the time between two probes of a peer that is out of reach. The one for which most
// waits is always probed eagerly, since on a full terminal calls that open and die would keep it from the list.
func (c *Courier) probeWait(p *peer) time.Duration {
	own, ahead, hasMost := p.worth(), 0, true
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range c.peers {
		if c.routes.connected[other.region] {
			continue
		}
		theirs, tie := other.worth(), cmp.Compare(p.region, other.region)
		if cmp.Or(theirs.compare(own), tie) > 0 {
			ahead++
		}
		hasMost = hasMost && cmp.Or(cmp.Compare(theirs.records, own.records), tie) <= 0
	}
	if own.records == 0 || ahead >= standingLinks && !hasMost {
		return c.probeInterval()
	}
	return min(c.probeInterval(), max(probeTime, c.config.timeToSend(standingLinks*probeBytes, eagerShare)))
}

// A search is the looking for one peer's leader.
type search struct {
	misses  int  // probes in a row that nothing answered
	turn    int  // among its nodes
	invited bool // it has just called
	routine bool // nothing suggests that the next probe will be answered
	// doubted is set if the leader has just left a call unanswered, though its packets were acknowledged. The
	// next call asks a follower, which is how a leader learns that it cannot be called. See uncalled.go.
	doubted bool

	node                charter.NodeID // that was called last
	probedAt, notBefore time.Time
}

// next returns the node to call. Silence is far more often a closed window than a dead
// leader, and a new leader calls us anyway, so the last one gets three probes in four.
func (s *search) next(p *peer, nodes []charter.Node) charter.Node {
	at := slices.IndexFunc(nodes, func(node charter.Node) bool { return uint64(node.ID) == p.leader.Load() })
	if at >= 0 && s.doubted {
		return nodes[(at+1)%len(nodes)]
	}
	if at < 0 || s.misses%4 == 3 && !s.invited {
		s.turn++
		at = s.turn % len(nodes)
	}
	return nodes[at]
}

// timeout is longer now and then, for a link whose queue is longer than a probe.
func (s *search) timeout() time.Duration {
	if s.invited || s.misses%4 == 0 {
		return dialTime
	}
	return probeTime
}

// probe connects to a peer's node. If the peer calls meanwhile, it gives way to a fresh attempt.
func (c *Courier) probe(ctx context.Context, p *peer, nodes []charter.Node, search *search) (net.Conn, error) {
	node := search.next(p, nodes)
	search.node, search.probedAt = node.ID, time.Now()
	dialing, cancel := context.WithTimeout(ctx, search.timeout())
	defer cancel()
	if !search.invited {
		c.running.Go(func() {
			select {
			case <-p.calling:
				signal(p.calling)
				cancel()
			case <-dialing.Done():
			}
		})
	}
	last := charter.NodeID(p.leader.Load())
	if search.doubted {
		last, search.doubted = 0, false
	}
	toLeader := c.connectAside(dialing, nodes, last, node.ID)
	conn, err := c.connect(dialing, node)
	if leader, instead := toLeader(); instead != nil {
		if err == nil {
			conn.Close()
		}
		search.node, conn, err = leader, instead, nil
	}
	if err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
		if dialing.Err() != context.Canceled {
			search.misses++
		}
		return nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	if search.misses > 0 {
		p.parcelRecords = firstParcelRecords
		c.probeAll()
	}
	search.misses = 0
	return conn, err
}

// connectAside calls the last leader too, while another node is being probed. If both answer, it
// saves the three round trips in which the other would only name it. Result must be called.
func (c *Courier) connectAside(ctx context.Context, nodes []charter.Node, leader, probed charter.NodeID) (result func() (charter.NodeID, net.Conn)) {
	at := slices.IndexFunc(nodes, func(node charter.Node) bool { return node.ID == leader })
	if at < 0 || leader == probed {
		return func() (charter.NodeID, net.Conn) { return 0, nil }
	}
	ctx, giveUp := context.WithCancel(ctx)
	answered := make(chan net.Conn, 1)
	c.running.Go(func() {
		conn, _ := c.connect(ctx, nodes[at])
		answered <- conn
	})
	return func() (charter.NodeID, net.Conn) {
		defer giveUp()
		defer time.AfterFunc(linger, giveUp).Stop()
		return leader, <-answered
	}
}

func (c *Courier) connect(ctx context.Context, node charter.Node) (net.Conn, error) {
	address := cmp.Or(c.config.Via[node.Link], node.Link)
	if c.config.Network != nil {
		return c.config.Network.Dial(ctx, address)
	}
	dialer := net.Dialer{Timeout: dialTime, Control: tuneForSatellite, KeepAliveConfig: keepAlive(max(keepAliveAfter, c.probeInterval()))}
	return dialer.DialContext(ctx, "tcp", address)
}

func keepAlive(idle time.Duration) net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: idle, Interval: outageAfter / 3, Count: 5}
}

// probeAll is due when a peer has come within reach, since it may be our own window that has opened.
func (c *Courier) probeAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if since := time.Since(c.probedAll); since < probeTime || since < c.probeInterval() && len(c.routes.connected) > 0 {
		return
	}
	c.probedAll = time.Now()
	for _, p := range c.peers {
		select {
		case p.windowOpening <- struct{}{}:
		default: // It is not waiting.
		}
	}
}

// A silence is what the kernel says of a connection.
type silence struct {
	awaiting bool          // something has yet to be acknowledged
	retrying bool          // and has timed out
	unheard  time.Duration // since anything was
	// congested is the courier's word that its own terminal may be dropping the packets.
	congested bool
}

// watchForOutage asks the kernel, which can tell a dead link from a peer that is slow to
// read or to reply: that one's kernel still acknowledges.
func watchForOutage(ctx context.Context, look func() silence, end context.CancelCauseFunc) {
	for healthy := time.Now(); rest(ctx, cadence.Next(outageAfter/6)); {
		now := look()
		if !now.awaiting {
			healthy = time.Now()
		}
		limit := outageAfter
		if now.congested {
			limit = thinPatience
		}
		if now.retrying && min(time.Since(healthy), now.unheard) >= limit {
			end(errOutage)
		}
	}
}
