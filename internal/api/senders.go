package api

import (
	"bytes"
	"net/http"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// A sender is whoever posts orders, with the passes that it shows. No order needs one,
// so a bad one is ignored. Only the balance on a receipt depends on them.
//
// A lone order's pass is opened only if it has a receipt. That takes no turn at a core: the order
// has had one for as much work, and a decided order must not be shed. A batch's are opened beforehand, in turns.
type sender struct {
	server   *Server
	unopened map[charter.Key]string
	proven   map[charter.Key]bool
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
	var key charter.Key
	claimed, _, _ := strings.Cut(text, ".")
	if key.UnmarshalText([]byte(claimed)) != nil {
		return
	}
	if from.unopened == nil {
		from.unopened = map[charter.Key]string{}
		from.proven = map[charter.Key]bool{}
	}
	from.unopened[key] = text
}

// passesPerTurn take about two milliseconds, for which a payment may have to wait.
const passesPerTurn = 32

// openSome opens as many of the passes as one turn at a core allows.
func (from *sender) openSome() {
	opened := 0
	for key := range from.unopened {
		if opened == passesPerTurn {
			return
		}
		from.holds(key)
		opened++
	}
}

// holds reports whether the sender has shown a good pass of a key.
func (from *sender) holds(key charter.Key) bool {
	if text, ok := from.unopened[key]; ok {
		delete(from.unopened, key)
		from.proven[key] = from.server.isGood(text)
	}
	return from.proven[key]
}

func (s *Server) isGood(text string) bool {
	pass, known := s.passes.get(text)
	if !known {
		var err error
		if pass, err = s.verifyPass(text); err != nil {
			return false
		}
	}
	return s.checkTime(pass) == nil
}
