package recovery

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/order"
)

// lostWords are what histories that a region may have lost signed about its members' purses in one peer.
type lostWords struct {
	purses map[charter.AccountID]lostPurse
	// revoked are the keys that loads named. The peer opens no purse for a load that it refuses or holds, and so lists none of them.
	revoked map[charter.AccountID][]charter.KeyHash
	// doubted are those that loads named under keys which are now void.
	doubted map[charter.AccountID][]charter.KeyHash
}

type lostPurse struct {
	openedBefore uint64 // as in an [order.Stop]
	proved       bool   // by keys that are in force
}

// notePurse takes no time from void keys once others have given one.
func (w lostWords) notePurse(account charter.AccountID, openedBefore uint64, proved bool) {
	switch was := w.purses[account]; {
	case proved == was.proved:
		w.purses[account] = lostPurse{max(was.openedBefore, openedBefore), proved}
	case proved:
		w.purses[account] = lostPurse{openedBefore, proved}
	}
}

// readLostWords goes through the slices that come with a peer's inward pages.
func readLostWords(known *charter.Charter, ours audit.Past, theirs []filedPage) (lostWords, []Missing) {
	words := lostWords{map[charter.AccountID]lostPurse{}, map[charter.AccountID][]charter.KeyHash{}, map[charter.AccountID][]charter.KeyHash{}}
	pages := cursor{known: known, unread: theirs}
	var verifier certificate.Verifier
	var own certificate.Slice
	for ours.ForgotBelow > 0 && len(pages.unread) > 0 {
		pages.turnPage()
		if pages.missing != nil {
			break
		}
		for _, raw := range pages.page.slices {
			if certificate.Reopen(raw, &own) != nil || !speaksOfKeys(&own) || verifier.Slice(known, raw, &own) != nil {
				continue
			}
			stream := own.Stream()
			addressed := stream.Source == pages.page.Peer && stream.Destination == pages.page.Region
			first := own.Records().First
			if !addressed || first >= ours.ForgotBelow {
				continue
			}
			// A cure says all true words again, but a loss may have come before they arrived.
			words.add(&own, first < ours.RobbedBelow || own.Checkpoint().Epoch < known.Region(stream.Source).FirstEpoch)
		}
	}
	return words, pages.missing
}

// speaksOfKeys spares the signatures of most slices from being checked.
func speaksOfKeys(s *certificate.Slice) bool {
	return s.Stream().Kind == certificate.Controls || slices.ContainsFunc(s.Exports(), namesRevoked)
}

func namesRevoked(e certificate.Export) bool {
	return isLoad(e.Purpose) && e.Payer != charter.Treasury && len(e.Revoked) > 0
}

func (w lostWords) add(s *certificate.Slice, void bool) {
	named := w.revoked
	if void {
		named = w.doubted
	}
	note := func(account charter.AccountID, position int) {
		downtime := s.Checkpoint().Outages.DowntimeAt(s.Records().First + uint64(position))
		w.notePurse(account, downtime+1, !void)
	}
	for i, record := range s.Controls() {
		if change, is := record.(certificate.VisitorChange); is {
			note(change.Home, i)
		}
	}
	for i, export := range s.Exports() {
		if namesRevoked(export) {
			note(export.Payer, i)
			named[export.Payer] = union(named[export.Payer], export.Revoked)
		}
	}
}

// addTo returns the peer's purses with the keys that loads named, in the order of their accounts.
func (w lostWords) addTo(purses []certificate.PurseKeys) []certificate.PurseKeys {
	all := map[charter.AccountID]certificate.PurseKeys{}
	for _, purse := range purses {
		all[purse.Home] = purse
	}
	for account := range w.purses {
		purse := withNames(all[account], w.revoked[account])
		purse.Home = account
		purse.Doubted = union(purse.Doubted, w.doubted[account])
		all[account] = purse
	}
	return slices.SortedFunc(maps.Values(all), func(a, b certificate.PurseKeys) int { return cmp.Compare(a.Home, b.Home) })
}

// withNames adds revoked keys to a purse, as far as a stop can hold them.
func withNames(purse certificate.PurseKeys, revoked []charter.KeyHash) certificate.PurseKeys {
	named := union(purse.Hashes, revoked)
	purse.Hashes = named[:min(len(named), order.MaxStoppedHashes)]
	purse.Incomplete = purse.Incomplete || len(named) > len(purse.Hashes)
	return purse
}

func union(a, b []charter.KeyHash) []charter.KeyHash {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
