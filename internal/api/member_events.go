package api

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A piece is the server-sent events that a feed sends in one write, so that all of them
// count as unsent until the client has taken them.
type piece struct {
	text  []byte
	lines int
}

// largestPooledPiece bounds what a feed that is stuck over a heartbeat can hold.
const largestPooledPiece = 16 << 10

var pieces = sync.Pool{New: func() any { return new(piece) }}

func newPiece() *piece { return pieces.Get().(*piece) }

func (p *piece) recycle() {
	if cap(p.text) <= largestPooledPiece {
		*p = piece{text: p.text[:0]}
		pieces.Put(p)
	}
}

// finish adds a comment, which shows the feed to be alive, and returns the whole.
func (p *piece) finish() []byte {
	p.add(":\n\n")
	return p.text
}

func (p *piece) addEvent(name string, content any) {
	data, _ := json.Marshal(content) // The client's types always encode.
	p.add("event: ", name, "\ndata: ")
	p.text = append(p.text, data...)
	p.add("\n\n")
}

// addLine adds the event for a posting. Its data is just what json.Marshal makes of a
// client.Line, with no allocation: a flood brings a region's tills millions.
func (p *piece) addLine(network *charter.Charter, names *ledger.Names, here charter.RegionID, history string, line *ledger.Posting, g gloss) {
	p.lines++
	p.addUint("id: ", line.Seq)
	if history != "" {
		p.add("@", history)
	}
	p.addUint("\ndata: {\"seq\":", line.Seq)
	if history != "" {
		p.add(`,"history":"`, history, `"`)
	}
	p.addInt(`,"time":`, int64(line.Time))
	p.add(`,"kind":"`, line.Kind.String(), `"`)
	p.addInt(`,"amount":`, int64(line.Amount))
	p.addInt(`,"balance":`, int64(line.Balance))
	if line.Counterparty.Region != 0 {
		p.add(`,"counterparty":"`)
		p.text = network.AppendAddress(p.text, line.Counterparty)
		p.add(`"`)
	}
	if name := payerName(names, here, line); name != "" {
		p.add(`,"name":`)
		p.addQuoted(name)
	}
	if line.Order != (order.ID{}) {
		p.add(`,"order":"`)
		p.text = hex.AppendEncode(p.text, line.Order[:])
		p.add(`"`)
	}
	if export, crossed := exportOf(line, here); crossed {
		p.addUint(`,"export":"`, uint64(export.Source))
		p.addUint("-", uint64(export.Destination))
		p.addUint("-", export.Index)
		p.add(`"`)
	}
	if g.refunds != 0 {
		p.addUint(`,"refunds":`, g.refunds)
	}
	if line.Memo != "" {
		p.add(`,"memo":`)
		p.addQuoted(line.Memo)
	}
	p.addMeaning(g.Meaning)
	p.add("}\n\n")
}

// addMeaning leaves all but a plain payment's to encoding/json.
func (p *piece) addMeaning(m client.Meaning) {
	if m != (client.Meaning{Purpose: m.Purpose, Sale: m.Sale}) {
		object, _ := json.Marshal(m)
		p.add(",", string(object[1:len(object)-1]))
		return
	}
	if m.Purpose != "" {
		p.add(`,"purpose":"`, m.Purpose, `"`)
	}
	if m.Sale != "" {
		p.add(`,"sale":"`, m.Sale, `"`)
	}
}

func (p *piece) add(texts ...string) {
	for _, text := range texts {
		p.text = append(p.text, text...)
	}
}

func (p *piece) addUint(before string, n uint64) {
	p.text = strconv.AppendUint(append(p.text, before...), n, 10)
}

func (p *piece) addInt(before string, n int64) {
	p.text = strconv.AppendInt(append(p.text, before...), n, 10)
}

// addQuoted leaves all escaping to encoding/json.
func (p *piece) addQuoted(text string) {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(text)
			p.text = append(p.text, quoted...)
			return
		}
	}
	p.add(`"`, text, `"`)
}
