package node

import (
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

func (n *Node) suspensionAlarms(view ledger.View, raise func(code, format string, args ...any)) {
	all, region := view.Suspensions(), n.Charter().Region(n.Region())
	name := func(keys ...charter.Key) string {
		var names []string
		for _, key := range keys {
			names = append(names, strings.TrimSpace(strings.Join(region.OfficesOf(key), " and ")+" "+key.String()))
		}
		return strings.Join(names, ", and ")
	}
	for _, s := range all.Standing {
		raise("officer_suspended", "%s has been suspended since %s (suspension %d of that key), by %s",
			name(s.Officer), s.Since.UTC().Format("2006-01-02 15:04 MST"), s.Number, name(s.By...))
	}
	for _, request := range all.Requests {
		if request.Waits(n.Now()) {
			raise("suspension_asked", "%s still serves, though %s has asked that the key be suspended", name(request.Officer), name(request.By))
		}
	}
}
