package outbox

import (
	"context"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

// A recall empties a purse and ends its allowance, and names no version of either.
// So before a forgotten one is signed afresh, the account is asked what has been ordered since.

// loadedSuffix ends the file of a kept recall once this folder has loaded that purse again, which a restore may forget too.
const loadedSuffix = ".loaded.order"

const codeNoPurse client.Code = "no_purse"

// loadsAgain reports whether an order loads the purse that an earlier one recalled.
func loadsAgain(later, earlier *order.Signed) bool {
	load, loads := later.Body.(order.LoadPurse)
	return loads && later.Region == earlier.Region && later.Account == earlier.Account && earlier.Body == order.Body(order.SendHome{Region: load.Region})
}

// noteLoad is for a kept recall. If it fails, the account's history may still tell.
func (kept uncopiedOrder) noteLoad() {
	if kept.isLoaded() {
		return
	}
	loaded := kept
	loaded.path = strings.TrimSuffix(kept.path, ".order") + loadedSuffix
	if loaded.write() == nil {
		kept.forget()
	}
}

func (kept uncopiedOrder) isLoaded() bool { return strings.HasSuffix(kept.path, loadedSuffix) }

// recallAfresh is signAfresh for a recall. forgotten is the line that says which.
func (r *Repeater) recallAfresh(by *keyring.Actor, kept uncopiedOrder, recall order.SendHome, forgotten string) error {
	var left order.Body
	account, err := by.Client.Account(r.Patience(), kept.Account)
	if err == nil {
		left, err = r.leftOfRecall(by, kept, recall, account)
	}
	if err != nil {
		return failure.Newf("%s\nIt did not say what has been ordered since: %v", forgotten, err)
	}
	if left == nil {
		kept.forget()
		return r.Report(struct{}{}, "%s\nIt is not given again, since it would undo a later load or allowance.", forgotten)
	}
	receipt, err := r.Send(by, Flags{}, left)
	if err != nil {
		f := failure.Of(err)
		f.Message = forgotten + "\n" + f.Message
		if f.Code == codeNoPurse && (account.Fenced || slices.Contains(account.Unreconciled, r.RegionName(recall.Region))) {
			return f.Hinting(`its load may be forgotten too, so the recall is kept. Run "islandline resend" again once the trustees have reconciled the region`)
		}
		if f.Answer == client.Refused || IsUnconfirmed(err) { // The new order is then kept in its place.
			kept.forget()
		}
		return f
	}
	kept.forget()
	if left != kept.Body {
		return r.Report(receipt, "%s\nThe purse has been loaded since, so only its allowance is ended again.", forgotten)
	}
	return r.reportRepeated(kept, receipt)
}

// leftOfRecall returns what is still to be done for a forgotten recall: all of it, only the end of
// the allowance if the purse has been loaded since, or nil.
func (r *Repeater) leftOfRecall(by *keyring.Actor, kept uncopiedOrder, recall order.SendHome, account client.Account) (order.Body, error) {
	ctx, abroad := r.Patience(), r.RegionName(recall.Region)
	allows := slices.ContainsFunc(account.Standing, func(s client.Standing) bool {
		return s.From == account.Address && s.To == abroad && !s.Ended
	})
	end := kept.Order
	end.Body = order.EndStanding(recall)
	if allows {
		if version, err := by.Seen(ctx, end); err != nil || version.Time() > kept.applied {
			return nil, err // The allowance is a later one.
		}
	}
	loaded, err := r.loadedSince(ctx, by, kept.Account, recall.Region, kept.applied)
	switch {
	case err != nil:
		return nil, err
	case !loaded && !kept.isLoaded():
		return recall, nil
	case allows:
		return end.Body, nil
	}
	return nil, nil
}

// loadedSince counts neither a top-up, which no order makes, nor a forgotten load that the trustees have booked.
func (r *Repeater) loadedSince(ctx context.Context, by *keyring.Actor, account charter.AccountID, abroad charter.RegionID, since charter.Time) (bool, error) {
	loads := func(line client.Line) bool {
		purse, _ := r.Charter.ParseAddress(line.Counterparty)
		return line.Kind == client.KindExported && line.Purpose == client.PurposeLoad && line.Order != order.ID{} && purse.Region == abroad
	}
	for query := (client.HistoryQuery{From: since + 1, NewestFirst: true, Limit: client.MaxPage}); ; {
		page, err := by.History(ctx, account, query)
		if found := slices.ContainsFunc(page.Lines, loads); err != nil || found || !page.More || len(page.Lines) == 0 {
			return found, err
		}
		oldest := page.Lines[len(page.Lines)-1]
		query.Before, query.History = oldest.Seq, oldest.History
	}
}
