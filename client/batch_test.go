package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strconv"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func (s *scripted) orders(count int) (orders []*order.Signed) {
	for i := range count {
		signed, _ := order.Order{Network: s.network.Charter.Network, Region: 1, Account: 1, ID: order.ID{byte(i), byte(i >> 8)}, Body: herring}.Sign(payer)
		orders = append(orders, signed)
	}
	return orders
}

func judging(judge func(order.ID) *client.Problem) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for batch, _ := io.ReadAll(r.Body); len(batch) > 0; {
			var signed *order.Signed
			signed, batch, _ = order.Next(batch)
			w.Write((&client.Verdict{Receipt: client.Receipt{ID: signed.ID}, Problem: judge(signed.ID)}).Append(nil))
		}
	}
}

func TestABatchSendsAgainOnlyWhatIsUnanswered(t *testing.T) {
	first := []*client.Problem{nil, {Answer: client.Refused}, {Answer: client.Busy}, {Answer: client.Unknown}}
	region := script(t, inTurn(
		judging(func(id order.ID) *client.Problem { return first[id[0]] }),
		judging(func(id order.ID) *client.Problem {
			if id[0] < 2 {
				t.Errorf("order %d was sent again", id[0])
			}
			return &client.Problem{Answer: client.NotNow, Code: client.CodeNotEntitled}
		}),
	))
	results := region.SubmitBatch(t.Context(), region.orders(4))
	for i, want := range []error{nil, client.ErrRefused, client.ErrNotNow, client.ErrUnknown} {
		if !errors.Is(results[i].Err, want) {
			t.Errorf("order %d: got %v, want %v", i, results[i].Err, want)
		}
	}
}

func TestALongBatchIsSplitAndKeepsItsOrder(t *testing.T) {
	region := script(t, judging(func(order.ID) *client.Problem { return nil }))
	orders := region.orders(client.MaxBatch + 1)
	for i, result := range region.SubmitBatch(t.Context(), orders) {
		if result.Err != nil || result.Receipt.ID != orders[i].ID {
			t.Fatalf("order %d: %+v", i, result)
		}
	}
	if got := region.attemptsAt(0); got < 2 {
		t.Errorf("%d requests", got)
	}
}

func FuzzVerdictsSurviveTheWire(f *testing.F) {
	receipt := client.Receipt{ID: order.ID{1}, Time: 2, Balance: 3, Export: &client.ExportID{Source: 1, Destination: 2}, Opened: "x"}
	f.Add((&client.Verdict{Receipt: receipt}).Append(nil))
	f.Add((&client.Verdict{Problem: &client.Problem{Answer: client.Refused, Code: "no", Receipt: &receipt}}).Append(nil))
	f.Add((&client.Verdict{Problem: &client.Problem{Answer: client.Unknown, Detail: "?"}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if verdicts, err := client.ParseVerdicts(data, 1); err == nil {
			if again, err := client.ParseVerdicts(verdicts[0].Append(nil), 1); err != nil || !reflect.DeepEqual(again, verdicts) {
				t.Errorf("%+v became %+v, %v", verdicts, again, err)
			}
		}
	})
}

func TestAFeedResumesAfterItsLastWholeLine(t *testing.T) {
	var connections atomic.Int32
	node := func(w http.ResponseWriter, r *http.Request) {
		after, err := strconv.Atoi(r.FormValue("after"))
		if err != nil {
			return // Ready.
		}
		fmt.Fprintf(w, "data: {\"seq\":%d}\n\n:\n\ndata: {\"seq\":%d}\n\n", after+1, after+2)
		http.NewResponseController(w).Flush()
		switch connections.Add(1) {
		case 1:
			fmt.Fprint(w, `data: {"seq":`)
		case 2:
			fmt.Fprintf(w, "data: {\"seq\":%d}\n\n", after+4)
		default:
			hangs(w, r)
		}
	}
	want := uint64(11)
	for line, err := range script(t, node, node).Feed(t.Context(), 1, 10) {
		if err != nil || line.Seq != want {
			t.Fatalf("got line %d, %v; want %d", line.Seq, err, want)
		}
		if want++; want > 18 {
			break
		}
	}
}
