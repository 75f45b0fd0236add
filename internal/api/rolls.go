package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/roll"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// rollsAtOnce is small since each holds every member in memory.
const rollsAtOnce = 2

var rollSteps = []any{client.RollPreview, client.RollOpen, client.RollFund, client.RollApprove, client.RollLetters}

func (s *Server) addRollRoute() {
	s.handle(route{
		pattern: "POST /v1/rolls", name: "roll", summary: "Judge a spreadsheet of existing members, and find what one step of bringing them in has left to do. It changes nothing",
		access: approver, limiter: schedule.NewTurns(rollsAtOnce), streams: true, takes: binaryType, gives: client.RollPlan{},
	}, s.planRoll,
		&huma.Param{Name: "step", In: "query", Required: true, Schema: &huma.Schema{Type: huma.TypeString, Enum: rollSteps}},
		&huma.Param{Name: "number", In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Of the one member whose letter is wanted"})
}

func (s *Server) planRoll(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	asked := roll.Request{Step: client.RollStep(r.URL.Query().Get("step")), Number: r.URL.Query().Get("number"), By: bearer(ctx)}
	if !slices.Contains(rollSteps, any(asked.Step)) {
		return refuse(client.CodeMalformed, "the step is one of %v", rollSteps)
	}
	content, err := s.readBody(w, r, client.MaxRollBytes)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, payrollTimeout)
	defer cancel()
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * payrollTimeout))
	network := s.node.Charter()
	members, err := roll.Read(content, network, s.entryIn(network))
	if err != nil {
		return refuse(client.CodeMalformed, "%v", err)
	}
	plan, err := members.Plan(ctx, rollBooks{treasuryBooks{s, AddressParam{s.address(charter.Treasury)}}}, asked)
	if err != nil {
		return err
	}
	if err := s.stillInOffice(ctx); err != nil {
		return err
	}
	return writeJSON(w, plan)
}

// rollBooks are [roll.Books], read a short turn at a time.
type rollBooks struct{ treasuryBooks }

func (b rollBooks) Treasury(ctx context.Context) (charter.Amount, error) {
	account, err := b.Account(ctx)
	return account.Balance, err
}

func (b rollBooks) Accounts(ctx context.Context, visit func(roll.Account)) (err error) {
	for slot, more := 1, true; more && err == nil; { // Slot 0 is the treasury's.
		more = false
		err = b.peek(ctx, func(view *store.View) error {
			for account := range view.AccountsFrom(uint32(slot)) {
				if !account.Visitor() && len(account.Keys) > 0 {
					card := view.Card(slot)
					visit(roll.Account{
						ID: account.ID, Slot: slot, FirstKey: account.Keys[0].Key, Claimed: !isUnclaimed(account), Closed: account.Closed,
						Name: account.Name, Number: string(card.Number), Phone: string(card.Phone),
					})
				}
				slot++
				if more = slot%lookupsInATurn == 0; more {
					break
				}
			}
			return nil
		})
	}
	return err
}

func (b rollBooks) Decided(ctx context.Context, id order.ID) (used bool, paid []order.Share, err error) {
	err = b.peek(ctx, func(view *store.View) error {
		if used = view.UsedByTreasury(id); !used || !id.IsPayroll() {
			return nil
		}
		decisions := view.Decisions(charter.Treasury, id, order.MaxBytes)
		if len(decisions) == 0 {
			return errUnavailable // Never take a payment that cannot be read for none.
		}
		for _, decided := range decisions {
			if payments, is := decided.Order.Body.(order.PayMany); is && decided.Receipt.Refusal == ledger.Accepted {
				paid = append(paid, payments.Shares...)
			}
		}
		return nil
	})
	return used, paid, err
}

func isUnclaimed(account ledger.Account) bool {
	return len(account.Keys) == 1 && roll.IsPlaceholder(account.Keys[0].Key)
}

// claimOf checks the card against the key, since one registrar could give a member's number to a richer namesake's account.
func claimOf(view *store.View, account ledger.Account) (unclaimed, wrongCard bool) {
	if !isUnclaimed(account) {
		return false, false
	}
	slot, _ := view.Slot(account.ID)
	return true, roll.Placeholder(string(view.Card(slot).Number)) != account.Keys[0].Key
}
