package node

import (
	"fmt"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/internal/wire"
)

// wellInformed returns the directory of a node that has heard of more amendments than one piece of news can hold.
func wellInformed(t testing.TB) *Directory {
	known := replicatest.Network.Charter
	var amendments [][]byte
	for i := range 5 {
		reason := fmt.Sprint(i, strings.Repeat(".", charter.MaxAmendmentBytes/2))
		amendment := replicatest.Network.Sign(known.Next(charter.Amendment{Reason: reason}).Draft())
		amended, err := known.Amend(amendment)
		if err != nil {
			t.Fatal(err)
		}
		known = amended
		amendments = append(amendments, amendment)
	}
	return NewDirectory(replicatest.Lone(t), known, amendments, nil)
}

func TestNewsComesInBoundedPiecesWhicheverEndAsks(t *testing.T) {
	informed := wellInformed(t)
	for _, staleAsks := range []bool{true, false} {
		stale := NewDirectory(replicatest.Lone(t), replicatest.Network.Charter, nil, nil)
		asker, answerer := informed, stale
		if staleAsks {
			asker, answerer = stale, informed
		}
		for range 2 {
			err := asker.SwapNews(func(news []byte) ([]byte, error) {
				answer, err := answerer.AnswerNews(news)
				if size := max(len(news), len(answer)); size > maxNewsBytes {
					t.Errorf("news of %d bytes", size)
				}
				return answer, err
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if got := stale.Newest(); got.Hash() != informed.Newest().Hash() {
			t.Errorf("when the stale node asks: %t, it learns %d amendments", staleAsks, got.Number)
		}
	}
}

func FuzzAStrangersNewsChangesNoCharter(f *testing.F) {
	directory := wellInformed(f)
	before := directory.Newest()
	unsigned := before.Next(charter.Amendment{}).Draft()
	f.Add([]byte{0})
	f.Add(wire.AppendBytes([]byte{6}, unsigned))
	f.Fuzz(func(t *testing.T, news []byte) {
		answer, _ := directory.AnswerNews(news)
		if directory.Newest() != before || len(answer) > maxNewsBytes {
			t.Errorf("it holds %d amendments, and answers with %d bytes", directory.Newest().Number, len(answer))
		}
	})
}
