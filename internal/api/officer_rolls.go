package api

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/sheet/roll"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

var rollSteps = []any{client.RollPreview, client.RollOpen, client.RollFund, client.RollApprove, client.RollLetters, client.RollList}

func (s *officerAPI) addRollRoute() {
	planning := schedule.NewTurns(1) // A plan holds every member in memory.
	s.handle(route{
		pattern: "POST /v1/rolls", name: "roll", summary: "Judge a spreadsheet of existing members, and find what one step of bringing them in has left to do. It changes nothing",
		access: approver, streams: true, takes: binaryType, gives: client.RollPlan{},
	}, func(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
		return s.planRoll(ctx, w, r, planning)
	},
		&huma.Param{Name: "step", In: "query", Required: true, Schema: &huma.Schema{Type: huma.TypeString, Enum: rollSteps}},
		&huma.Param{Name: "number", In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Of the one member whose letter is to be replaced"})
}

func (s *officerAPI) planRoll(ctx context.Context, w http.ResponseWriter, r *http.Request, planning *schedule.Turns) error {
	asked := roll.Request{Step: client.RollStep(r.URL.Query().Get("step")), Number: r.URL.Query().Get("number"), By: bearer(ctx)}
	asked.ByTreasurer = slices.Contains(s.region().Treasurers, asked.By)
	if !slices.Contains(rollSteps, any(asked.Step)) {
		return refuse(client.CodeMalformed, "the step is one of %v", rollSteps)
	}
	content, err := s.readBody(w, r, client.MaxRollBytes)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, payrollTimeout)
	defer cancel()
	defer s.arriving.Leave(s.arriving.Enter(httpd.HostOf(ctx), int64(len(content)), cancel))
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * payrollTimeout))
	var plan client.RollPlan
	err = limited(ctx, planning, func() error {
		network := s.node.Charter()
		members, err := roll.Read(content, network, network.Region(s.node.Region()))
		if err != nil {
			return refuse(client.CodeMalformed, "%v", err)
		}
		plan, err = members.Plan(ctx, rollBooks{treasuryBooks{s, AddressParam{s.address(charter.Treasury)}}}, asked)
		return err
	})
	if !s.second(ctx) || ctx.Err() != nil {
		return errBusy
	}
	if err := cmp.Or(err, s.stillInOffice(ctx)); err != nil {
		return err
	}
	return streamJSON(w, plan)
}

// streamJSON is for an answer that may be larger than the server holds for one host.
func streamJSON(w http.ResponseWriter, content any) error {
	const pieceBytes = 256 << 10
	text, err := json.Marshal(content)
	if err != nil {
		return err
	}
	w.Header()["Content-Type"] = jsonHeader
	for piece := range slices.Chunk(text, pieceBytes) {
		if _, err := (&streamWriter{ResponseWriter: w}).Write(piece); err != nil {
			break // The client has gone.
		}
	}
	return nil
}

// rollBooks are [roll.Books], read a short turn at a time.
type rollBooks struct{ treasuryBooks }

// State is a confirmed read, so the rest see all that was decided before the request.
func (b rollBooks) State(ctx context.Context) (state roll.State, err error) {
	err = b.read(ctx, func(view *store.View) error {
		state = roll.State{Level: view.Level(), RunOrders: view.RunOrders(charter.Treasury), Spent: view.SpentByForgotten()}
		for _, peer := range b.node.Charter().Regions {
			if view.Unreconciled(peer.ID) {
				state.Unreconciled = append(state.Unreconciled, peer.Name)
			}
		}
		return nil
	})
	return state, err
}

func (b rollBooks) Treasury(ctx context.Context) (charter.Amount, error) {
	account, err := b.Account(ctx)
	return account.Balance, err
}

func (b rollBooks) ObstacleToPaying(ctx context.Context, sum charter.Amount) (obstacle string, err error) {
	err = b.peek(ctx, func(view *store.View) error {
		if sum > view.Balance(charter.Treasury) {
			obstacle = tooSmallForRun
		}
		return nil
	})
	return obstacle, err
}

