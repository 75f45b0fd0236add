package courier

import (
	"bytes"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// shortCalls plays calls that are each cut after 100 bytes, with no receipts. Sources 1 and 2 always
// have parcels, of the given sizes. It returns the sources of those that arrived, with a dot after each call.
func shortCalls(calls int, sizes [2]int, keepsBeginnings bool) (arrivals string) {
	var link peer
	var reply answer
	var arrived [2]uint64
	for range calls {
		s := &session{peer: &link, welcomed: true}
		s.rota = link.rota.clone()
		s.resumeFrom(reply.begun)
		s.resumeRota(reply)
		reply.begun = beginning{}
		room, next := 100, arrived
		for range 8 {
			source := s.rota.sources.inOrder([]charter.RegionID{1, 2})[0]
			index := next[source-1]
			next[source-1]++
			parcel := sealed{
				cargo.Span{Stream: certificate.Stream{Source: source}, Records: certificate.Interval{First: index, End: index + 1}},
				bytes.Repeat([]byte{byte(source), byte(index)}, sizes[source-1]/2),
			}
			link.unreceipted = append(link.unreceipted, parcel)
			s.openTurns = append(s.openTurns, turn{parcel.Span, s.rota.clone()})
			s.rota.sources.charge(source, len(parcel.frame))
			if room > 0 && s.begun.begins(parcel.frame) {
				room += int(s.begun.length)
			}
			if room >= len(parcel.frame) {
				reply.have = append(reply.have, parcel.Span)
				arrived[source-1]++
				arrivals += string('0' + rune(source))
			} else if room > 0 && keepsBeginnings {
				reply.begun = beginningOf(parcel.frame[:room])
			}
			room -= len(parcel.frame)
		}
		s.keepRota()
		arrivals += "."
	}
	return arrivals
}

func TestAParcelThatNeverArrivesDoesNotKeepItsTurn(t *testing.T) {
	for _, c := range []struct {
		name            string
		sizes           [2]int
		keepsBeginnings bool
		want            string
	}{
		{"a long parcel whose beginning is lost gives way", [2]int{250, 90}, false, "..2.2.2.."},
		{"a long parcel whose beginning is kept goes on", [2]int{350, 90}, true, "...1.2.2."},
		{"a parcel that fits a call is first in the next", [2]int{70, 70}, false, "1.2.1.2.1.2."},
	} {
		if got := shortCalls(6, c.sizes, c.keepsBeginnings); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}
