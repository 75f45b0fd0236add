package judge

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
)

// relayed demands that an order which was handed to a till paid only what its payer
// signed, at most once, and that the till was told the truth and never her balance.
func (j *judge) relayed(b *books) {
	for _, s := range j.orders {
		if !s.Relayed || s.Region != b.Region || s.Flaw != record.Sound {
			continue
		}
		lines := b.made[s.key()]
		j.demand(promise.Relayed, len(lines) == 0 || times(s, lines) == 1, "%s has %d lines, which are not those of one such payment", j.describe(s), len(lines))
		for _, a := range s.Attempts {
			if a.Ledger != b.id || a.Receipt == nil {
				continue
			}
			j.demand(promise.Relayed, (a.Answer == record.Applied) == (len(lines) > 0), "%s was told %s, and has %d lines (%s)", j.describe(s), a.Answer, len(lines), j.where(a.Call))
			j.demand(promise.Relayed, a.Receipt.BalanceWithheld && a.Receipt.Balance == 0, "the till that sent %s was told the balance (%s)", j.describe(s), j.where(a.Call))
		}
	}
}

// webhooks demands that a shop was sent every line of its history, in order, each under one id and rightly signed.
func (j *judge) webhooks() {
	for _, shop := range j.Shops {
		a := j.living(shop.Account)
		if a == nil {
			continue
		}
		var saved uint64
		idOf, seqOf := map[uint64]string{}, map[string]uint64{}
		for _, post := range shop.Posts {
			seq, sound := lineIn(post, a)
			j.demand(promise.Webhooks, sound, "this webhook is no line of the shop's history: %s", post.Body)
			j.demand(promise.Webhooks, isSigned(post, shop.Secret), "the webhook of line %d is falsely signed", seq)
			j.demand(promise.Webhooks, seq <= saved+1, "line %d was posted when the shop had saved only %d", seq, saved)
			if idOf[seq] == "" && seqOf[post.ID] == 0 {
				idOf[seq], seqOf[post.ID] = post.ID, seq
			}
			j.demand(promise.Webhooks, idOf[seq] == post.ID, "line %d was posted as %q, and before as %q", seq, post.ID, idOf[seq])
			if post.Saved {
				saved = max(saved, seq)
			}
		}
		if j.Abandoned == "" {
			j.demand(promise.Webhooks, saved == uint64(len(a.lines)), "the shop has %d lines, and was sent %d", len(a.lines), saved)
		}
	}
}

// lineIn returns the number of the line that a webhook tells of, and whether it tells the truth.
func lineIn(post record.Post, a *account) (seq uint64, sound bool) {
	var event struct {
		Type string
		Data client.Line
	}
	if json.Unmarshal(post.Body, &event) != nil || event.Data.Seq == 0 || event.Data.Seq > uint64(len(a.lines)) {
		return 0, false
	}
	l, kind := a.lines[event.Data.Seq-1], "line.added"
	if l.Kind == client.KindReceived || l.Kind == client.KindImported {
		kind = "payment.received"
	}
	return l.Seq, event.Type == kind && reflect.DeepEqual(event.Data, *l.Line)
}

// isSigned checks a signature by the convention of Standard Webhooks.
func isSigned(post record.Post, secret string) bool {
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(secret), "whsec_"))
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%s.%s", post.ID, post.Timestamp, post.Body)
	return err == nil && slices.Contains(strings.Fields(post.Signature), "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
}
