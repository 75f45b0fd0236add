package cli

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestTheAuditNoticesPaymentsThatALostVolumeHoldsUp(t *testing.T) {
	network := ledgertest.New(2)
	home, away := network.Ledgers[0], network.Ledgers[1]
	ada, cai := home.Member("ada", 100), away.Member("cai", 0)
	audited := func(status client.Status) auditResult {
		status.Region = network.Charter.RegionName(away.ID)
		result := auditResult{Report: audit.Statements(network.Charter, append(home.Notices(), away.Notices()...)), statuses: []client.Status{status}}
		result.HeldUp = result.findHeldUp()
		return result
	}
	lacking := client.Status{LackedVolumes: make([]client.Volumes, 1)}
	if result := audited(lacking); len(result.HeldUp) > 0 {
		t.Errorf("with nothing pending it says %v", result.HeldUp)
	}

	away.AsTrustees(order.SetCap{Source: home.ID, Cap: 50})
	ada.Pay(cai, 100)
	network.Settle()
	if result := audited(client.Status{}); len(result.HeldUp) > 0 {
		t.Errorf("with every volume at hand it says %v", result.HeldUp)
	}
	if result := audited(lacking); len(result.HeldUp) != 1 || result.isHeldUp() {
		t.Errorf("with a volume lacking it says %v", result.HeldUp)
	}
	lacking.Alarms = []client.Alarm{{Code: "history_needed", Detail: "they stay pending"}}
	if result := audited(lacking); len(result.HeldUp) != 1 || !strings.Contains(auditCommand{}.verdictOn(result), "CANNOT SETTLE") {
		t.Errorf("with the alarm it says %v, and %q", result.HeldUp, auditCommand{}.verdictOn(result))
	}
}
