package api

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2/queryparam"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// A sender is whoever posts orders, with the passes that it shows. No order needs one,
// so a bad one is ignored. Only the balance on a receipt depends on them.
//
// A lone order's pass is opened when it has a receipt, with those of the others in its beat.
// That takes no turn at a core: the order has had one for as much work, and a decided order must not
// be shed. A batch's are opened beforehand, in turns.
type sender struct {
	server *memberAPI
	// borne is the pass of the request itself, and listed has those with which a batch begins.
	borne  *shownPass
	listed map[charter.Key]*shownPass
}

const passPrefix = "Bearer "

// senderOf takes the pass from the header, or from the URL, which spares a page the CORS preflight.
func (s *memberAPI) senderOf(header, query string) sender {
	text, inHeader := strings.CutPrefix(header, passPrefix)
	if !inHeader {
		text = queryparam.Get(query, "pass")
	}
	from := sender{server: s}
	if text != "" {
		from.borne, _ = s.passes.read(text)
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
	if from.listed == nil {
		from.listed = map[charter.Key]*shownPass{}
	}
	from.listed[pass.Key] = pass
}

// openPasses opens them all, a few in each turn at a core.
func (from *sender) openPasses(ctx context.Context) error {
	unopened := append(slices.Collect(maps.Values(from.listed)), from.borne)
	unopened = slices.DeleteFunc(unopened, func(pass *shownPass) bool { return !pass.isUnopened() })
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
	pass := from.listed[key]
	if pass == nil && from.borne != nil && from.borne.Key == key {
		pass = from.borne
	}
	return pass != nil && from.server.checkTime(pass.Pass) == nil && from.server.passes.open(pass)
}
