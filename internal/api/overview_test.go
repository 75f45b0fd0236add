package api_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

func TestAnotherRegionsOverseersAreToldTheCodesOfAlarmsAndNothingMore(t *testing.T) {
	r := start(t)
	for _, config := range r.Configs {
		must(0, os.Mkdir(filepath.Join(config.DataDir, "set-aside-1"), 0o700))(t)
	}
	abroad := r.Network.Regions[2]
	for _, secret := range []*charter.Secret{abroad.Operator, abroad.Treasurer} {
		status := must(r.client.As(secret).Status(r.ctx))(t)
		if status.Full || status.Issued != 0 || status.Alarms != nil || status.Overview == nil {
			t.Fatalf("%+v", status)
		}
		told := status.Overview.Alarms
		if at := slices.IndexFunc(told, func(a client.Alarm) bool { return a.Code == "store_set_aside" }); at < 0 || told[at].Detail != "" || told[at].Urgency != client.Today {
			t.Errorf("%+v", told)
		}
	}
	for _, asker := range []*client.Client{r.client, r.as(alice), r.client.As(abroad.Registrars[0]), r.client.As(charter.NewSecret())} {
		if status := must(asker.Status(r.ctx))(t); status.Overview != nil {
			t.Errorf("a stranger is told %+v", status.Overview)
		}
	}
}
