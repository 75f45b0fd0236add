package certificate

import (
	"encoding/binary"
	"math/bits"

	"kestrelsound.coop/islandline/internal/wire"
)

// hashLeaves returns how long they are together. This is the inner loop of a backlog.
func (t *exportTable) hashLeaves(into *pyramid, first uint64, saltAt func(uint64) *Salt) (leafBytes int) {
	var leaf []byte
	next := 0
	for row, details := range t.memos {
		switch salt := saltAt(first + uint64(row)); {
		case t.isDetailed(row, next):
			leaf, next = t.detailed[next].AppendLeaf(appendLeafHead(leaf[:0], salt)), next+1
		case details.end-details.first > shortDetails || t.columns[amountColumn][row] > wire.MaxWord:
			var payment Export
			t.fill(&payment, row)
			leaf = payment.AppendLeaf(appendLeafHead(leaf[:0], salt))
		default:
			leafBytes += t.hashPayment(into, salt, row)
			continue
		}
		into.add(leaf)
		leafBytes += len(leaf) - leafHeadBytes
	}
	return leafBytes
}

// shortDetails leave any payment's leaf within a draft.
const shortDetails = 64

// hashPayment writes a row's leaf where it is hashed, as [Export.AppendLeaf] would, and returns its length.
// It writes whole words and blocks, since a branch on any of their lengths would mostly be mispredicted.
func (t *exportTable) hashPayment(into *pyramid, salt *Salt, row int) (leafBytes int) {
	c, details := &t.columns, t.memos[row]
	payer, payerBytes := wire.UvarintWord(c[payerColumn][row])
	payee, payeeBytes := wire.UvarintWord(c[payeeColumn][row])
	amount, amountBytes := wire.UvarintWord(c[amountColumn][row])
	made, madeBytes := wire.UvarintWord(c[madeColumn][row])
	id := uint32(c[idHashColumn][row])

	payeeAt := leafHeadBytes + payerBytes
	amountAt := payeeAt + payeeBytes
	madeAt := amountAt + amountBytes
	idAt := madeAt + madeBytes
	detailsAt := idAt + idHashBytes*int(min(id, 1))
	length := detailsAt + int(details.end-details.first)

	draft := into.due.Draft(length)
	draft[0] = leafPrefix
	*(*Salt)(draft[1:]) = *salt
	binary.LittleEndian.PutUint64(draft[leafHeadBytes:], payer)
	binary.LittleEndian.PutUint64(draft[payeeAt&63:], payee) // The masks change nothing, and spare checks of bounds.
	binary.LittleEndian.PutUint64(draft[amountAt&63:], amount)
	binary.LittleEndian.PutUint64(draft[madeAt&63:], made)
	binary.LittleEndian.PutUint64(draft[idAt&63:], idHashFollows|uint64(bits.ReverseBytes32(id))<<8)
	copy(draft[detailsAt&63:][:shortDetails], t.text[details.first:])
	into.due.AddDraft(into.nextLeaf(), length)
	return length - leafHeadBytes
}
