package audit

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// lostWords are what histories that a region may have lost signed about its members' purses in one peer.
type lostWords struct {
	openedBefore map[charter.AccountID]uint64 // as in an [order.Stop]
	// revoked are the keys that loads named. The peer opens no purse for a load that it refuses or holds, and so lists none of them.
	revoked map[charter.AccountID][]charter.KeyHash
}

// readLostWords goes through the slices that come with a peer's inward pages.
func readLostWords(known *charter.Charter, ours past, theirs []filedPage) (lostWords, []Missing) {
	words := lostWords{map[charter.AccountID]uint64{}, map[charter.AccountID][]charter.KeyHash{}}
	pages := cursor{known: known, unread: theirs}
	var verifier certificate.Verifier
	var own certificate.Slice
	for ours.forgotBelow > 0 && len(pages.unread) > 0 {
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
			lost := ours.cause(certificate.Entry{Index: own.Records().First}) == forgotten
			if addressed && lost && own.Checkpoint().Epoch >= known.Region(stream.Source).FirstEpoch {
				words.add(&own)
			}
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

func (w lostWords) add(s *certificate.Slice) {
	note := func(account charter.AccountID, position int) {
		downtime := s.Checkpoint().Outages.DowntimeAt(s.Records().First + uint64(position))
		w.openedBefore[account] = max(w.openedBefore[account], downtime+1)
	}
	for i, record := range s.Controls() {
		if change, is := record.(certificate.VisitorChange); is {
			note(change.Home, i)
		}
	}
	for i, export := range s.Exports() {
		if namesRevoked(export) {
			note(export.Payer, i)
			w.revoked[export.Payer] = union(w.revoked[export.Payer], export.Revoked)
		}
	}
}

// addTo returns the peer's purses with the keys that loads named, in the order of their accounts.
func (w lostWords) addTo(purses []certificate.PurseKeys) []certificate.PurseKeys {
	all := map[charter.AccountID]certificate.PurseKeys{}
	for _, purse := range purses {
		all[purse.Home] = purse
	}
	for account, revoked := range w.revoked {
		purse := all[account]
		purse.Home = account
		named := union(purse.Hashes, revoked)
		purse.Hashes = named[:min(len(named), order.MaxStoppedHashes)]
		purse.Incomplete = purse.Incomplete || len(named) > len(purse.Hashes)
		all[account] = purse
	}
	return slices.SortedFunc(maps.Values(all), func(a, b certificate.PurseKeys) int { return cmp.Compare(a.Home, b.Home) })
}

func union(a, b []charter.KeyHash) []charter.KeyHash {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
