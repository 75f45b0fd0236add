package door

import (
	"bytes"
	"strconv"
)

// Tried reads what a dial has tried from the name that its TLS hello asks for. own is this
// node's name, and nodeOf returns the node with an id, or none.
//
//   - tried-2-5.own has tried nodes 2 and 5. Node 0 is the Front.
//   - first.own has tried None.
//   - own alone is a hedge that does not say: see Unknown.
//   - Any other name is a first dial's, most likely the region's hostname.
//
// It does not parse the hello. Whoever hides a name gains only what any first dial has.
func Tried(hello, own []byte, nodeOf func(id uint64) Nodes) (tried Nodes) {
	before, _, found := bytes.Cut(hello, own)
	if !found || len(before) < 2 {
		return 0
	}
	if before[len(before)-2] == 0 { // A name follows its length, in two bytes.
		return Unknown
	}
	label, isLabel := bytes.CutSuffix(before, []byte("."))
	if isLabel && bytes.HasSuffix(label, []byte("first")) {
		return None
	}
	word := bytes.TrimRight(label, "-0123456789")
	if !isLabel || !bytes.HasSuffix(word, []byte("tried")) {
		return 0
	}
	for digits := range bytes.SplitSeq(label[len(word):], []byte("-")) {
		switch id, err := strconv.ParseUint(string(digits), 10, 32); {
		case err != nil:
		case id == 0:
			tried |= Front
		default:
			tried |= nodeOf(id)
		}
	}
	return tried
}
