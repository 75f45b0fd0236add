package report

import "kestrelsound.coop/islandline/charter"

// Write saves the network's reports in a directory.
func (n *Network) Write(dir string) error {
	return document{
		amounts: amounts{n.Charter.Currency}, of: n.Charter.Name, period: n.Period(), warnings: n.Faults,
		tables: []table{n.supply(), n.regions(), n.flights()},
	}.write(dir)
}

func (n *Network) supply() table {
	verdict := "yes"
	if len(n.Faults) > 0 {
		verdict = "NO"
	}
	return table{File: "supply", Title: "The supply", Columns: []string{"item", "value"}}.with([][]any{
		{"Period", n.Period()},
		{"Currency", n.Charter.Currency.Code},
		{"Issued", n.Issued},
		{"Booked by hand", n.ByHand},
		{"Balances", n.Balances},
		{"In flight", n.InFlight},
		{"Booked as lost", n.Loss},
		{"Corrected since", n.CorrectedSince},
		{"Difference", n.Difference()},
		{"Accounted for", verdict},
	})
}

func (n *Network) regions() table {
	columns := append(append([]string{"region"}, flowColumns...), "treasury", "members", "purses")
	var rows [][]any
	var points []point
	sums := make([]charter.Amount, len(columns)-1)
	for _, t := range n.Regions {
		cells := append(t.Flows.cells(), t.Treasury, t.Members, t.Purses)
		for i, value := range cells {
			sums[i] += value.(charter.Amount)
		}
		rows = append(rows, append([]any{n.name(t.Region)}, cells...))
		points = append(points, point{n.name(t.Region), t.Balances()})
	}
	total := []any{"Total"}
	for _, sum := range sums {
		total = append(total, sum)
	}
	return table{
		File: "regions", Title: "Money in each region", Columns: columns,
		Plot: barPlot("Closing balances, in "+n.Charter.Currency.Code, points, amounts{n.Charter.Currency}.number),
	}.with(append(rows, total))
}

func (n *Network) flights() table {
	var rows [][]any
	for _, f := range n.Flights {
		rows = append(rows, append([]any{n.name(f.Source), n.name(f.Destination), f.Value, f.Pending.Sum()}, f.Pending.cells()...))
	}
	return table{
		File: "in-flight", Title: "Money in flight, by age", Columns: append([]string{"from", "to", "in_flight", "pending"}, ageColumns...),
		Note: "What is in flight had not been credited. What is pending, and sorted by age, also has what had arrived unknown to its source.",
	}.with(rows)
}
