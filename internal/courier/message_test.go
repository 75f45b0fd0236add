package courier

import (
	"bytes"
	"encoding/hex"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

var (
	sampleHello  = hello{[]offer{{ledger.Statement, 1, 0, 300, 0x0a0b0c0d}}, []charter.RegionID{2}}
	sampleAnswer = answer{
		welcome, 4, 7, 9, []interest{sendIt},
		[]cargo.Span{{Stream: certificate.Stream{Source: 1, Destination: 2}, Records: certificate.Interval{End: 4096}}},
		[]spool.HeldSpan{{Span: cargo.Span{Stream: certificate.Stream{Source: 1, Destination: 3}, Records: certificate.Interval{End: 5}}, Sealer: spool.Sealer{Epoch: 2, Node: 4}}},
		[]reach{{3, time.Minute}}, beginning{9000, 0x01020304}, nil, nil,
	}
	sampleReceipt = cargo.Delivery{Parcels: 1, Credited: 200, Refused: 2}
)

func TestMessagesAreEncodedAsTheProtocolDocumentShows(t *testing.T) {
	for want, body := range map[string][]byte{
		"0102000100ac020a0b0c0d010002": sampleHello.encode(),
		"00040709010101000100020000802001000100030000050204010003e0d403a84601020304": sampleAnswer.encode(),
		"000100c8010200000000000000000000000000":                                     encodeReceipt(sampleReceipt),
	} {
		if got := hex.EncodeToString(body); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func FuzzMessages(f *testing.F) {
	for kind, body := range map[byte][]byte{
		kindHello: sampleHello.encode(), kindAnswer: sampleAnswer.encode(), kindReceipt: encodeReceipt(sampleReceipt),
	} {
		var message bytes.Buffer
		writeMessage(&message, kind, body)
		f.Add(message.Bytes())
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		_, body, err := readMessage(bytes.NewReader(message), limits{kindHello: 1 << 16, kindAnswer: 1 << 16, kindReceipt: 1 << 16})
		if err != nil {
			body = message
		}
		if h, err := parseHello(body); err == nil && !bytes.Equal(h.encode(), body) {
			t.Fatal("a hello has two encodings")
		}
		if result, err := parseReceipt(body); err == nil && !bytes.Equal(encodeReceipt(result), body) {
			t.Fatal("a receipt has two encodings")
		}
		a, err := parseAnswer(body)
		if err != nil {
			return
		} else if !bytes.Equal(a.encode(), body) {
			t.Fatal("an answer has two encodings")
		}
		have := cargo.Spans{}
		have.Add(a.have...)
		if lacking := have.Lacking(a.have); len(lacking) > 0 {
			t.Fatalf("%v is lacking from a set made of it", lacking)
		}
	})
}
