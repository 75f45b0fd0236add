package survey

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// healthFile keeps what each region last answered. Losing it loses nothing else.
const healthFile = "health.json"

// A RegionHealth is what is known of one region, which may have been out of reach for weeks.
type RegionHealth struct {
	Region string `json:"region"`
	// Current means that it answered just now. Otherwise the next five are from when it last did.
	Current  bool         `json:"current"`
	Answered charter.Time `json:"answered,omitempty"`
	Ready    int          `json:"nodes_ready"`
	// AlarmsSeen is false if some node that answered did not tell of its alarms.
	AlarmsSeen bool          `json:"alarms_seen"`
	Alarms     []HealthAlarm `json:"alarms"`
	// Trouble is the verdict of "status" on a region that is unwell with no alarm.
	Trouble string `json:"trouble,omitempty"`
	// Heard is when a region that answers last had word from it, by link or by boat.
	Heard charter.Time `json:"heard,omitempty"`
	// Report is what it last signed, which may have come by boat. It is left out if the region has just told its alarms.
	Report *client.RegionReport `json:"report,omitempty"`
}

type HealthAlarm struct {
	Code    string         `json:"code"`
	Urgency client.Urgency `json:"urgency"`
	On      string         `json:"on"`
}

func (h RegionHealth) Healthy() bool {
	return h.Current && (h.AlarmsSeen || h.Report != nil) && len(h.Alarms)+len(h.reported()) == 0 && h.Trouble == ""
}

// AskEveryRegion returns an answer for each region of the surveyor's charter. A desk is not told when another
// region replaces a node, or a region is added, so it asks for the swaps and amendments. Those serve this run, and are not saved.
func (sv *Surveyor) AskEveryRegion(watchers []*keyring.Actor) ([]RegionStatus, error) {
	answers, err := sv.askRegions(watchers, nil)
	if err != nil {
		return nil, err
	}
	known, papers := sv.Charter, *sv.Papers
	notices, _ := sv.NoticesOf(sv.Ctx, ownRegionPatience, informants(known, watchers[0].Region.ID, answers)...)
	_ = papers.Amend(slices.DeleteFunc(notices, func(notice []byte) bool { return !charter.Changes(notice) })...) // It keeps what it has verified.
	sv.Charter = papers.Current
	return sv.askRegions(watchers, slices.DeleteFunc(answers, func(status RegionStatus) bool {
		return sv.hasOtherNodesThan(known, known.RegionNamed(status.Region).ID)
	}))
}

// informants are the regions that may know why a node of theirs is not ready, and one that is sound, which is the desk's own if it can be.
func informants(held *charter.Charter, own charter.RegionID, answers []RegionStatus) (regions []charter.RegionID) {
	var sound []charter.RegionID
	for i, status := range answers {
		if !slices.ContainsFunc(status.Nodes, func(node NodeAnswer) bool { return !node.Ready }) {
			sound = append(sound, held.Regions[i].ID)
		} else if status.Answers() {
			regions = append(regions, held.Regions[i].ID)
		}
	}
	if len(sound) > 0 {
		regions = append(regions, sound[max(slices.Index(sound, own), 0)])
	}
	return regions
}

// askRegions asks those that have yet to answer.
func (sv *Surveyor) askRegions(watchers []*keyring.Actor, answered []RegionStatus) ([]RegionStatus, error) {
	answers := make([]RegionStatus, len(sv.Charter.Regions))
	var asking sync.WaitGroup
	defer asking.Wait()
	for i := range sv.Charter.Regions {
		region := &sv.Charter.Regions[i]
		if at := slices.IndexFunc(answered, func(status RegionStatus) bool { return status.Region == region.Name }); at >= 0 {
			answers[i] = answered[at]
			continue
		}
		connected, err := sv.Connect(region.ID)
		if err != nil {
			return nil, err
		}
		own := slices.IndexFunc(watchers, func(by *keyring.Actor) bool { return by.Region.ID == region.ID })
		key := watchers[max(own, 0)].Key
		if key.Secret != nil {
			connected = connected.As(key.Secret)
		}
		asking.Go(func() {
			answers[i] = StatusOf(sv.Ctx, sv.Charter, &keyring.Actor{Client: connected, Key: key, Region: region})
		})
	}
	return answers, nil
}

