package certificate

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A column of numbers is packed in blocks. Each block is one byte giving the
// width in bits of its largest number, then its numbers at that width, least
// significant bit first, padded with zeros to a whole byte. Blocks are short so
// that one large amount widens only its neighbours.
const blockLen = 64

func appendColumn(b []byte, column []uint64) []byte {
	for block := range slices.Chunk(column, blockLen) {
		width := bits.Len64(slices.Max(block))
		var words [blockLen + 1]uint64
		for i, number := range block {
			word, shift := i*width/64, i*width%64
			words[word] |= number << shift
			words[word+1] |= number >> (64 - shift)
		}
		b = append(b, byte(width))
		end := len(b) + (len(block)*width+7)/8
		for i := 0; len(b) < end; i++ {
			b = binary.LittleEndian.AppendUint64(b, words[i])
		}
		b = b[:end]
	}
	return b
}

// readColumn fills column from the front of b and returns the rest. It refuses
// numbers wider than maxWidth, and any packing but appendColumn's.
func readColumn(b []byte, column []uint64, maxWidth int) (rest []byte, ok bool) {
	for block := range slices.Chunk(column, blockLen) {
		if len(b) == 0 || int(b[0]) > maxWidth {
			return nil, false
		}
		width := int(b[0])
		end := 1 + (len(block)*width+7)/8
		if len(b) < end || !unpack(block, b[1:end], uint(width)) {
			return nil, false
		}
		b = b[end:]
	}
	return b, true
}

func unpack(block []uint64, packed []byte, width uint) (canonical bool) {
	var padded [8 * (blockLen + 2)]byte
	copy(padded[:], packed)
	var at uint
	var all uint64
	mask := uint64(1)<<width - 1
	for i := range block {
		first := at / 8 % (8 * blockLen) // The remainder changes nothing, and spares a check of bounds.
		number := binary.LittleEndian.Uint64(padded[first:first+8]) >> (at % 8)
		if width > 64-7 { // It may reach into a ninth byte.
			number |= uint64(padded[first+8]) << (64 - at%8)
		}
		block[i] = number & mask
		all |= number & mask
		at += width
	}
	return bits.Len64(all) == int(width) && padded[at/8]>>(at%8) == 0
}
