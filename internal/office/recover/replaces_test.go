package recover

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestANewMachineMayReplaceASpareThatHadServed(t *testing.T) {
	if knownbug.StillFails(t, "recover-cannot-replace-a-spare-that-only-the-backup-swapped-in", "the charter does not name node 9") {
		return
	}
	var machine Machine
	machine.Folder, machine.Replaces = t.TempDir(), 6
	newcomer := &home.Home{Dir: t.TempDir(), Config: home.Config{Node: 9}}
	err := machine.offerCard(newcomer, &charter.Region{Name: "skerry", Spares: []charter.Node{{ID: 6}}})
	if strings.Contains(err.Error(), "does not name") {
		t.Error(err)
	}
}
