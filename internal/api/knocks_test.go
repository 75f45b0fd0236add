package api

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd/door"
)

// A knockedNode is node 3 of the first region, as far as its door asks.
type knockedNode struct {
	Node
	network   *chartertest.Network
	suspended []charter.Key
	follower  charter.Key
}

func (n *knockedNode) Charter() *charter.Charter { return n.network.Charter }
func (n *knockedNode) Region() charter.RegionID  { return 1 }
func (n *knockedNode) Keys() *charter.NodeKeys   { return n.network.Regions[1].Nodes[3] }
func (n *knockedNode) Suspended() []charter.Key  { return n.suspended }
func (n *knockedNode) FollowerKey() charter.Key  { return n.follower }

// helloOf returns the first record that the Go client sends for a call.
func helloOf(t *testing.T, network *chartertest.Network, secret *charter.Secret, call func(context.Context, *client.Client)) []byte {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	region, err := client.New(client.Config{Charter: network.Charter, Region: 1, Nodes: []string{listener.Addr().String()}})
	check(err)
	defer region.Close()
	go call(t.Context(), region.As(secret).Once())
	conn, err := listener.Accept()
	check(err)
	defer conn.Close()
	head := make([]byte, 5)
	_, err = io.ReadFull(conn, head)
	check(err)
	body := make([]byte, binary.BigEndian.Uint16(head[3:]))
	_, err = io.ReadFull(conn, body)
	check(err)
	return append(head, body...)
}

func askStatus(ctx context.Context, c *client.Client) { _, _ = c.Status(ctx) }
func followLog(ctx context.Context, c *client.Client) { _, _ = c.FollowLog(ctx, nil) }

func doorOf(node *knockedNode) func([]byte) door.Nodes {
	return (&Server{node: node}).hearingKnocks(func([]byte) door.Nodes { return 0 })
}

func TestTheDoorKnowsTheDialsOfTheStaffAndOfNobodyElse(t *testing.T) {
	network := chartertest.New("knocks", 2)
	here, chartered, granted := network.Regions[1], charter.NewSecret(), charter.NewSecret()
	network.Charter.Region(1).Follower = chartered.Key()
	tried := doorOf(&knockedNode{network: network, suspended: []charter.Key{here.Registrars[1].Key()}, follower: granted.Key()})
	for who, dial := range map[string]struct {
		secret *charter.Secret
		call   func(context.Context, *client.Client)
		want   door.Nodes
	}{
		"an operator":                  {here.Operator, askStatus, door.Staff},
		"a treasurer":                  {here.Treasurer, askStatus, door.Staff},
		"a registrar":                  {here.Registrars[0], askStatus, door.Staff},
		"a trustee":                    {network.Trustees[0], askStatus, door.Staff},
		"the charter's follower":       {chartered, askStatus, door.Staff},
		"an operator's follower":       {granted, followLog, door.Staff},
		"a suspended registrar":        {here.Registrars[1], askStatus, door.None},
		"another region's operator":    {network.Regions[2].Operator, askStatus, door.None},
		"a member":                     {charter.NewSecret(), askStatus, door.None},
		"one who claims to follow too": {charter.NewSecret(), followLog, door.None},
	} {
		if got := tried(helloOf(t, network, dial.secret, dial.call)); got != dial.want {
			t.Errorf("the dial of %s is %#x, not %#x", who, got, dial.want)
		}
	}
	for _, hello := range []string{"", "knock-", "knock-knock-", "knock-aaaaaaaaaaaaaaaaaaaaaaaa knock-a"} {
		if got := tried([]byte(hello)); got != 0 {
			t.Errorf("%q is %#x", hello, got)
		}
	}
}

func TestAKnockThatIsOverheardOpensTheDoorOnlySoOftenAndForItsKeyAlone(t *testing.T) {
	network := chartertest.New("knocks", 1)
	tried := doorOf(&knockedNode{network: network})
	overheard := helloOf(t, network, network.Regions[1].Operator, askStatus)
	for replays := 0; tried(overheard) == door.Staff; replays++ {
		if replays > 100*knocksAtOnce {
			t.Fatal("it is honoured without end")
		}
	}
	if tried(helloOf(t, network, network.Regions[1].Treasurer, askStatus)) != door.Staff {
		t.Error("another officer is kept out")
	}
}
