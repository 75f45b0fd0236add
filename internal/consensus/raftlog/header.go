package raftlog

import (
	"bytes"
	"encoding/binary"
)

// repairHeader reports whether a segment's header is sound, once any one bad byte has been put right.
// The header's salt is what tells the segment's records from leftovers.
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

// A spare has a note in its second sector, which says that it is blank. The segment's first write
// erases the note. So while that is there, no write to the segment has returned, whatever has become of its header.
const (
	blankNoteBytes = 8 + 4
	blankNoteEnd   = sectorBytes + blankNoteBytes
)

// blankNote is made from the salt of the segment before, so that no entry's data can imitate it.
func blankNote(before *segment) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, ^before.salt), before.number)
}

// before returns the segment that opening has read just before this one, or nil if it found no record there.
func (l *Log) before(s *segment) *segment {
	if n := len(l.segments); n >= 2 && l.segments[n-2].number+1 == s.number && l.segments[n-2].written {
		return l.segments[n-2]
	}
	return nil
}

func (l *Log) isBlank(s *segment, contents []byte) bool {
	before := l.before(s)
	return before != nil && len(contents) >= blankNoteEnd && bytes.Equal(contents[sectorBytes:blankNoteEnd], blankNote(before))
}

// recoverSalt finds that of a segment whose header is ruined. It follows from the salt before, if one opening made
// both, and it begins the first record. A sound record that is later than all yet read proves it: leftovers are earlier.
func (l *Log) recoverSalt(s *segment, contents []byte, newest record) (salt uint64, proved bool) {
	before := l.before(s)
	if before == nil || len(contents) < segmentHeaderBytes+recordHeaderBytes {
		return 0, false
	}
	for _, salt := range []uint64{before.salt + saltStep, binary.BigEndian.Uint64(contents[segmentHeaderBytes:])} {
		marker := binary.BigEndian.AppendUint64(nil, salt)
		if at := bytes.Index(contents[segmentHeaderBytes:], marker); at >= 0 {
			r, _, sound := decodeRecord(contents, segmentHeaderBytes+at, &segment{salt: salt})
			if sound && r.sequence > newest.sequence {
				return salt, true
			}
		}
	}
	return 0, false
}

// restoreHeader reports whether a segment's contents begin with a sound header, once that has been put right if it can be.
func (l *Log) restoreHeader(s *segment, contents []byte, newest record) bool {
	if len(contents) >= segmentHeaderBytes && repairHeader(contents[:segmentHeaderBytes]) {
		return true
	}
	salt, proved := l.recoverSalt(s, contents, newest)
	if proved {
		copy(contents, segmentHeader(salt))
	}
	return proved
}
