package api

import (
	"math"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// A statusCollector shows Prometheus what the status shows an operator.
type statusCollector struct{ *Server }

// Describe says nothing, which leaves the collector unchecked: its series come
// and go with peers and alarms.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status, counts, consensus := c.fullStatus(), c.node.Counts(), c.node.Consensus()
	own := series{metrics: metrics}
	own.levels(status)
	own.gauge("ready", "1 if the node can answer for its region.", flag(status.Ready))
	own.gauge("leader", "1 if the node leads.", flag(status.Leader == status.Node))
	own.gauge("fenced", "1 if the region is read-only after a restore.", flag(status.Fenced != ""))
	own.gauge("ledger_disputed", "1 if the node has stopped, since its ledger is not one of three that agree.", flag(c.node.Disputed()))
	own.gauge("applied_index", "The last entry of the log that the node applied.", float64(status.Applied))
	own.gauge("clock_seconds", "The node's clock.", seconds(c.node.Clock()))
	own.gauge("region_time_seconds", "The region's time, as the node has it.", seconds(status.Time))
	own.gauge("accounts", "Accounts in the region.", float64(status.Accounts))
	own.gauge("volumes", "Closed volumes of the region's history.", float64(status.Volumes))
	own.gauge("volumes_lacked", "Those of which the node has no sound copy.", float64(status.LackedCount()))
	own.gauge("disk_used_bytes", "The store and the log.", float64(status.DiskUsedBytes))
	own.gauge("disk_free_bytes", "Left on the data disk.", float64(status.DiskFreeBytes))
	own.gauge("disk_floor_bytes", "With less than this left, the disk counts as full.", float64(status.DiskFloorBytes))
	own.gauge("disk_full", "1 if the region takes no new orders from members, for want of room.", flag(status.DiskFull))
	own.gauge("backup_age_seconds", "Since the region's newest backup, or for how long it has run with none.", float64(status.Backups.AgeSeconds))
	if follower := status.Backups.Follower; follower != nil {
		own.gauge("backup_lag_seconds", "How far the backup follower is behind.", seconds(charter.Time(follower.LagMillis)))
	}
	own.counter("elections_total", "Terms in which the node has known a leader.", consensus.Elections)
	own.counter("slow_handovers_total", "Times that the node gave up the lead for being slower than most.", consensus.SlowHandOvers)
	own.counter("orders_total", "Orders that the region decided.", counts.Orders)
	own.counter("over_budget_total", "Orders that the node told to wait for their account's budget.", counts.OverBudget)
	own.counter("imports_total", "Exports that the region credited.", counts.Credited)
	own.counter("refused_imports_total", "Exports that the region refused.", counts.RefusedImports)
	own.counter("duplicates_total", "Records that had already arrived.", counts.Duplicates)
	own.counter("bad_slices_total", "Slices that were forged, damaged or misaddressed.", counts.BadSlices)
	own.gauge("relayed_bytes", "Cargo that the node keeps for other regions.", float64(status.RelayedBytes))
	own.counter("relayed_parcels_total", "Parcels that the node took for other regions.", c.courier.Status().Taken.Relayed)
	usage := c.http.Usage()
	own.gauge("connections_open", "Clients that are connected, idle or not.", float64(usage.Connections))
	own.gauge("dials_waiting", "Those of them whose handshakes have yet to begin, and for which members wait.", float64(usage.DialsWaiting))
	own.gauge("dials_held", "Hedges that get only idle time, since a node that they have tried is serving.", float64(usage.DialsHeld))
	own.counter("hedges_refused_total", "Dials that were reset before their handshakes, since this node had no time for them.", usage.DialsRefused)
	own.counter("own_handshakes_total", "TLS handshakes that were made without Go's TLS, under the setting own_handshake.", usage.OwnHandshakes)
	own.gauge("requests_open", "Requests whose answers have yet to be made or read.", float64(usage.Requests))
	own.gauge("feeds_open", "Feeds that tills, wallets and programs are following.", float64(c.members.screens.accounts.Held()+c.members.programs.accounts.Held()))
	own.counter("evictions_total", "Idle connections, slow requests, unread answers and feeds dropped to make room.",
		usage.Evictions+c.arriving.Evictions()+c.members.screens.evictions()+c.members.programs.evictions())
	if certificate, err := c.config.Certificate(); err == nil && certificate.Leaf != nil {
		own.gauge("api_certificate_expiry_seconds", "When the API's certificate lapses.", float64(certificate.Leaf.NotAfter.Unix()))
	}

	for class := range schedule.Classes {
		series{metrics, prometheus.Labels{"class": class.String()}}.turns(c.cores.Totals(class))
	}

	alarms := map[string]float64{}
	for _, alarm := range status.Alarms {
		alarms[alarm.Code]++
	}
	for code, count := range alarms {
		series{metrics, prometheus.Labels{"code": code}}.gauge("alarms", "Alarms that need an operator.", count)
	}
	for _, peer := range status.Peers {
		series{metrics, prometheus.Labels{"peer": peer.Region}}.peer(peer, status.Time)
	}
	collectReports(metrics, c.courier.Health())
}

func (s series) turns(totals schedule.Totals) {
	s.counter("turns_total", "Turns at a core that jobs of the class have had.", totals.Done)
	s.counter("turns_shed_total", "Jobs of the class that got no turn in time.", totals.Shed)
	s.seconds("turns_waited_seconds_total", "How long those that had a turn waited for it.", totals.Waited)
	s.seconds("turns_seconds_total", "How long their turns took.", totals.Spent)
}

func (s series) seconds(name, help string, total time.Duration) {
	s.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("islandline_"+name, help, nil, s.labels), prometheus.CounterValue, total.Seconds())
}

func (s series) peer(peer client.PeerStatus, now charter.Time) {
	s.gauge("pending_exports", "Exports to the peer with no outcome yet.", float64(peer.Pending))
	s.gauge("pending_amount", "Their value, in minor units.", float64(peer.PendingAmount))
	s.gauge("undecided_imports", "The peer's exports that are known to exist and not yet decided.", float64(peer.Known-peer.Decided))
	s.gauge("held_imports", "Those that wait for room under the cap.", float64(peer.Held))
	s.counter("link_sent_bytes_total", "Sent to the peer by this node.", peer.SentBytes)
	s.counter("link_received_bytes_total", "Received from the peer by this node.", peer.ReceivedBytes)
	if peer.OldestPending != 0 {
		s.gauge("oldest_pending_seconds", "The age of the oldest pending export.", seconds(now-peer.OldestPending))
	}
	s.gauge("last_heard_seconds", "How long ago the peer was last heard, or +Inf if it never was.", secondsSince(peer.LastHeard, now))
	if peer.Cap != nil {
		s.gauge("inflow_cap_ratio", "Net inflow from the peer, over its cap.", float64(peer.Inflow)/float64(*peer.Cap))
	}
}

type series struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (s series) gauge(name, help string, value float64) {
	s.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("islandline_"+name, help, nil, s.labels), prometheus.GaugeValue, value)
}

func (s series) counter(name, help string, value uint64) {
	s.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("islandline_"+name, help, nil, s.labels), prometheus.CounterValue, float64(value))
}

func seconds(milliseconds charter.Time) float64 { return float64(milliseconds) / 1000 }

// secondsSince is infinite for a time that never was.
func secondsSince(then, now charter.Time) float64 {
	if then == 0 {
		return math.Inf(1)
	}
	return seconds(now - then)
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

// Monitoring serves /metrics and /debug/pprof/ with no pass. It is for a
// listener that only the node's own machine can reach.
func (s *Server) Monitoring() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.meter.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}