func (b rollBooks) PaidAlone(ctx context.Context, account charter.AccountID) (alone bool, err error) {
	payee := charter.Address{Region: b.node.Region(), Account: account}
	err = b.peek(ctx, func(view *store.View) error {
		alone = true
		for paid := range view.RunPayments(charter.Treasury, view.Run(charter.Treasury, roll.Run), payee, 0) {
			if paid.To != payee {
				break
			}
			alone = alone && !view.RunOrder(charter.Treasury, paid.Order).ID.IsDraft()
		}
		return nil
	})
	return alone, err
}

func (b rollBooks) FromTreasury(ctx context.Context, account charter.AccountID) (received charter.Amount, isWhole bool, err error) {
	treasury := charter.Address{Region: b.node.Region(), Account: charter.Treasury}
	for last, isShort := uint64(math.MaxUint64), false; last > 0 && !isShort && err == nil; isWhole = !isShort {
		err = b.peek(ctx, func(view *store.View) error {
			var lines []ledger.Posting
			last = min(last, view.Postings(account))
			lines, isShort = view.InReach(account, last, int(min(last, lookupsInATurn)))
			for _, line := range lines {
				if line.Kind == ledger.Received && line.Counterparty == treasury {
					received += line.Amount
				}
			}
			last -= min(last, lookupsInATurn)
			return nil
		})
	}
	return received, isWhole, err
}

func (b rollBooks) Waiting(ctx context.Context) (waiting []*order.Signed, err error) {
	var recent []ledger.Proposal
	err = b.readProposals(ctx, func(_ *store.View, all []ledger.Proposal) error { recent = all; return nil })
	for i := 0; i < len(recent) && err == nil; i++ {
		err = b.peek(ctx, func(view *store.View) error {
			drafts := b.draftsOf(view, recent[i])
			if len(drafts) != 1 || drafts[0].Signers[0].Key != recent[i].By {
				return nil
			}
			if state, _ := b.stateOfDraft(view, recent[i], drafts[0]); state == client.ProposalWaiting {
				waiting = append(waiting, drafts[0])
			}
			return nil
		})
	}
	return waiting, err
}

func (b rollBooks) Accounts(ctx context.Context, visit func(roll.Account)) (err error) {
	for from, more := 1, true; more && err == nil; from += lookupsInATurn { // Slot 0 is the treasury's.
		err = b.peek(ctx, func(view *store.View) error {
			some := b.accountsFrom(view, from)
			for _, account := range some {
				if account.ID != charter.Treasury {
					visit(account)
				}
			}
			more = len(some) == lookupsInATurn
			return nil
		})
	}
	return err
}

// accountsFrom returns one turn's accounts by slot, with a blank for each purse.
func (b rollBooks) accountsFrom(view *store.View, from int) (some []roll.Account) {
	region, run := b.regionIn(view.View), view.Run(charter.Treasury, roll.Run)
	for held := range view.AccountsFrom(uint32(from)) {
		var account roll.Account
		if !held.Visitor() && len(held.Keys) > 0 {
			account = roll.Account{ID: held.ID, FirstKey: held.Keys[0].Key, Name: held.Name, Claimed: !held.Unclaimed(), Closed: held.Closed}
		}
		if run != 0 && roll.IsPlaceholder(account.FirstKey) {
			account.Paid = view.RunSum(charter.Treasury, run, charter.Address{Region: region.ID, Account: held.ID})
		}
		account.HasHistory = view.Postings(held.ID) > 0
		if held.Unclaimed() {
			account.Letter = view.Letter(held.ID)
			account.LetterStands = view.Stands(account.Letter, region)
		}
		if some = append(some, account); len(some) == lookupsInATurn {
			break
		}
	}
	for slot, card := range view.Cards(from, len(some)) {
		some[slot-from].Number, some[slot-from].Phone = string(card.Number), string(card.Phone)
	}
	return some
}

// numberOf checks the card against the key, since one registrar could give a member's number to a richer namesake's account.
func numberOf(view *store.View, account ledger.Account) string {
	slot, _ := view.Slot(account.ID)
	if number := string(view.Card(slot).Number); account.Unclaimed() && roll.Placeholder(number) == account.Keys[0].Key {
		return number
	}
	return ""
}

func claimantOf(account ledger.Account) *charter.Key {
	if len(account.Keys) > 1 && !account.Visitor() && roll.IsPlaceholder(account.Keys[0].Key) && !account.Keys[1].Revoked {
		return &account.Keys[1].Key
	}
	return nil
}
