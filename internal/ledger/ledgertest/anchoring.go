package ledgertest

import (
	"os"

	"kestrelsound.coop/islandline/internal/ledger"
)

func init() { ledger.Anchoring = os.Getenv("ANCHORS") != "" }
