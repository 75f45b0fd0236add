package doctor_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/doctor"
	"kestrelsound.coop/islandline/internal/home"
)

func TestAClockIsJudgedByMostOfTheNodes(t *testing.T) {
	now := time.Date(2031, 5, 17, 9, 30, 0, 0, time.UTC)
	near, slow, fast := now.Add(time.Minute), now.Add(-time.Hour), now.Add(6*time.Minute)
	for want, stories := range map[doctor.Verdict][][]time.Time{
		doctor.OK:      {{near}, {slow, near, near}, {fast, near, slow}},
		doctor.Fault:   {{slow}, {fast}, {slow, near, slow}},
		doctor.Warning: {nil},
	} {
		for _, told := range stories {
			if found := doctor.Clock(now, told); found.Verdict != want {
				t.Errorf("told %v: %+v", told, found)
			}
		}
	}
}

func TestAStatusForSupportNamesNoMemberAndNoSum(t *testing.T) {
	status := client.Status{
		Issued: 7777, Balances: 7777, Writers: []client.Writer{{Address: "Morag"}},
		Peers:  []client.PeerStatus{{Region: "holm", Pending: 1, PendingAmount: 7777, Inflow: 7777}},
		Alarms: []client.Alarm{{Code: "over_budget", Detail: `"Morag" has used 80%`}, {Code: "cap_near", Detail: "7777"}, {Code: "clock_wrong", Detail: "an hour behind"}},
	}
	text, _ := json.Marshal(doctor.WithoutMembers(status))
	for word, want := range map[string]bool{"7777": false, "Morag": false, "over_budget": true, "an hour behind": true, "holm": true} {
		if strings.Contains(string(text), word) != want {
			t.Errorf("%s: %s", word, text)
		}
	}
}

func TestANodeOnLoopbackPassesOnlyIfItsWholeRegionIsThere(t *testing.T) {
	at := func(host string) home.Addresses {
		return home.Addresses{API: host + ":1", Peer: host + ":2", Link: host + ":3"}
	}
	with := func(peer string) *charter.Region { return &charter.Region{Nodes: []charter.Node{{Peer: peer + ":2"}}} }
	for i, story := range []struct {
		listen, public string
		region         *charter.Region
		want           doctor.Verdict
	}{
		{"localhost", "localhost", with("192.0.2.2"), doctor.Fault},
		{"127.0.0.1", "192.0.2.1", with("192.0.2.2"), doctor.Warning},
		{"127.0.1.1", "127.0.1.1", nil, doctor.Warning},
		{"127.0.0.1", "127.0.0.1", with("127.0.0.1"), ""},
		{"0.0.0.0", "192.0.2.1", with("192.0.2.2"), ""},
	} {
		var got doctor.Verdict
		for _, found := range doctor.Loopback(t.Context(), at(story.listen), at(story.public), story.region) {
			got += found.Verdict
		}
		if got != story.want {
			t.Errorf("story %d: %q, want %q", i, got, story.want)
		}
	}
}
