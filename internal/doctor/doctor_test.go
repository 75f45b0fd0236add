package doctor_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/doctor"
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