// overseen judges a region by an overview as if that were all that there is to tell.
func (status RegionStatus) overseen() RegionStatus {
	status.Nodes = slices.Clone(status.Nodes)
	for i, node := range status.Nodes {
		status.Nodes[i].Full = node.Full || node.Overview != nil
	}
	return status.Judged()
}

func (sv *Surveyor) LastKnownHealth() map[string]RegionHealth {
	var kept []RegionHealth
	known := map[string]RegionHealth{}
	if text, err := durable.ReadFile(sv.Path(healthFile)); err == nil && json.Unmarshal(text, &kept) == nil {
		for _, health := range kept {
			known[health.Region] = health
		}
	}
	return known
}

func (sv *Surveyor) KeepHealth(all []RegionHealth) {
	text, err := json.Marshal(all)
	if err == nil {
		err = durable.WriteFile(sv.Path(healthFile), text, 0o600)
	}
	if err != nil {
		fmt.Fprintln(sv.Stderr, "islandline: these answers will not be remembered:", err)
	}
}

// Rank puts urgent alarms first, and regions that are known to be healthy last.
func (h RegionHealth) Rank() int {
	answered, reported := h.Alarms, h.reported()
	if h.GoesByReport() {
		answered = nil
	}
	switch {
	case len(answered) > 0 && answered[0].Urgency == client.Now, len(reported) > 0 && reported[0].Urgency == client.Now:
		return 0
	case len(answered)+len(reported) > 0:
		return 1
	case !h.Healthy():
		return 2
	}
	return 3
}

// Verdict says what the region's nodes answered, or what it has reported since.
func (h RegionHealth) Verdict(now charter.Time) string {
	switch reported := h.describeReport(now); {
	case reported == "":
		return h.describeAnswer()
	case h.GoesByReport():
		return "OUT OF REACH. " + reported
	case h.Current && len(h.Alarms) == 0 && h.Trouble == "":
		return reported
	default:
		return h.describeAnswer() + ". " + reported
	}
}

func (h RegionHealth) describeAnswer() string {
	var parts []string
	for _, raised := range h.Alarms {
		parts = append(parts, fmt.Sprintf("%s: %s on %s", DescribeUrgency(raised.Urgency), raised.Code, raised.On))
	}
	if !h.AlarmsSeen && (h.Report == nil || !h.Current) {
		parts = append(parts, "its own alarms are not shown to this key")
	}
	words := cmp.Or(strings.Join(parts, "; "), h.Trouble, "no alarm")
	switch {
	case h.Answered == 0:
		return "UNKNOWN: out of reach"
	case !h.Current:
		return "OUT OF REACH. Then: " + words
	}
	return words
}

func HealthOf(region string, status RegionStatus, now charter.Time) RegionHealth {
	nodes := status.Nodes
	health := RegionHealth{Region: region, Current: true, Answered: now, AlarmsSeen: true, Alarms: []HealthAlarm{}}
	for _, node := range nodes {
		if node.Ready {
			health.Ready++
		}
		health.AlarmsSeen = health.AlarmsSeen && (node.Error != "" || node.Full || node.Overview != nil)
	}
	out := Outages(nodes)
	for _, f := range Findings(nodes, func(node NodeAnswer) []client.Alarm { return slices.Concat(out(node), alarmCodes(node)) }) {
		health.Alarms = append(health.Alarms, HealthAlarm{Code: f.Code, Urgency: f.Urgency, On: f.Numbers()})
	}
	if overseen := status.overseen(); health.Healthy() && !overseen.Healthy {
		health.Trouble = overseen.Verdict
	}
	return health
}

// alarmCodes returns a node's alarms, without their details. A stranger is told only of two.
func alarmCodes(node NodeAnswer) (codes []client.Alarm) {
	raised := node.Alarms
	if node.Overview != nil {
		raised = node.Overview.Alarms
	} else if !node.Full && node.Fenced != "" {
		raised = []client.Alarm{{Code: "fenced"}}
	} else if !node.Full && node.DiskFull {
		raised = []client.Alarm{{Code: "disk_full"}}
	}
	for _, one := range raised {
		if one.Detail = ""; !slices.Contains(codes, one) {
			codes = append(codes, one)
		}
	}
	return codes
}
