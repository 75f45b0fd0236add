package client_test

import (
	"errors"
	"net/http"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestOnlyARefusalSettlesAnOrderThatHasAnAttemptUnanswered(t *testing.T) {
	for _, code := range append(client.Codes(), client.CodeInsufficientFunds) {
		want := client.ErrUnknown
		if code.Answer() == client.Refused {
			want = client.ErrRefused
		}
		alone := script(t, inTurn(dies, says(code.Answer(), code)))
		if err := alone.payUntil(t, 2); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", code, err, want)
		}
		if code.Answer() == client.Busy || code.Answer() == client.Unknown {
			continue // A batch would send it again until its time ran out.
		}
		verdict := judging(func(order.ID) *client.Problem { return client.NewProblem(code, "") })
		batched := script(t, inTurn(dies, verdict))
		if err := batched.SubmitBatch(t.Context(), batched.orders(1))[0].Err; !errors.Is(err, want) {
			t.Errorf("%s, in a batch: got %v, want %v", code, err, want)
		}
	}
}

func TestTheRefusalOfAWholeBatchIsNotFinalForItsOrders(t *testing.T) {
	tooLarge := says(client.Refused, client.CodeTooLarge)
	for want, parts := range map[error][]http.HandlerFunc{client.ErrNotNow: {tooLarge}, client.ErrUnknown: {dies, tooLarge}} {
		region := script(t, inTurn(parts...))
		if err := region.SubmitBatch(t.Context(), region.orders(2))[0].Err; !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
