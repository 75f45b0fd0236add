package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

const (
	// maxPayrollBytes has room for 100,000 rows of 80 bytes.
	maxPayrollBytes = 8 << 20
	// maxPayeeListBytes has room for a page of numbers, each on a line of its own.
	maxPayeeListBytes = 32 * client.MaxPage
	// payrollTimeout is for a year of a busy treasury's history.
	payrollTimeout = 2 * time.Minute
	// lookupsInATurn take about a millisecond.
	lookupsInATurn = 256
)

// A PayrollPlan is a file of payments from the treasury, as it stands against the ledger.
type PayrollPlan struct {
	Titles        []string       `json:"titles" doc:"The lines that were taken for titles or a header"`
	Rows          []payroll.Row  `json:"rows"`
	Parts         []PayrollPart  `json:"parts" doc:"The orders that pay the rows which are due or returned, to be sent in turn. There are none while a row is similar or refunded"`
	Total         charter.Amount `json:"total" doc:"Of those rows"`
	New           bool           `json:"new" doc:"The run has paid and proposed nothing"`
	Latest        []string       `json:"latest,omitempty" doc:"The names of the treasury's latest runs"`
	NeedsApproval bool           `json:"needs_approval" doc:"The parts must be proposed"`
	Obstacle      string         `json:"obstacle,omitempty" doc:"Why none of them should be sent"`
	Doubt         string         `json:"doubt,omitempty" doc:"Why some may have been paid all the same, for the treasurer to read"`
	Room          []string       `json:"room,omitempty" doc:"How the rows for each other region stand to its cap on inflow, for the treasurer to read"`
	Generation    uint32         `json:"generation" doc:"The generation that was read, and that they must be signed for"`
}

// A PayrollPart is one order.
type PayrollPart struct {
	Body []byte `json:"body" doc:"With its kind. It is signed under any new id"`
}

func (s *officerAPI) addPayrollRoutes() {
	serve(s.Server, s.reading("/v1/accounts/{address}/run", "run", "List what one of an account's payrolls has sent"), s.getRun)

	serve(s.Server, route{pattern: "POST /v1/payees", name: "payees", summary: "Confirm up to 1,000 accounts before a payroll. It changes nothing", access: approver, maxBody: maxPayeeListBytes}, s.listPayees)

	// A file is read in one piece, which is too long for a turn at a core. So a node plans one at a time.
	planning := schedule.NewTurns(1)
	s.handle(route{
		pattern: "POST /v1/payrolls", name: "payroll", summary: "Find the state of each row of a treasury's payroll, and the orders that pay the rest. It changes nothing",
		access: treasurer, streams: true, takes: binaryType, gives: PayrollPlan{},
	}, func(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
		return s.previewPayroll(ctx, w, r, planning)
	},
		&huma.Param{Name: "run", In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: "The payroll's name"},
		&huma.Param{Name: "amount_column", In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: `The heading of the sums to pay, if it is not "amount"`},
		&huma.Param{Name: "single", In: "query", Schema: &huma.Schema{Type: huma.TypeBoolean}, Description: "In place of a name: the file is one payment, and no payroll"},
		&huma.Param{
			Name: "similar", In: "query", Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{string(payroll.PaySimilar), string(payroll.SkipSimilar)}},
			Description: "The treasurer's answer for the rows that are similar to earlier payments, or were refunded",
		})
}

type runQuery struct {
	AddressParam
	Name string `query:"name" doc:"As its orders spell it"`
	From string `query:"from" doc:"The last page's next"`
}

func (s *officerAPI) getRun(ctx context.Context, in *runQuery) (page client.RunPage, err error) {
	err = s.readAccount(ctx, in.Address, func(view *store.View, account ledger.Account) error {
		mayRead := func(id charter.AccountID) bool {
			if id == account.ID {
				return true
			}
			other, _ := view.Account(id)
			return s.mayRead(view.View, other, bearer(ctx))
		}
		page, err = payroll.ReadRun(view.View, s.node.Charter(), account, mayRead, in.Name, in.From)
		if err != nil {
			return refuse(client.CodeMalformed, "%v", err)
		}
		return nil
	})
	page.Now = s.node.Now()
	return page, err
}

func (s *officerAPI) listPayees(ctx context.Context, in *struct{ Body client.PayeeList }) ([]client.Payee, error) {
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	return treasuryBooks{officerAPI: s}.Payees(ctx, in.Body.Accounts)
}

