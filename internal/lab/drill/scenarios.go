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
	{"ebb", "4,000 payments a second, while two million exports are loaded on a drive and then settled.", ebb},
	{"market", "10,000 buyers pay one account in half a second, while the leader fails.", market},
	{"limbo", "500,000 exports race their cancels through a split, bad boats and wrong clocks.", limbo},
	{"rush", "Stranded exports are cancelled one to a request, 8,000 a second, while others pay.", rush},
	{"crumbs", "A drive is loaded while its exports are being cancelled, and loses a parcel of control.", crumbs},
	{"peak", "The highest rate that is held for a minute with p99 under 300 ms.", peak},
	{"overload", "Three times the peak, with junk and polling, and then an ordinary load.", overload},
	{"aged", "An ordinary load on a ledger of 20 million payments or more, with a restart, an emptied node and a blackout.", aged},
	{"storm", "Three regions trade for two minutes under every kind of fault.", storm},
	{"upgrade", "Three trading regions go from an older program to this one, under faults.", upgrade},
	{"fire", "All five nodes are destroyed under load, and the region is recovered from its follower.", fire},
	{"network", "Forty regions trade through a split, failures, boats and satellite windows.", wholeNetwork},
	{"windows", "Eight regions settle by short, thin, lossy satellite windows, relays and one boat.", windows},
}

// NeedsOwnNetwork reports whether the scenario must run in a process from sky.Isolated.
func (s Scenario) NeedsOwnNetwork(o Options) bool {
	return s.Name == "windows" || o.Regions > 0 && o.Network == "" || o.onMobile() || o.MTU > 0 && o.Network == ""
}
