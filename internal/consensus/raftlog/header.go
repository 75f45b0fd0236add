package raftlog

import "encoding/binary"

// repairHeader reports whether a segment's header is sound, once any one bad byte has been put right.
// Without the header nothing tells the segment's records from leftovers, nor shows that it has none.
//
// Each way in which one byte can be wrong upsets the checksum differently, so this is no guess.
// Worse damage passes for one of them about once in a million times, and only if it spares the magic.
func repairHeader(header []byte) bool {
	if isSoundHeader(header) {
		return true
	}
	for at, found := range header {
		for value := range 256 {
			header[at] = byte(value)
			if isSoundHeader(header) {
				return true
			}
		}
		header[at] = found
	}
	return false
}

func isSoundHeader(header []byte) bool {
	body, sum := header[:segmentHeaderBytes-4], header[segmentHeaderBytes-4:]
	return string(body[:len(magic)]) == magic && binary.BigEndian.Uint32(sum) == checksum(body)
}