func (s *officerAPI) previewPayroll(ctx context.Context, w http.ResponseWriter, r *http.Request, planning *schedule.Turns) error {
	content, err := s.readBody(w, r, maxPayrollBytes)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, payrollTimeout)
	defer cancel()
	defer s.arriving.Leave(s.arriving.Enter(httpd.HostOf(ctx), int64(len(content)), cancel))
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * payrollTimeout))
	var plan PayrollPlan
	err = limited(ctx, planning, func() (err error) {
		plan, err = s.planPayroll(ctx, content, r.URL.Query())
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

func (s *officerAPI) planPayroll(ctx context.Context, content []byte, query url.Values) (out PayrollPlan, err error) {
	answer := payroll.Answer(query.Get("similar"))
	if answer != "" && answer != payroll.PaySimilar && answer != payroll.SkipSimilar {
		return out, refuse(client.CodeMalformed, "similar must be pay or skip")
	}
	run := query.Get("run")
	isSingle := run == "" && query.Get("single") == "true"
	if err := payroll.CheckName(run); err != nil && !isSingle {
		return out, refuse(client.CodeMalformed, "%v", err)
	}
	network, generation := s.node.Charter(), s.region().Generation
	wages, err := payroll.Read(ctx, payroll.File{Content: content, AmountHeading: query.Get("amount_column")}, run, network, network.ParseAddress)
	if _, is := errors.AsType[sheet.UnnamedAmounts](err); is {
		return out, refuse(client.CodeMalformed, "%v. Give the heading of the sums to pay, in %s", err, network.Currency.Code).hint("that is the parameter amount_column")
	} else if err != nil {
		return out, refuse(client.CodeMalformed, "%v", err)
	}
	if isSingle && len(wages.Rows) > 1 {
		return out, refuse(client.CodeMalformed, "a single payment is one row")
	}
	treasury := treasuryBooks{s, AddressParam{s.address(charter.Treasury)}}
	plan, err := wages.Plan(ctx, treasury, payroll.Payer{Address: charter.Address{Region: s.node.Region()}, Similar: answer})
	if _, is := errors.AsType[payroll.RunError](err); is {
		return out, refuse(client.CodeCannot, "%v", err)
	} else if err != nil {
		return out, err
	}
	out = PayrollPlan{
		Titles: []string{}, Rows: wages.Rows, Parts: []PayrollPart{}, Total: plan.Total, New: plan.IsNew, Latest: plan.LatestRuns(),
		NeedsApproval: plan.NeedsApproval, Doubt: plan.Doubt, Generation: generation,
	}
	for _, title := range wages.Titles {
		out.Titles = append(out.Titles, fmt.Sprintf("%.80s", title.Text()))
	}
	for _, part := range plan.Parts {
		out.Parts = append(out.Parts, PayrollPart{Body: order.AppendBody(nil, part)})
	}
	if plan.Obstacle != nil {
		out.Obstacle = plan.Obstacle.Detail
	}
	peers, err := s.roomAtPeers(ctx)
	out.Room = wages.RoomAbroad(s.node.Region(), peers)
	return out, err
}

func (s *officerAPI) roomAtPeers(ctx context.Context) (peers []client.PeerStatus, err error) {
	err = s.peek(ctx, func(view *store.View) error {
		for _, peer := range view.Peers() {
			peers = append(peers, client.PeerStatus{ID: peer.Region, Room: s.roomAt(view.View, peer)})
		}
		return nil
	})
	return peers, err
}

// treasuryBooks reads as a client would, a short turn at a time, so that no payment waits behind a long payroll.
type treasuryBooks struct {
	*officerAPI
	treasury AddressParam
}

func (b treasuryBooks) Run(ctx context.Context, name, from string) (client.RunPage, error) {
	return b.getRun(ctx, &runQuery{b.treasury, name, from})
}

func (b treasuryBooks) Account(ctx context.Context) (client.Account, error) {
	return b.members.getAccount(ctx, b.treasury.Address)
}

func (treasuryBooks) Replaced(context.Context) ([]payroll.Books, bool, error) { return nil, false, nil }

func (b treasuryBooks) History(ctx context.Context, q client.HistoryQuery) (client.HistoryPage, error) {
	return b.members.getHistory(ctx, &historyQuery{AddressParam: b.treasury, Before: q.Before, From: q.From, History: q.History, NewestFirst: q.NewestFirst, Limit: q.Limit, InReach: q.InReach})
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

func (b treasuryBooks) Payees(ctx context.Context, accounts []charter.AccountID) ([]client.Payee, error) {
	return lookUpEach(ctx, b.Server, accounts, func(view *store.View, id charter.AccountID) client.Payee {
		account, exists := view.Account(id)
		if !exists {
			return client.Payee{}
		}
		return client.Payee{Name: account.Name, Frozen: account.Frozen || account.FrozenAtHome, State: map[bool]string{false: "open", true: "closed"}[account.Closed]}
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
