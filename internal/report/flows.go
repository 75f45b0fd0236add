package report

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Flows explain a change of balance. Each is signed as its lines are, so they add up to [Flows.Closing].
type Flows struct {
	Opening, Issued              charter.Amount
	Received, Paid               charter.Amount // within the region, refunds included
	Imported, Exported, Returned charter.Amount // with other regions, refunds and purses included
	Corrected                    charter.Amount
}

// Closing returns the balance after the flows.
func (f Flows) Closing() charter.Amount {
	return f.Opening + f.Issued + f.Received + f.Paid + f.Imported + f.Exported + f.Returned + f.Corrected
}

func (f *Flows) add(line *ledger.Posting, abroad bool) {
	switch {
	case line.Kind == ledger.Issued:
		f.Issued += line.Amount
	case line.Kind == ledger.Corrected:
		f.Corrected += line.Amount
	case line.Kind == ledger.Exported:
		f.Exported += line.Amount
	case line.Kind == ledger.Returned:
		f.Returned += line.Amount
	case abroad:
		f.Imported += line.Amount
	case line.Amount > 0:
		f.Received += line.Amount
	default:
		f.Paid += line.Amount
	}
}

// A Day is the part of one date that lies in the period.
type Day struct {
	Date             time.Time // as its midnight in UTC
	Region, Treasury Flows
}
