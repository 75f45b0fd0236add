package scenario

import (
	"crypto/tls"
	"maps"
	"net"
	"regexp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// hostile has strangers and one member send nonsense to every port and route, while the rest trade.
func hostile(t *trial) {
	r := t.Regions()[0]
	vandal := t.crowd.Visit(r).Open(1, 1e6)[0]
	var api struct{ Paths map[string]map[string]any }
	if !r.Leader().Ask(crowd.Patience, rig.Request{Path: "/openapi.json"}).Into(&api) || len(api.Paths) == 0 {
		rig.Fail("no node lists its routes")
	}
	routes := slices.Sorted(maps.Keys(api.Paths))
	t.trade(150)
	until := t.Record.Now() + 40*time.Second
	repeat := func(attack func(*trial, *rig.Machine)) func(*trial) {
		return func(t *trial) {
			for t.Record.Now() < until {
				attack(t, crowd.Pick(t.Rand, r.Machines()))
				t.wait(0, 0.01)
			}
		}
	}
	onRoutes := repeat(func(t *trial, m *rig.Machine) {
		route := crowd.Pick(t.Rand, routes)
		t.misuseRoute(m, vandal, route, api.Paths[route]["post"] != nil)
	})
	onPorts := repeat((*trial).misusePort)
	t.harm(r, record.Fault{What: "strangers and a member send nonsense", Tries: []int{promise.Hostile}}, func() {
		t.together(onRoutes, onRoutes, onRoutes, onRoutes, onPorts, onPorts, onPorts, onPorts)
		for _, m := range r.Machines() {
			t.Record.Expect(promise.Hostile, m.Running(), "%s has stopped: %s", m.Name, m.LastWords())
		}
	})
	t.finish()
}

var (
	routeParameter = regexp.MustCompile(`\{\w+\}`)
	oddWords       = []string{"0", "-1", "18446744073709551615", "18446744073709551616", "1e309", "%00", "%ff", "..%2f..", "skerry-0", "null"}
	oddJSON        = []string{`{}`, `null`, `[]`, `{"amount":-1}`, `{"amount":1e400}`, `{"from":null,"to":{}}`, `{"`}
)

// misuseRoute sends one request. The only order in it is damaged, so any line that it posts has no cause.
func (t *trial) misuseRoute(m *rig.Machine, vandal crowd.Member, route string, post bool) {
	path := routeParameter.ReplaceAllStringFunc(route, func(name string) string {
		if name == "{address}" && t.IntN(4) > 0 {
			return t.Charter().FormatAddress(vandal.Address)
		}
		return crowd.Pick(t.Rand, oddWords)
	})
	path += "?" + crowd.Pick(t.Rand, []string{"after", "before", "limit", "history", "from", "to", "home"}) + "=" + crowd.Pick(t.Rand, oddWords)
	request := rig.Request{Path: path, HTTP1: t.IntN(2) == 0}
	if t.IntN(3) > 0 {
		request.As = vandal.Secret
	}
	if post {
		switch t.IntN(4) {
		case 0:
			request.Body = t.noise(1 << t.IntN(21))
		case 1:
			request.Body = []byte(crowd.Pick(t.Rand, oddJSON))
			request.JSON = true
		default:
			request.Body = t.damagedOrder(vandal)
		}
	}
	m.Ask(200*time.Millisecond, request)
}

func (t *trial) damagedOrder(payer crowd.Member) []byte {
	signed, err := order.Order{
		Network: t.Charter().Network, Region: payer.Address.Region, Account: payer.Address.Account, ID: order.NewID(),
		Body: order.Pay{To: t.crowd.Towns[payer.Address.Region].Treasury.Address, Amount: 1, Memo: "damaged"},
	}.Sign(payer.Secret)
	rig.Must(err)
	damaged := slices.Clone(signed.Bytes())
	at := t.IntN(len(damaged))
	if t.IntN(4) == 0 {
		return damaged[:at]
	}
	damaged[at] ^= byte(1 + t.IntN(255))
	return damaged
}

// misusePort sends noise to any of a node's ports: bare, or inside TLS after the opening of a request.
func (t *trial) misusePort(m *rig.Machine) {
	conn, err := net.DialTimeout("tcp", crowd.Pick(t.Rand, m.Ports()), time.Second)
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(100 * time.Millisecond))
	var opening string
	switch t.IntN(3) {
	case 0:
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
		opening = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	case 1:
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
		opening = "POST /v1/batches HTTP/1.1\r\nHost: x\r\n" +
			crowd.Pick(t.Rand, []string{"", "Content-Length: 4000000000\r\n\r\n", "Content-Length: 60000\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n"})
	}
	// Whatever the node says, or if it hangs up, is all one.
	_, _ = conn.Write(append([]byte(opening), t.noise(1<<t.IntN(16))...))
	_, _ = conn.Read(make([]byte, 1))
}

func (t *trial) noise(size int) []byte {
	noise := make([]byte, size)
	for i := range noise {
		noise[i] = byte(t.Uint32())
	}
	return noise
}
