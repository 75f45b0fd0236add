package hostile

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// giveUnknownKinds sends orders of kinds that have no rule. The client would not.
func giveUnknownKinds(_ context.Context, r *raid) error {
	const kindAt = len("islandline order v1\n") + 16 + 2 + 4 + 16 + 8
	signed := must(r.draft(1, order.EndStanding{Region: r.captured.ID}).Sign(charter.NewSecret()))
	content := bytes.Index(signed.Bytes(), signed.Content())
	web := r.browser(202, 0)
	r.repeat(1, func(ctx context.Context, turn int) {
		raw := slices.Clone(signed.Bytes())
		raw[content+kindAt] = 128 + byte(turn%128)
		url := r.home.Nodes[turn%charter.RegionSize].URL() + "/v1/orders"
		response, err := web.RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(raw))))
		if err != nil {
			r.count(len(raw), "hung_up")
			return
		}
		defer response.Body.Close()
		problem := client.NewProblem(client.CodeUnknown, "the answer was cut short")
		if err := json.NewDecoder(response.Body).Decode(problem); err == nil && response.StatusCode == http.StatusOK {
			r.note(len(raw), nil)
			return
		}
		r.note(len(raw), problem, client.CodeTooNew)
	})
	return nil
}

// postUnsignedAmendments sends amendments that name thousands of officers, which are
// dear to check. Half are as long as an amendment may be, and half as long as a request.
func postUnsignedAmendments(_ context.Context, r *raid) error {
	var drafts [][]byte
	for _, officers := range []int{400, 6500} {
		entry := *r.network.Charter.Region(r.home.ID)
		entry.Operators = freshKeys(officers)
		entry.Treasurers = freshKeys(officers)
		drafts = append(drafts, r.network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	}
	r.postForgeries(drafts...)
	return nil
}

// postPaddedAmendments has seen an amendment that the trustees signed, and races
// them to the region with copies that bear a long signature of nobody's.
func postPaddedAmendments(_ context.Context, r *raid) error {
	draft := r.network.Charter.Next(charter.Amendment{Reason: "a drill"}).Draft()
	genuine := must(charter.Sign(draft, r.network.Trustees...))
	var padded [][]byte
	for _, size := range []int{780_000, 45_000} {
		line := "— x " + base64.StdEncoding.EncodeToString(make([]byte, size)) + "\n"
		padded = append(padded, slices.Concat(genuine, []byte(line)))
	}
	r.postForgeries(padded...)
	return nil
}

// postForgeries sends each notice twenty times a second, and none may be taken.
func (r *raid) postForgeries(notices ...[]byte) {
	for _, notice := range notices {
		for first := range r.scaled(20) {
			r.every(time.Second, func(ctx context.Context, turn int) {
				err := r.at(first+turn).PostNotice(ctx, notice)
				r.note(len(notice), err, client.CodeBadCargo, client.CodeTooLarge)
			})
		}
	}
}

func freshKeys(count int) (keys []charter.Key) {
	for range count {
		keys = append(keys, charter.NewSecret().Key())
	}
	return keys
}
