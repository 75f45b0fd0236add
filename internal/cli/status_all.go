package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// healthFile keeps what each region last answered. Losing it loses nothing else.
const healthFile = "health.json"

// A regionHealth is what is known of one region, which may have been out of reach for weeks.
type regionHealth struct {
	Region string `json:"region"`
	// Current means that it answered just now. Otherwise the next five are from when it last did.
	Current  bool         `json:"current"`
	Answered charter.Time `json:"answered,omitempty"`
	Ready    int          `json:"nodes_ready"`
	// AlarmsSeen is false if some node that answered did not tell of its alarms.
	AlarmsSeen bool          `json:"alarms_seen"`
	Alarms     []healthAlarm `json:"alarms"`
	// Trouble is the verdict of "status" on a region that is unwell with no alarm.
	Trouble string `json:"trouble,omitempty"`
	// Heard is when a region that answers last had word from it, by link or by boat.
	Heard charter.Time `json:"heard,omitempty"`
}

type healthAlarm struct {
	Code    string         `json:"code"`
	Urgency client.Urgency `json:"urgency"`
	On      string         `json:"on"`
}

func (h regionHealth) healthy() bool {
	return h.Current && h.AlarmsSeen && len(h.Alarms) == 0 && h.Trouble == ""
}

// showAll asks every region with the key of one region's operator or treasurer.
func (s *session) showAll() error {
	watchers, err := s.watchers(operator, treasurer)
	if err != nil {
		return err
	}
	answers, err := s.askEveryRegion(watchers)
	if err != nil {
		return err
	}
	now, known := charter.TimeOf(time.Now()), s.lastKnownHealth()
	var all []regionHealth
	for i, region := range s.charter.Regions {
		health := known[region.Name]
		health.Region, health.Current = region.Name, false
		if slices.ContainsFunc(answers[i].Nodes, func(node nodeAnswer) bool { return node.Error == "" }) {
			health = healthOf(region.Name, answers[i], now)
		}
		health.Heard = max(health.Heard, lastHeard(region.ID, answers))
		if all = append(all, health); !health.healthy() {
			err = errFinding
		}
	}
	s.keepHealth(all)
	slices.SortStableFunc(all, func(a, b regionHealth) int { return cmp.Compare(a.rank(), b.rank()) })
	return cmp.Or(s.report(all, "%s", describeHealth(all, now)), err)
}

func (s *session) askEveryRegion(watchers []*actor) ([]regionStatus, error) {
	answers := make([]regionStatus, len(s.charter.Regions))
	var asking sync.WaitGroup
	defer asking.Wait()
	for i := range s.charter.Regions {
		region := &s.charter.Regions[i]
		connected, err := s.connect(region.ID)
		if err != nil {
			return nil, err
		}
		own := slices.IndexFunc(watchers, func(by *actor) bool { return by.region.ID == region.ID })
		if secret := watchers[max(own, 0)].key.Secret; secret != nil {
			connected = connected.As(secret)
		}
		asking.Go(func() { answers[i] = statusOf(s.ctx, s.charter, &actor{Client: connected, region: region}) })
	}
	return answers, nil
}

func healthOf(region string, status regionStatus, now charter.Time) regionHealth {
	nodes := status.Nodes
	health := regionHealth{Region: region, Current: true, Answered: now, AlarmsSeen: true, Alarms: []healthAlarm{}}
	for _, node := range nodes {
		if node.Ready {
			health.Ready++
		}
		health.AlarmsSeen = health.AlarmsSeen && (node.Error != "" || node.Full || node.Overview != nil)
	}
	out := outages(nodes)
	for _, f := range findings(nodes, func(node nodeAnswer) []client.Alarm { return slices.Concat(out(node), alarmCodes(node)) }) {
		health.Alarms = append(health.Alarms, healthAlarm{Code: f.Code, Urgency: f.Urgency, On: f.numbers()})
	}
	if overseen := status.overseen(); health.healthy() && !overseen.Healthy {
		health.Trouble = overseen.Verdict
	}
	return health
}

// overseen judges a region by an overview as if that were all that there is to tell.
func (status regionStatus) overseen() regionStatus {
	status.Nodes = slices.Clone(status.Nodes)
	for i, node := range status.Nodes {
		status.Nodes[i].Full = node.Full || node.Overview != nil
	}
	return status.judged()
}

// alarmCodes returns a node's alarms, without their details. A stranger is told only of two.
func alarmCodes(node nodeAnswer) (codes []client.Alarm) {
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

func lastHeard(region charter.RegionID, answers []regionStatus) (heard charter.Time) {
	for _, status := range answers {
		for _, node := range status.Nodes {
			for _, peer := range node.Peers {
				if peer.ID == region {
					heard = max(heard, peer.LastHeard)
				}
			}
		}
	}
	return heard
}

func (s *session) lastKnownHealth() map[string]regionHealth {
	var kept []regionHealth
	known := map[string]regionHealth{}
	if text, err := durable.ReadFile(s.path(healthFile)); err == nil && json.Unmarshal(text, &kept) == nil {
		for _, health := range kept {
			known[health.Region] = health
		}
	}
	return known
}

func (s *session) keepHealth(all []regionHealth) {
	text, err := json.Marshal(all)
	if err == nil {
		err = durable.WriteFile(s.path(healthFile), text, 0o600)
	}
	if err != nil {
		fmt.Fprintln(s.stderr, "islandline: these answers will not be remembered:", err)
	}
}

// rank puts urgent alarms first, and regions that are known to be healthy last.
func (h regionHealth) rank() int {
	switch {
	case len(h.Alarms) > 0 && h.Alarms[0].Urgency == client.Now:
		return 0
	case len(h.Alarms) > 0:
		return 1
	case !h.healthy():
		return 2
	}
	return 3
}

func describeHealth(all []regionHealth, now charter.Time) string {
	var p page
	p.line("region\tanswered\tlast word\tready\thealth")
	for _, h := range all {
		answered, heard, ready := ago(h.Answered, now), ago(h.Heard, now), fmt.Sprintf("%d of %d", h.Ready, charter.RegionSize)
		if h.Current {
			answered, heard = "now", "now"
		} else if h.Answered == 0 {
			ready = "?"
		}
		p.line("%s\t%s\t%s\t%s\t%s", h.Region, answered, heard, ready, h.verdict())
	}
	return p.String()
}

func (h regionHealth) verdict() string {
	var parts []string
	for _, raised := range h.Alarms {
		parts = append(parts, fmt.Sprintf("%s: %s on %s", describeUrgency(raised.Urgency), raised.Code, raised.On))
	}
	if !h.AlarmsSeen {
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
