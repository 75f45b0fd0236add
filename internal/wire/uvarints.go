package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// AppendUvarints appends some numbers as varints. It does not branch on their lengths, which in
// a flood cannot be predicted. Instead it writes whole words, and so may spoil what lies past the end.
func AppendUvarints(to []byte, numbers ...uint64) []byte {
	end := len(to)
	to = slices.Grow(to, binary.MaxVarintLen64*len(numbers))
	to = to[:cap(to)]
	for _, n := range numbers {
		if n > MaxWord {
			end += binary.PutUvarint(to[end:], n)
			continue
		}
		word, length := UvarintWord(n)
		binary.LittleEndian.PutUint64(to[end:], word)
		end += length
	}
	return to[:end]
}

// MaxWord is the largest number whose varint fits in eight bytes.
const MaxWord = 1<<56 - 1

// UvarintWord returns the varint of a number up to MaxWord as a little-endian word, and its length.
func UvarintWord(n uint64) (word uint64, length int) {
	// Halve the groups of bits three times, until each byte has seven.
	n = n&0xfffffff | n&^0xfffffff<<4
	n += n & 0x0fffc000_0fffc000 * 3
	n += n & 0x3f803f80_3f803f80
	last := uint(bits.Len64(n|1)-1) / 8
	return n | 0x80808080_80808080&(1<<(8*last%64)-1), int(last) + 1
}
