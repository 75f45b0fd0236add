package api

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// A sender is whoever posts orders, with the passes that it shows. No order needs one,
// so a bad one is ignored. Only the balance on a receipt depends on them.
//
// A lone order's pass is opened when it has a receipt, or with that of another which has: see passChecker.
// That takes no turn at a core: the order has had one for as much work, and a decided order must not
// be shed. A batch's are opened beforehand, in turns.
type sender struct {
	server *Server
	shown  map[charter.Key]*shownPass
}

const passPrefix = "Bearer "

// senderOf takes the pass from the header, or from the URL, which spares a page the CORS preflight.
func (s *Server) senderOf(r *http.Request) *sender {
	from := &sender{server: s}
	if text, ok := strings.CutPrefix(r.Header.Get("Authorization"), passPrefix); ok {
		from.show(text)
	} else if r.URL.RawQuery != "" {
		from.show(queryOf(r, "pass"))
	}
	return from
}

// takePasses reads the lines with which a batch may begin, and returns its orders.
func (from *sender) takePasses(batch []byte) []byte {
	for range client.MaxBatch {
		if !bytes.HasPrefix(batch, []byte(passPrefix)) {
			break
		}
		line, rest, whole := bytes.Cut(batch[len(passPrefix):], []byte("\n"))
		if !whole || len(line) > maxPassBytes {
			break
		}
		from.show(string(line))
		batch = rest
	}
	return batch
}

func (from *sender) show(text string) {
	pass, err := from.server.passes.read(text)
	if err != nil {
		return
	}
	if from.shown == nil {
		from.shown = map[charter.Key]*shownPass{}
	}
	from.shown[pass.Key] = pass
}

// offerPasses lets other requests open the sender's passes along with their own, until withdrawPasses.
func (from *sender) offerPasses() {
	for _, pass := range from.shown {
		from.server.passes.offer(pass)
	}
}

func (from *sender) withdrawPasses() {
	for _, pass := range from.shown {
		from.server.passes.withdraw(pass)
	}
}

// openPasses opens them all, a few in each turn at a core.
func (from *sender) openPasses(ctx context.Context) error {
	unopened := slices.DeleteFunc(slices.Collect(maps.Values(from.shown)), func(pass *shownPass) bool { return pass.opened })
	for some := range slices.Chunk(unopened, passesAtOnce) {
		err := from.server.work(ctx, func() error {
			from.server.passes.openAll(some)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// holds reports whether the sender has shown a good pass of a key.
func (from *sender) holds(key charter.Key) bool {
	pass := from.shown[key]
	return pass != nil && from.server.checkTime(pass.Pass) == nil && from.server.passes.open(pass)
}
