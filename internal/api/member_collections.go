package api

import (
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
	"kestrelsound.coop/islandline/internal/sheet/collection"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

const (
	// A member's file is read in one turn at a core, and has room for 2,000 rows of 32 bytes. A treasury's has room for 500,000.
	maxMemberCollectionBytes, maxTreasuryCollectionBytes = 64 << 10, 16 << 20
	// mostRowsShown is as many as a page can draw at once.
	mostRowsShown = 1000
)

// A CollectionPlan is a payee's file, as it stands against the ledger.
type CollectionPlan struct {
	Titles    []string         `json:"titles" doc:"The lines that were taken for titles or a header"`
	Name      string           `json:"name" doc:"As the mandates spell it"`
	Due       collection.Tally `json:"due"`
	Collected collection.Tally `json:"collected"`
	Barred    collection.Tally `json:"barred" doc:"The rows that their mandates do not allow"`
	Rows      []collection.Row `json:"rows" doc:"Up to 1,000, and first those that have a detail"`
	Lines     int              `json:"lines" doc:"How many rows the file has"`
	Parts     []PayrollPart    `json:"parts" doc:"The orders that collect the rows which are due. There are none if there is an obstacle"`
	Obstacle  string           `json:"obstacle,omitempty"`
}

func (s *memberAPI) addCollectionRoute() {
	text := func(name, description string) *huma.Param {
		return &huma.Param{Name: name, In: "query", Schema: &huma.Schema{Type: huma.TypeString}, Description: description}
	}
	treasuryPlans := schedule.NewTurns(1)
	s.handle(route{
		pattern: "POST /v1/accounts/{address}/collections", name: "collection", access: member, streams: true, takes: binaryType, gives: CollectionPlan{},
		summary: "Find the state of each row of a payee's spreadsheet, and the orders that collect the rest. It changes nothing",
	}, func(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
		return s.previewCollection(ctx, w, r, treasuryPlans)
	}, addressInPath(), text("name", "The mandates' name"), text("period", "Such as 2027-01"), text("amount_column", `The heading of the sums, if it is not "amount"`))
}

func (s *memberAPI) previewCollection(ctx context.Context, w http.ResponseWriter, r *http.Request, treasuryPlans *schedule.Turns) error {
	ctx, cancel := context.WithTimeout(ctx, payrollTimeout)
	defer cancel()
	var payee charter.AccountID
	err := s.readAccount(ctx, r.PathValue("address"), func(_ *store.View, account ledger.Account) error { payee = account.ID; return nil })
	if err != nil {
		return err
	}
	most, turns := int64(maxMemberCollectionBytes), (*schedule.Turns)(nil)
	if payee == charter.Treasury {
		most, turns = maxTreasuryCollectionBytes, treasuryPlans
	}
	content, err := s.readBody(w, r, most)
	if err != nil {
		return err
	}
	defer s.arriving.Leave(s.arriving.Enter(httpd.HostOf(ctx), int64(len(content)), cancel))
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * payrollTimeout))
	var plan CollectionPlan
	err = limited(ctx, turns, func() (err error) {
		plan, err = s.planCollection(ctx, payee, content, r.URL.Query())
		return err
	})
	if !s.second(ctx) || ctx.Err() != nil {
		return errBusy
	} else if err != nil {
		return err
	}
	return streamJSON(w, plan)
}

func (s *memberAPI) planCollection(ctx context.Context, payee charter.AccountID, content []byte, query url.Values) (CollectionPlan, error) {
	network := s.node.Charter()
	var file *collection.File
	parse := func() (err error) {
		file, err = collection.Read(collection.Source{
			Content: content, AmountHeading: query.Get("amount_column"), Name: query.Get("name"), Period: query.Get("period"),
			Payee: charter.Address{Region: s.node.Region(), Account: payee},
		}, network, network.ParseAddress)
		if _, is := errors.AsType[sheet.UnnamedAmounts](err); is {
			return refuse(client.CodeMalformed, "%v. Give the heading of the sums to collect", err).hint("that is the parameter amount_column")
		} else if err != nil {
			return refuse(client.CodeMalformed, "%v", err)
		}
		return nil
	}
	var err error
	if payee == charter.Treasury { // Its file is too long for a turn, and a node plans one at a time.
		err = parse()
	} else {
		err = s.work(ctx, parse)
	}
	if err == nil {
		err = file.Assess(ctx, func(ctx context.Context, q client.MandateQuery) (client.MandatePage, error) {
			return s.getCollections(ctx, &collectionsQuery{AddressParam{s.address(payee)}, q.Name, q.Period.String(), q.From})
		}, func(int) {})
	}
	if err != nil {
		return CollectionPlan{}, err
	}
	return planOf(file), nil
}

func planOf(file *collection.File) CollectionPlan {
	plan := CollectionPlan{Titles: []string{}, Name: file.Name, Lines: len(file.Rows), Parts: []PayrollPart{}}
	plan.Due, plan.Collected, plan.Barred = file.Tallies()
	for _, title := range file.Titles {
		plan.Titles = append(plan.Titles, fmt.Sprintf("%.80s", title.Text()))
	}
	for _, hasDetail := range []bool{true, false} {
		for _, row := range file.Rows {
			if (row.Detail != "") == hasDetail && len(plan.Rows) < mostRowsShown {
				plan.Rows = append(plan.Rows, row)
			}
		}
	}
	if err := file.Obstacle(); err != nil {
		plan.Obstacle = err.Error()
		return plan
	}
	for _, part := range file.Parts() {
		plan.Parts = append(plan.Parts, PayrollPart{Body: order.AppendBody(nil, part)})
	}
	return plan
}
