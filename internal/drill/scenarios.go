package drill

import "context"

// A Scenario is one story told to a network.
type Scenario struct {
	Name, Summary string
	play          func(context.Context, *Drill) error
}

// Scenarios lists every drill.
var Scenarios = []Scenario{
	{"steady", "4,000 payments a second for a minute.", steady},
	{"flood", "The same, while 30 million certificates arrive on drives.", flood},
	{"market", "10,000 buyers pay one account in half a second, while the leader fails.", market},
	{"limbo", "500,000 exports race their cancels through a split, bad boats and wrong clocks.", limbo},
}

// Named returns the scenario with that name.
func Named(name string) (Scenario, bool) {
	for _, scenario := range Scenarios {
		if scenario.Name == name {
			return scenario, true
		}
	}
	return Scenario{}, false
}
