package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A till is one HTTP/1.1 connection to one node, which sends one payment at a
// time. It costs the drill a fraction of what the Go client does, so the nodes
// run out of processor first. A payment that a till gets no definite answer to
// passes to the Go client.
type till struct {
	*Run
	node    string
	trust   *tls.Config
	conn    *tls.Conn
	reader  *bufio.Reader
	scratch bytes.Buffer
}

// openTills connects the run's tills, so that no handshake is timed.
func (r *Run) openTills() {
	nodes, trust := r.crowd.regions[r.spec.Region].client.Load().Nodes(), r.crowd.trust(r.spec.Region)
	r.queue = make(chan *move, int(r.spec.Rate*r.patience().Seconds())+1)
	r.tills = make([]till, r.spec.Tills)
	inParallel(64, len(r.tills), func(i int) {
		r.tills[i] = till{Run: r, node: nodes[i%len(nodes)], trust: trust}
		_ = r.tills[i].connect() // It is tried again for each payment.
	})
}

func (t *till) connect() (err error) {
	if t.conn == nil {
		if t.conn, err = tls.DialWithDialer(&net.Dialer{Timeout: briefPatience}, "tcp", t.node, t.trust); err == nil {
			t.reader = bufio.NewReaderSize(t.conn, 1024)
		}
	}
	return err
}

func (t *till) disconnect() {
	if t.conn != nil {
		t.conn.NetConn().Close()
		t.conn = nil
	}
}

// serve takes payments from the queue until it is closed.
func (t *till) serve(ctx context.Context) {
	defer t.disconnect()
	for m := range t.queue {
		o := t.orderOf(m)
		if o.Sent = record.Now(); o.Sent.Sub(o.Due) > t.patience() || ctx.Err() != nil {
			t.drop(m)
			continue
		}
		o.Passless = true
		o.Reply = t.crowd.replyOf(t.pay(m))
		o.Done = record.Now()
		definite := o.Answer != record.Busy && o.Answer != record.Unknown
		o.Timed = o.Timed && definite
		t.crowd.recorder.AddOrder(o)
		if !definite {
			t.launch(ctx, m)
		}
	}
}

func (t *till) pay(m *move) (receipt client.Receipt, err error) {
	if t.connect() != nil {
		time.Sleep(100 * time.Millisecond) // Or a dead node's tills would take the whole queue.
		return receipt, client.ErrBusy
	}
	status, body, err := t.exchange(t.crowd.paymentJSON(m.content, m.signature))
	if err != nil {
		t.disconnect()
		return receipt, err
	}
	if status/100 == 2 {
		err = json.Unmarshal(body, &receipt)
		return receipt, err
	}
	problem := new(client.Problem)
	if err := json.Unmarshal(body, problem); err != nil {
		return receipt, err
	}
	if problem.Receipt != nil {
		receipt = *problem.Receipt
	}
	return receipt, problem
}

func (t *till) exchange(payment []byte) (status int, body []byte, err error) {
	t.scratch.Reset()
	fmt.Fprintf(&t.scratch, "POST /v1/payments HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		t.node, len(payment), payment)
	if err := t.conn.SetDeadline(time.Now().Add(2 * briefPatience)); err != nil {
		return 0, nil, err
	}
	if _, err := t.conn.Write(t.scratch.Bytes()); err != nil {
		return 0, nil, err
	}
	response, err := http.ReadResponse(t.reader, nil)
	if err != nil {
		return 0, nil, err
	}
	t.scratch.Reset()
	if _, err = t.scratch.ReadFrom(response.Body); response.Close {
		t.disconnect()
	}
	return response.StatusCode, t.scratch.Bytes(), err
}

func (c *Crowd) paymentJSON(p record.Content, signature charter.Signature) []byte {
	text, err := json.Marshal(client.Payment{
		Network: c.charter.Network, From: c.charter.FormatAddress(p.Payer), To: c.charter.FormatAddress(p.Payee),
		Amount: p.Amount, ID: p.ID, Memo: p.Memo.Text(), Key: c.secret(p.Payer).Key(), Signature: signature,
	})
	if err != nil {
		panic(err) // Every type of the client's can be marshalled.
	}
	return text
}
