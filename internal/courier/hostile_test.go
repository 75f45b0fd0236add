package courier

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/wire"
)

func TestAMessageWithAValueThatMeansNothingIsRefused(t *testing.T) {
	for name, reply := range map[string]answer{
		"kind of stream": {have: []cargo.Span{{Stream: certificate.Stream{Kind: 2}}}},
		"interest":       {interests: []interest{askAgain + 1}},
		"standing":       {standing: stranger + 1},
	} {
		if _, err := parseAnswer(reply.encode()); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("an unknown %s gives %v", name, err)
		}
	}
	if _, err := parseHello(hello{offers: []offer{{kind: ledger.Amendment}}}.encode()); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("an offer of no statement gives %v", err)
	}
}

func TestFalseOffersCannotKeepAThirdRegionsStatementOut(t *testing.T) {
	board, start := newBoard(), time.Unix(1e9, 0)
	numbered := func(number uint64) offer { return offer{kind: ledger.Statement, region: 7, number: number} }
	for second := range uint64(claimTime/time.Second) + 1 {
		board.consider(start.Add(time.Duration(second)*time.Second), numbered(1000+second), false)
	}
	if got := board.consider(start.Add(claimTime), numbered(5), false); got != sendIt {
		t.Errorf("the true statement gets %d", got)
	}
}

func TestAPeerThatKeepsHangingUpBooksOnlyOneTurnToCertify(t *testing.T) {
	c, p, now := &Courier{signing: signingPace{rate.NewLimiter(8, 1), rate.NewLimiter(8, 1)}}, newPeer(2), time.Unix(1e9, 0)
	for range 1000 {
		s := c.newSession(p, &line{meter: &meteredConn{}})
		s.destinations[p.region] = &destination{}
		s.mayCertify(now, p.region)
	}
	if wait := c.signing.book(now); wait > time.Second {
		t.Errorf("another peer waits %v for its checkpoint", wait)
	}
}

// A stalledNode imports nothing.
type stalledNode struct{ Node }

func (stalledNode) Import(ctx context.Context, _ []byte) (ledger.Counts, error) {
	<-ctx.Done()
	return ledger.Counts{}, ctx.Err()
}

// besieged returns a running region, and the adversary who holds its one peer's keys.
func besieged(t *testing.T) (*island, *adversary) {
	t.Parallel()
	victim := archipelago(t, 1, 3, Config{})[0]
	return victim, newAdversary(victim, 2, 1)
}

// welcomed returns a call that the victim's leader has welcomed, and its first answer.
func (a *adversary) welcomed(victim *island, greeting hello) (conn net.Conn, reply answer) {
	nodetest.Eventually(victim.t, "a welcome", func(context.Context) bool {
		var err error
		if conn, err = a.dial(victim); err != nil {
			return false
		}
		call := conn
		victim.t.Cleanup(func() { call.Close() })
		writeMessage(conn, kindHello, greeting.encode())
		_, body, _ := readMessage(conn, fromCalled)
		reply, err = parseAnswer(body)
		return err == nil && reply.standing == welcome
	})
	return conn, reply
}

func TestAnswersDoNotQueueForAPeerThatSendsHellosAhead(t *testing.T) {
	victim, a := besieged(t)
	victim.reopenCouriers(func(n Node) Node { return stalledNode{n} })
	victim.setPaused(false)
	conn, _ := a.welcomed(victim, hello{})
	export := certificate.Export{Payer: 1, Payee: 1, Amount: 1}
	writeMessage(conn, kindFrame, a.parcel(victim.ID, certificate.Exports, export.AppendLeaf(nil)))
	for range 2 {
		writeMessage(conn, kindHello, hello{}.encode())
	}
	conn.SetDeadline(time.Now().Add(leastPatience))
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the call goes on")
	}
}

func TestAskingAboutOneRegionManyTimesCostsNoMoreThanOnce(t *testing.T) {
	victim, a := besieged(t)
	victim.setPaused(false)
	for _, c := range victim.couriers {
		c.spool.NoteArrived(cargo.Span{Stream: certificate.Stream{Source: a.self, Destination: 3}, Records: certificate.Interval{End: 9}})
	}
	if _, reply := a.welcomed(victim, hello{asks: []charter.RegionID{3, 3, 3}}); len(reply.have) != 1 {
		t.Errorf("the answer lists %v", reply.have)
	}
}

func TestIdleCallsCannotKeepAPeerOut(t *testing.T) {
	victim, a := besieged(t)
	victim.setPaused(false)
	address := victim.Network.Charter.Region(victim.ID).Node(victim.leader().node.ID()).Link
	for range 2 * maxUnwelcomed {
		idle, err := net.Dial("tcp", address)
		check(t, err)
		defer idle.Close()
	}
	conn, err := a.dial(victim)
	check(t, err)
	conn.Close()
}

func TestARegionsStatementsAreTakenOnlySoFastAndHoldUpNoOthers(t *testing.T) {
	victim, a := besieged(t)
	// Each is about a thirtieth of what an author may bring at once.
	state := func(region charter.RegionID, number uint64) error {
		pair := certificate.Pair{Peer: 5 - region}
		for i := range uint64(certificate.MostListed(1)) {
			pair.ExportsReceived.Add(certificate.Interval{First: 2 * i, End: 2*i + 1})
		}
		pair.ControlsReceived = pair.ExportsReceived
		statement := &certificate.Statement{Network: a.network.Charter.Network, Region: region, Number: number, Pairs: []certificate.Pair{pair}}
		return victim.Nodes[1].Notice(nodetest.Patience(t), statement.Seal(certificatetest.Sign(a.network, region, statement)))
	}
	var err error
	for number := uint64(1); !errors.Is(err, ingress.ErrTooManyStatements); number++ {
		if number == 100 {
			t.Fatal("a hundred large statements were taken in a row")
		}
		err = state(2, number)
	}
	if counted, err := judge(cargo.Delivery{}, err); err != nil || counted.OverQuota != 1 {
		t.Errorf("the link that brought it counts %+v, and fails with %v", counted, err)
	}
	if err := state(3, 1); errors.Is(err, ingress.ErrTooManyStatements) {
		t.Error("another region's statement is turned away")
	}
}
