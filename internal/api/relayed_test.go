package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func inAnHour() charter.Time { return charter.TimeOf(time.Now().Add(time.Hour)) }

// scanned returns a member's payment to Dave's stall, as his till has it.
func (r *region) scanned(payer charter.AccountID, amount charter.Amount, notAfter charter.Time) *order.Signed {
	r.t.Helper()
	unsigned := r.Sign(payer, order.Pay{To: r.at(dave), Amount: amount}, r.Member(payer)).Order
	unsigned.NotAfter = notAfter
	unsigned.Relayed = true
	return must(unsigned.Sign(r.Member(payer)))(r.t)
}

// unmarked signs the same order for the payer's own sending.
func (r *region) unmarked(relayed *order.Signed, secret *charter.Secret) *order.Signed {
	own := relayed.Order
	own.Relayed = false
	return must(own.Sign(secret))(r.t)
}

var orderRoutes = []string{"POST /v1/orders", "POST /v1/payments", "POST /v1/batches"}

// tillHears returns all that a route tells Dave about an order, but for its id and the time.
func (r *region) tillHears(route string, signed *order.Signed) string {
	r.t.Helper()
	body := signed.Bytes()
	if route == "POST /v1/payments" {
		body = must(json.Marshal(client.Payment{
			From: r.address(signed.Account), To: r.address(dave), Amount: signed.Body.(order.Pay).Amount, ID: signed.ID,
			NotAfter: signed.NotAfter, Relayed: true, Key: signed.Signers[0].Key, Signature: signed.Signers[0].Signature,
		}))(r.t)
	}
	got := r.request(route, r.pass(r.Member(signed.Account)), body) // Even the payer's own pass earns nothing.
	var verdict client.Verdict
	switch {
	case route == "POST /v1/batches":
		verdict = must(client.ParseVerdicts(got.body, 1))(r.t)[0]
	case got.StatusCode >= 400:
		verdict.Problem = &got.problem
	default:
		decoder := json.NewDecoder(bytes.NewReader(got.body))
		decoder.DisallowUnknownFields()
		must(0, decoder.Decode(&verdict.Receipt))(r.t)
	}
	receipt := &verdict.Receipt
	if verdict.Problem != nil && verdict.Problem.Receipt != nil {
		verdict.Receipt = client.Receipt{} // A batch gives it in both places.
		receipt = verdict.Problem.Receipt
	}
	receipt.ID = order.ID{}
	receipt.Time = 0
	return fmt.Sprintf("%d %s", got.StatusCode, must(json.Marshal(verdict))(r.t))
}

func TestATillHearsTheSameOfPayersWithDifferentBalancesOnEveryRoute(t *testing.T) {
	r := start(t)
	r.give(bob, order.Pay{To: r.at(carol), Amount: 377})
	for _, sale := range []struct {
		amount   charter.Amount
		notAfter charter.Time
		refusal  client.Code
	}{
		{5, inAnHour(), ""},
		{5000, inAnHour(), client.CodeInsufficientFunds},
		{5, 1, client.CodeExpired},
	} {
		for _, first := range orderRoutes {
			heard := map[charter.AccountID][]string{}
			for _, payer := range []charter.AccountID{alice, bob} {
				signed := r.scanned(payer, sale.amount, sale.notAfter)
				for _, route := range append([]string{first}, orderRoutes...) { // All but the first are replays.
					heard[payer] = append(heard[payer], r.tillHears(route, signed))
				}
				refused(r.as(dave).Order(r.ctx, payer, signed.ID))(t, client.CodeForbidden)
				own := must(r.as(payer).Order(r.ctx, payer, signed.ID))(t)
				if own.Refusal != sale.refusal || own.BalanceWithheld || own.Balance != r.account(payer).Balance {
					t.Errorf("the payer reads %+v", own)
				}
			}
			if !slices.Equal(heard[alice], heard[bob]) || strings.Count(fmt.Sprint(heard[bob]), `"balance_withheld":true`) < len(heard[bob]) {
				t.Errorf("of one payer the till heard\n%s\nand of the other\n%s", strings.Join(heard[alice], "\n"), strings.Join(heard[bob], "\n"))
			}
		}
	}
}

func TestASaleThatBothThePhoneAndTheTillSendIsPaidOnceAndOnlyThePhoneSeesTheBalance(t *testing.T) {
	r := start(t)
	for i, tillFirst := range []bool{true, false} {
		tills := r.scanned(alice, 5, inAnHour())
		phones := r.unmarked(tills, r.Member(alice))
		if tillFirst {
			must(r.client.Submit(r.ctx, tills))(t)
		}
		want := opening - 5*charter.Amount(i+1)
		if got := must(r.as(alice).Submit(r.ctx, phones))(t); got.Balance != want || got.BalanceWithheld || tillFirst && !got.Replayed {
			t.Errorf("the phone was told %+v", got)
		}
		if got := must(r.as(alice).Submit(r.ctx, tills))(t); got.Balance != 0 || !got.BalanceWithheld || !got.Replayed {
			t.Errorf("the till was told %+v", got)
		}
		if got := r.account(alice).Balance; got != want {
			t.Errorf("the balance is %d, want %d", got, want)
		}
	}
}

func TestATillThatHoldsARevokedKeyGainsNothingByCountersigning(t *testing.T) {
	r := start(t)
	revoked := charter.NewSecret()
	r.give(alice, order.AddKey{Key: revoked.Key()})
	r.give(alice, order.RevokeKey{Key: revoked.Key()})
	scanned := r.scanned(alice, 5, inAnHour())
	scanned.Countersign(revoked)
	must(r.client.Submit(r.ctx, scanned))(t)
	if got := must(r.client.As(revoked).Submit(r.ctx, r.unmarked(scanned, revoked)))(t); got.Balance != 0 {
		t.Errorf("a copy without the mark was told %+v", got)
	}
	must(r.as(alice).Pin(0).Account(r.ctx, alice))(t)
	must(0, r.Nodes[1].Store.View(func(view *store.View) error {
		kept, _ := view.DecisionOf(scanned)
		return kept.Order.Verify()
	}))(t)
}

func TestWhetherARelayedPaymentMustWaitDoesNotDependOnItsCover(t *testing.T) {
	r := startFrugal(t)
	toNobody := order.Share{To: 99, Amount: 1, Memo: strings.Repeat("m", order.MaxMemoBytes)}
	payroll := r.Sign(alice, order.PayMany{Shares: slices.Repeat([]order.Share{toNobody}, 1000)}, r.Member(alice))
	refused(r.client.Pin(0).Submit(r.ctx, payroll))(t, client.CodeUnknownPayee)
	covered := r.scanned(alice, 5, inAnHour())
	uncovered := r.scanned(alice, 5000, inAnHour())
	for _, route := range orderRoutes {
		for _, signed := range []*order.Signed{covered, uncovered} {
			if heard := r.tillHears(route, signed); !strings.Contains(heard, string(client.CodeOverBudget)) {
				t.Errorf("%s: %s", route, heard)
			}
		}
	}
	must(r.client.Submit(r.ctx, r.unmarked(covered, r.Member(alice))))(t)
}
