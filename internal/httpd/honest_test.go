package httpd

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

// A trickle writes so many bytes at a time.
type trickle struct {
	net.Conn
	step int
}

func (c trickle) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, c.step) {
		if _, err := c.Conn.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// dialInSteps offers a post-quantum key, in a hello somewhat longer than a browser's.
func (p pair) dialInSteps(step int) phone {
	socket := p.dialLightly("").NetConn()
	conn := tls.Client(trickle{socket, step}, &tls.Config{
		InsecureSkipVerify: true, DynamicRecordSizingDisabled: true,
		CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519},
		NextProtos:       append(slices.Repeat([]string{strings.Repeat("x", 250)}, 3), "http/1.1"),
	})
	return phone{conn, bufio.NewReader(conn)}
}

var steps = []int{7, 536, 1400, 1 << 20}

func TestBusyConnectionsEvictNoTillHoweverItsHandshakeCame(t *testing.T) {
	p := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		detach(w, r, func(ctx context.Context, send func([]byte, time.Duration) error) {
			send([]byte("open"), Stall)
			<-ctx.Done()
		})
	})
	for _, step := range steps {
		till := p.dialInSteps(step)
		till.send(post("", "Authorization: "+strings.Repeat("x", 1000)))
		if _, err := http.ReadResponse(till.in, nil); err != nil {
			t.Fatalf("in steps of %d: %v", step, err)
		}
		if held := p.busy.Held(); held != 0 {
			t.Fatalf("in steps of %d, it counts for %d bytes", step, held)
		}
	}
}

func TestALargeUploadArrivesWholeHoweverItIsCut(t *testing.T) {
	const size = 200 << 10
	p := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, n)
	})
	for _, step := range steps {
		c := p.dialInSteps(step)
		c.send(post(strings.Repeat("x", size)))
		if heard := c.hear(); heard != fmt.Sprint("200 ", size) {
			t.Errorf("in steps of %d, it heard %s", step, heard)
		}
	}
}
