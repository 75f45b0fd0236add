package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/payroll"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

const (
	// maxPayrollBytes has room for 100,000 rows of 80 bytes.
	maxPayrollBytes = 8 << 20
	// payrollPatience is for a year of a busy treasury's history.
	payrollTimeout = 2 * time.Minute
	// lookupsInATurn take about a millisecond.
	lookupsInATurn = 256
)

// A PayrollPlan is a file of payments from the treasury, as it stands against the ledger.
type PayrollPlan struct {
	Titles        []string       `json:"titles" doc:"The lines that were taken for titles or a header"`
	Rows          []payroll.Row  `json:"rows"`
	Parts         []PayrollPart  `json:"parts" doc:"The orders that pay the rows which are due or returned. There are none while a row is similar"`
	Total         charter.Amount `json:"total" doc:"Of those rows"`
	NeedsApproval bool           `json:"needs_approval" doc:"The parts must be proposed"`
	Obstacle      string         `json:"obstacle,omitempty" doc:"Why none of them should be sent"`
	Doubt         string         `json:"doubt,omitempty" doc:"Why some may have been paid all the same, for the treasurer to read"`
	Generation    uint32         `json:"generation" doc:"The generation that was read, and that they must be signed for"`
}

// A PayrollPart is one order, to be signed.
type PayrollPart struct {
	ID      order.ID `json:"id"`
	DraftID order.ID `json:"draft_id" doc:"Its id if it is proposed"`
	Body    []byte   `json:"body" doc:"With its kind"`
}

func (s *Server) addPayrollRoute() {
	s.handle(route{
		pattern: "POST /v1/payrolls", name: "payroll", summary: "Find the state of each row of a treasury's payroll, and the orders that pay the rest. It changes nothing",
		access: treasurer, streams: true, takes: binaryType, gives: PayrollPlan{},
	}, s.planPayroll, &huma.Param{Name: "period", In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: "Added to every memo"},
		&huma.Param{
			Name: "similar", In: "query", Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{string(payroll.PaySimilar), string(payroll.SkipSimilar)}},
			Description: "The treasurer's answer for the rows that are similar to earlier payments",
		})
}

func (s *Server) planPayroll(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	content, err := s.readBody(w, r, maxPayrollBytes)
	if err != nil {
		return err
	}
	answer := payroll.Answer(r.URL.Query().Get("similar"))
	if answer != "" && answer != payroll.PaySimilar && answer != payroll.SkipSimilar {
		return refuse(client.CodeMalformed, "similar must be pay or skip")
	}
	ctx, cancel := context.WithTimeout(ctx, payrollTimeout)
	defer cancel()
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * payrollTimeout))
	books := treasuryBooks{s, AddressParam{s.address(charter.Treasury)}}
	network, generation := s.node.Charter(), s.region().Generation
	wages, err := payroll.Read(content, r.URL.Query().Get("period"), network, network.ParseAddress)
	if err != nil {
		return refuse(client.CodeMalformed, "%v", err)
	}
	plan, err := wages.Plan(ctx, books, payroll.Payer{Address: charter.Address{Region: s.node.Region()}, Similar: answer})
	if err != nil {
		return err
	}
	out := PayrollPlan{Titles: []string{}, Rows: wages.Rows, Parts: []PayrollPart{}, Total: plan.Total, NeedsApproval: plan.NeedsApproval, Doubt: plan.Doubt, Generation: generation}
	for _, title := range wages.Titles {
		out.Titles = append(out.Titles, fmt.Sprintf("%.80s", title.Text()))
	}
	for _, part := range plan.Parts {
		out.Parts = append(out.Parts, PayrollPart{part.ID, part.DraftID(), order.AppendBody(nil, part.Body)})
	}
	if plan.Obstacle != nil {
		out.Obstacle = plan.Obstacle.Detail
	}
	if err := s.stillInOffice(ctx); err != nil {
		return err
	}
	return writeJSON(w, out)
}

// treasuryBooks reads as a client would, a short turn at a time, so that no payment waits behind a long payroll.
type treasuryBooks struct {
	*Server
	treasury AddressParam
}

func (b treasuryBooks) Now(context.Context) (charter.Time, error) { return b.node.Now(), nil }

func (b treasuryBooks) Account(ctx context.Context) (client.Account, error) {
	return b.getAccount(ctx, &b.treasury)
}

func (treasuryBooks) Replaced(context.Context) ([]payroll.Books, bool, error) { return nil, false, nil }

func (b treasuryBooks) History(ctx context.Context, q client.HistoryQuery) (client.HistoryPage, error) {
	return b.getHistory(ctx, &historyQuery{AddressParam: b.treasury, Before: q.Before, From: q.From, History: q.History, NewestFirst: q.NewestFirst, Limit: q.Limit})
}

func (b treasuryBooks) Pending(ctx context.Context, after *client.ExportID) (client.ExportPage, error) {
	query := &pendingQuery{AddressParam: b.treasury}
	if after != nil {
		query.After = after.String()
	}
	return b.listPending(ctx, query)
}

func (b treasuryBooks) Export(ctx context.Context, id client.ExportID) (client.Export, error) {
	return b.getExport(ctx, &exportPath{b.treasury, id.String()})
}

func (b treasuryBooks) Proposals(ctx context.Context, before uint64) (client.ProposalPage, error) {
	return b.listProposals(ctx, &proposalsQuery{before})
}

func (b treasuryBooks) Proposal(ctx context.Context, number uint64) (client.Proposal, error) {
	return b.getProposal(ctx, &proposalPath{number})
}

func (b treasuryBooks) Waiting(ctx context.Context) ([]*order.Signed, error) {
	return client.WaitingOrders(ctx, b)
}

func (b treasuryBooks) Used(ctx context.Context, ids []order.ID) ([]bool, error) {
	return lookUpEach(ctx, b.Server, ids, func(view *store.View, id order.ID) bool { return view.UsedByTreasury(id) })
}

func (b treasuryBooks) Payees(ctx context.Context, accounts []charter.AccountID) ([]client.Payee, error) {
	return lookUpEach(ctx, b.Server, accounts, func(view *store.View, id charter.AccountID) client.Payee {
		account, exists := view.Account(id)
		if !exists {
			return client.Payee{}
		}
		return client.Payee{Name: account.Name, State: map[bool]string{false: "open", true: "closed"}[account.Closed]}
	})
}

func lookUpEach[Key, Value any](ctx context.Context, s *Server, keys []Key, lookUp func(*store.View, Key) Value) (values []Value, err error) {
	for err == nil && len(values) < len(keys) {
		err = s.peek(ctx, func(view *store.View) error {
			for _, key := range keys[len(values):min(len(values)+lookupsInATurn, len(keys))] {
				values = append(values, lookUp(view, key))
			}
			return nil
		})
	}
	return values, err
}
