package drill

import (
	"slices"

	"kestrelsound.coop/islandline/internal/drill/measure"
	"kestrelsound.coop/islandline/internal/drill/record"
)

// figuresOfEachWay reports the orders that tills relayed apart from those that phones
// sent. There are none unless some were relayed.
func figuresOfEachWay(r *record.Record, span measure.Span) Figures {
	if !slices.ContainsFunc(r.Visits, func(v record.Visit) bool { return v.Relayed }) {
		return nil
	}
	return append(figuresOfOneWay(r, span, "relayed_", true), figuresOfOneWay(r, span, "direct_", false)...)
}

func figuresOfOneWay(r *record.Record, span measure.Span, prefix string, relayed bool) Figures {
	orders := slices.DeleteFunc(slices.Clone(r.Orders), func(o record.Order) bool { return o.Relayed != relayed })
	visits := slices.DeleteFunc(slices.Clone(r.Visits), func(v record.Visit) bool { return v.Relayed != relayed })
	l := measure.Payments(orders, span)
	screens := measure.Phones(&record.Record{Visits: visits}, span)
	return Figures{
		{prefix + "acknowledged", l.Acknowledged}, {prefix + "unanswered", l.Unanswered},
		{prefix + "p50_ms", l.P50}, {prefix + "p99_ms", l.P99}, {prefix + "worst_window_p99_ms", l.WorstWindowP99},
		{prefix + "round_trips", screens.RoundTrips},
	}
}
