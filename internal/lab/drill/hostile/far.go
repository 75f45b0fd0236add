package hostile

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	// linkBitsPerSecond is a good satellite window.
	linkBitsPerSecond = 2_000_000
	// A weaker gang gets a smaller budget, so that it still runs out. The least is
	// enough to prepare any attack.
	usualBudgetMiB = 512
	leastBudgetMiB = 16
)

// A farRegion runs no nodes. The gang answers the links to it.
type farRegion struct {
	*localnet.Region
	name      string
	listeners [charter.RegionSize]net.Listener
}

// Extend adds two absent regions to the end of a plan, and sets its nodes' limits.
func (g *Gang) Extend(plan *localnet.Plan) (err error) {
	g.captured = &farRegion{name: "captured"}
	g.neighbour = &farRegion{name: "neighbour"}
	far := map[string]*farRegion{}
	for _, f := range []*farRegion{g.captured, g.neighbour} {
		far[f.name] = f
		plan.Regions = append(plan.Regions, localnet.RegionPlan{Name: f.name, Absent: true})
		for i := range f.listeners {
			f.listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
		}
	}
	plan.Tune = func(region string, node int, config *home.Config) {
		config.LinkBitsPerSecond = linkBitsPerSecond
		if g.force < 1 {
			config.BudgetMiB = uint64(max(g.scaled(usualBudgetMiB), leastBudgetMiB))
		}
		if f := far[region]; f != nil {
			config.Public.Link = f.listeners[node-1].Addr().String()
		}
	}
	return nil
}

func (f *farRegion) close() (err error) {
	if f == nil {
		return nil
	}
	for _, listener := range f.listeners {
		if listener != nil {
			err = errors.Join(err, listener.Close())
		}
	}
	return err
}

// The kinds of message on a link, as internal/courier/doc.go gives them.
const (
	helloMessage byte = iota + 1
	answerMessage
	frameMessage
	receiptMessage
)

// A responder replies to one message on a link.
type responder func(kind byte, body []byte) (replyKind byte, reply []byte)

// serve has each of a far region's nodes take calls while the attack lasts.
func (r *raid) serve(f *farRegion, respond responder) {
	for i, listener := range f.listeners {
		key := f.Nodes[i].Keys.TLS[0]
		config := charter.MutualTLS(func() *charter.Secret { return key }, func(charter.Key) error { return nil })
		config.NextProtos = []string{"islandline-link/3"}
		r.workers = append(r.workers, func(_, going context.Context) {
			var calls sync.WaitGroup
			defer calls.Wait()
			context.AfterFunc(going, func() { _ = listener.(*net.TCPListener).SetDeadline(longAgo) })
			for {
				socket, err := listener.Accept()
				if err != nil {
					return
				}
				calls.Go(func() {
					defer socket.Close()
					defer context.AfterFunc(going, func() { socket.Close() })()
					converse(tls.Server(socket, config), respond)
				})
			}
		})
	}
}

var longAgo = time.Unix(1, 0)

// converse returns when the call ends, however it does.
func converse(conn net.Conn, respond responder) {
	head := make([]byte, 5)
	for {
		if _, err := io.ReadFull(conn, head); err != nil {
			return
		}
		body := make([]byte, min(binary.BigEndian.Uint32(head[1:]), cargo.MaxFrameBytes))
		if _, err := io.ReadFull(conn, body); err != nil {
			return
		}
		kind, reply := respond(head[0], body)
		message := binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(reply)))
		if _, err := conn.Write(append(message, reply...)); err != nil {
			return
		}
	}
}

// welcome answers a hello: it wants none of the notices offered, holds nothing for others, reaches
// no other region, and has begun no frame. Have is its list of what it has received, already encoded.
func welcome(hello, have []byte) []byte {
	offers, _ := binary.Uvarint(hello)
	answer := binary.AppendUvarint([]byte{0, 0, 0, 0}, offers)
	answer = append(answer, make([]byte, min(offers, 4096))...)
	answer = append(answer, have...)
	return append(answer, 0, 0, 0, 0, 0, 0, 0)
}

func receipt(delivery cargo.Delivery) (body []byte) {
	for _, count := range delivery.Counts() {
		body = binary.AppendUvarint(body, *count)
	}
	return body
}
