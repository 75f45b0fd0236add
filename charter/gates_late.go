package charter

// These gates hold in a region once it has activated that level.
const (
	// GateDatedRefunds refuses a refund that does not give its line's time.
	GateDatedRefunds = Level4

	// GateUnconfirmedStarts begins an era at each start whose date three clocks do not bear out.
	GateUnconfirmedStarts = Level4
)
