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
		if n >= 1<<56 {
			end += binary.PutUvarint(to[end:], n)
			continue
		}
		// Halve the groups of bits three times, until each byte has seven.
		n = n&0xfffffff | n&^0xfffffff<<4
		n += n & 0x0fffc000_0fffc000 * 3
		n += n & 0x3f803f80_3f803f80
		last := uint(bits.Len64(n|1)-1) / 8
		binary.LittleEndian.PutUint64(to[end:], n|0x80808080_80808080&(1<<(8*last%64)-1))
		end += int(last) + 1
	}
	return to[:end]
}

// uvarint is [binary.Uvarint]. It does not branch on the length of one that ends within a word.
func uvarint(from []byte) (value uint64, width int) {
	if len(from) < 8 {
		return binary.Uvarint(from)
	}
	n := binary.LittleEndian.Uint64(from)
	ends := ^n & 0x80808080_80808080
	if ends == 0 {
		return binary.Uvarint(from)
	}
	// Keep the bytes up to the first end, and join the groups of bits three times.
	n &= (ends - 1) &^ ends & 0x7f7f7f7f_7f7f7f7f
	n = n&0x007f007f_007f007f | n&0x7f007f00_7f007f00>>1
	n = n&0x00003fff_00003fff | n&0x3fff0000_3fff0000>>2
	n = n&0x0fffffff | n>>32<<28
	return n, bits.TrailingZeros64(ends)/8 + 1
}
