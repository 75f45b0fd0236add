package api_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// Busy would say that nothing was paid. A revoked key's retry is answered without the log.
func TestARetryWhoseReceiptIsInAnUnpluggedArchiveIsUnknownAndSaysWhy(t *testing.T) {
	r := start(t)
	lost := charter.NewSecret()
	r.give(alice, order.AddKey{Key: lost.Key()})
	var payments []*order.Signed
	for _, key := range []*charter.Secret{r.Member(alice), lost} {
		payments = append(payments, r.Sign(alice, order.Pay{To: r.at(bob), Amount: 5}, key))
		must(r.client.Submit(r.ctx, payments[len(payments)-1]))(t)
	}
	r.give(alice, order.RevokeKey{Key: lost.Key()})
	paid := r.account(bob).Balance
	r.archiveAndUnplug()

	for _, payment := range payments {
		nodetest.Eventually(t, "a retry to name the archive", func(ctx context.Context) bool {
			_, err := r.client.Pin(0).Once().Submit(ctx, payment)
			return errors.Is(err, client.ErrUnknown) && strings.Contains(err.Error(), "volume 1 of the region's history is in the archive")
		})
	}
	if balance := r.account(bob).Balance; balance != paid {
		t.Errorf("the retries took the payee from %d to %d", paid, balance)
	}
}
