package api

import (
	"context"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/membersearch"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// membersInATurn take under a millisecond to search, so no payment waits longer behind a search.
const membersInATurn = 2048

func (s *officerAPI) addDeskRoutes() {
	serve(s.Server, route{pattern: "GET /v1/registry/searches/{id}", name: "search", summary: "Find, as a registrar, the members that your noted search asks for", access: member}, s.getFound)
	serve(s.Server, route{pattern: "GET /v1/notes", name: "notes", summary: "List the registrars' searches, statements, recoveries, freezes, thaws and closures", access: approver}, s.getNotes)
}

// notedSearch takes the text from the record, so that no search can differ from it. The record names one registrar, so only one may have signed.
func (s *officerAPI) notedSearch(ctx context.Context, idText string) (text string, err error) {
	id, malformed := order.ParseID(idText)
	found := false
	err = s.readAsRegistrar(ctx, func(view *store.View) {
		for _, decided := range view.Decisions(charter.Treasury, id, order.MaxBytes) {
			note, is := decided.Order.Body.(order.Note)
			if is && note.Errand == order.Search && decided.Receipt.Refusal == ledger.Accepted && s.isFresh(decided.Receipt.Time) && slices.Equal(decided.Signers, []charter.Key{bearer(ctx)}) {
				text, found = note.Text, true
			}
		}
	})
	if err == nil && (malformed != nil || !found) {
		err = refuse(client.CodeNotFound, "you have noted no search under that id in the last %d minutes", client.NoteLife/time.Minute).hint("first send an order of the kind note")
	}
	return text, err
}

func (s *officerAPI) getFound(ctx context.Context, in *struct {
	ID string `path:"id" doc:"The note's"`
}) (found client.Found, err error) {
	text, err := s.notedSearch(ctx, in.ID)
	if err != nil {
		return found, err
	}
	var slots []int
	if id, notAddress := s.localAccount(text); notAddress == nil {
		err = s.peek(ctx, func(view *store.View) error {
			if slot, exists := view.Slot(id); exists && id != charter.Treasury {
				slots, found.Count = []int{slot}, 1
			}
			return nil
		})
	} else {
		slots, found.Count, err = s.scanMembers(ctx, text)
	}
	if err != nil {
		return found, err
	}
	found.Members = []client.FoundMember{}
	err = s.readAsRegistrar(ctx, func(view *store.View) {
		for _, slot := range slots {
			for account := range view.AccountsFrom(uint32(slot)) {
				card := view.Card(slot)
				found.Members = append(found.Members, client.FoundMember{
					Address: s.address(account.ID), Name: account.Name, Number: string(card.Number), Phone: string(card.Phone), State: stateOf(view, account), Frozen: isFrozen(view, account),
				})
				break
			}
		}
	})
	return found, err
}

// scanMembers returns the slots of the best matches, and how many there are in all.
func (s *officerAPI) scanMembers(ctx context.Context, text string) (slots []int, count int, err error) {
	query, err := membersearch.ParseQuery(text)
	if err != nil {
		return nil, 0, refuse(client.CodeMalformed, "%v", err)
	}
	best, byCard := map[membersearch.Match][]int{}, make([]membersearch.Match, membersInATurn)
	for from, more := 1, true; more && err == nil; from += membersInATurn { // Slot 0 is the treasury's.
		err = s.peek(ctx, func(view *store.View) error {
			names := s.node.Names()
			more = from+membersInATurn < names.Len()
			clear(byCard)
			for slot, card := range view.Cards(from, membersInATurn) {
				byCard[slot-from] = query.MatchCard(card.Number, card.Phone)
			}
			for i := range min(membersInATurn, names.Len()-from) {
				if match := max(byCard[i], query.MatchName(names.In(from+i))); match != membersearch.None {
					if count++; len(best[match]) < client.MostFound {
						best[match] = append(best[match], from+i)
					}
				}
			}
			return nil
		})
	}
	slots = slices.Concat(best[membersearch.Wholly], best[membersearch.Partly])
	return slots[:min(len(slots), client.MostFound)], count, err
}

func (s *officerAPI) getNotes(ctx context.Context, in *struct {
	Before uint64 `query:"before" doc:"Unless 0, only notes with a smaller number"`
}) (page client.NotePage, err error) {
	page.Notes = []client.Note{}
	err = s.read(ctx, func(view *store.View) error {
		for note := range view.Notes(in.Before) {
			if page.More = len(page.Notes) == defaultPage; page.More {
				break
			}
			page.Notes = append(page.Notes, s.note(note))
		}
		return nil
	})
	return page, err
}

func (s *officerAPI) note(note ledger.Note) client.Note {
	out := client.Note{Number: note.Number, Time: note.Time, By: note.By, Errand: note.What(), Text: note.Text}
	if note.With != (charter.Key{}) {
		out.With = &note.With
	}
	if note.Errand != order.Search {
		out.Address, out.Name = s.address(note.Account), s.node.Names().Of(note.Account)
	}
	return out
}

// handover returns the recovery that waits for a second registrar, if it is just what its note says and could still be carried out.
func (s *officerAPI) handover(view *store.View, account charter.AccountID, lastRecovery order.ID) *client.Handover {
	note, found := view.LastHandover(account)
	if !found {
		return nil
	}
	draft, rest, err := order.Next(note.Draft)
	if err != nil || len(rest) > 0 || draft.CheckFor(s.node.Charter().Network, s.node.Region()) != nil || draft.Verify() != nil {
		return nil
	}
	region := s.regionIn(view.View)
	recovery, is := draft.Body.(order.Recover)
	asNoted := is && draft.Account == charter.Treasury && recovery.Account == account && slices.Equal(draft.Keys(), []charter.Key{note.By})
	_, taken, _ := view.Answered(draft)
	lapsed := taken || s.node.Now() > draft.NotAfter || s.node.EraEnded(&draft.Order) || draft.Generation != region.Generation
	if !asNoted || lapsed || recovery.Replaces != lastRecovery || !slices.Contains(region.Registrars, note.By) {
		return nil
	}
	return &client.Handover{Note: s.note(note), Key: recovery.Key, Order: note.Draft}
}

// handedTo returns the key of the last hand-over that was noted, if that is the account's last recovery.
func handedTo(view *store.View, account charter.AccountID, lastRecovery order.ID) *charter.Key {
	note, _ := view.LastHandover(account)
	draft, _, err := order.Next(note.Draft)
	if err != nil {
		return nil
	}
	if recovery, is := draft.Body.(order.Recover); is && draft.Digest() == lastRecovery {
		return &recovery.Key
	}
	return nil
}
