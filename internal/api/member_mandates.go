package api

import (
	"context"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// mostMandateNames bounds a list to which any member can add.
const mostMandateNames = 100

func (s *memberAPI) addMandateRoutes() {
	serve(s.Server, s.reading("/v1/accounts/{address}/mandates", "mandates", "List the mandates that an account has given, and what each has taken"), s.getMandates)
	serve(s.Server, s.reading("/v1/accounts/{address}/collections", "collections", "List the mandates that an account holds, and what became of a period's collection under each"), s.getCollections)
	s.addCollectionRoute()
}

// getMandates names no payee, since giving mandates would then buy any number of names.
func (s *memberAPI) getMandates(ctx context.Context, in *AddressParam) (client.MandatePage, error) {
	page := client.MandatePage{Mandates: []client.Mandate{}}
	err := s.readAccount(ctx, in.Address, func(view *store.View, account ledger.Account) error {
		for _, m := range view.Mandates(account.ID) {
			page.Mandates = append(page.Mandates, s.mandate(&m, func(order.Period) bool { return true }))
		}
		return nil
	})
	page.Now = s.node.Now()
	return page, err
}

type collectionsQuery struct {
	AddressParam
	Name   string `query:"name" doc:"As the mandates spell it. With none, the answer lists the names"`
	Period string `query:"period" doc:"Such as 2027-01. The default is each mandate's present one"`
	From   string `query:"from" doc:"The first payer's address. They come in order of number"`
}

func (s *memberAPI) getCollections(ctx context.Context, in *collectionsQuery) (page client.MandatePage, err error) {
	var asked order.Period
	var from charter.AccountID
	if in.Period != "" {
		if asked, err = order.ParsePeriod(in.Period); err != nil {
			return page, refuse(client.CodeMalformed, "%.200v", err)
		}
	}
	if in.From != "" {
		if from, err = s.localAccount(in.From); err != nil {
			return page, err
		}
	}
	err = s.readAccount(ctx, in.Address, func(view *store.View, payee ledger.Account) error {
		page = s.mandatesTo(view, payee.ID, in.Name, from, asked)
		return nil
	})
	return page, err
}

func (s *memberAPI) mandatesTo(view *store.View, payee charter.AccountID, name string, from charter.AccountID, asked order.Period) client.MandatePage {
	page := client.MandatePage{Now: s.node.Now(), Mandates: []client.Mandate{}}
	if name == "" {
		page.Names = view.MandateNames(payee, mostMandateNames)
		return page
	}
	shows := func(period order.Period) bool {
		return period == asked || asked == order.Period{} && period == period.Every.At(page.Now)
	}
	for m, payerName := range view.MandatesTo(payee, name, from) {
		if len(page.Mandates) == client.MaxPage {
			page.Next = s.address(m.Payer)
			break
		}
		shown := s.mandate(&m, shows)
		shown.PayerName = payerName
		page.Mandates = append(page.Mandates, shown)
	}
	return page
}

func (s *memberAPI) mandate(m *ledger.Mandate, shows func(order.Period) bool) client.Mandate {
	shown := client.Mandate{
		Payer: s.address(m.Payer), Payee: s.address(m.Payee), Name: m.Name, Cap: m.Cap, Every: m.Every,
		Given: m.Given, Ended: m.Ended, Total: m.Total, Forgotten: m.Forgotten(), Taken: []client.Collection{},
	}
	for _, taken := range m.Taken {
		if shows(taken.Period) {
			shown.Taken = append(shown.Taken, collectionOf(taken))
		}
	}
	if m.Why != ledger.Accepted {
		shown.Missed = new(collectionOf(m.Missed))
		shown.Missed.Refusal = client.Code(m.Why.Code())
	}
	return shown
}

func collectionOf(c ledger.Collection) client.Collection {
	return client.Collection{Period: c.Period, Amount: c.Amount, Time: c.Time, Order: c.Order}
}
