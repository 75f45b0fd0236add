package drill

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/lab/drill/sky"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/localnet"
)

func TestALongFloodIsMeasuredUntilTwoSilentNodesAreBack(t *testing.T) {
	const lasting = 2 * time.Second
	options := Options{Scale: 0.001, Rate: 30, Days: 90, Down: 2, DownFor: lasting, Marks: true, Follower: true, Where: filepath.Join(t.TempDir(), "where.md")}
	report, r := withPhones(t, "flood", options, append(floodKeys, "catch_up_s", "backup_lag_p99_ms", "till_worst_window_p99_ms")...)
	if want := 30_000 * 90 / 21; int(report.Credited+report.Refused) != want {
		t.Errorf("%d certificates were credited and %d refused, of %d", report.Credited, report.Refused, want)
	}
	if tables, err := os.ReadFile(options.Where); !strings.Contains(string(tables), "| the outage |") {
		t.Errorf("the tables are %q, and %v", tables, err)
	}
	if len(r.Faults) != 2 || slices.Equal(r.Faults[0].Struck, r.Faults[1].Struck) {
		t.Fatalf("the faults were %+v", r.Faults)
	}
	for _, fault := range r.Faults {
		if fault.From < r.Drain.From || fault.From > r.Drain.Until || fault.Until.Sub(fault.From) < lasting || report.Latency.End < fault.Until {
			t.Errorf("%+v is not within the drain %+v, was too short, or outlasted the figures", fault, r.Drain)
		}
	}
}

func TestMarksGoToTheDeviceThatIsNamedAndABackupFollows(t *testing.T) {
	t.Parallel()
	device := t.TempDir()
	var marks []string
	look := writerFunc(func(said []byte) {
		if strings.Contains(string(said), "offering") {
			marks, _ = filepath.Glob(filepath.Join(device, "*/*/*/*/*.mark"))
		}
	})
	options := forTest(t, Options{Scale: 0.01, For: 2 * time.Second, Marks: true, MarkDir: device, Follower: true})
	options.Progress = look
	report, err := Run(t.Context(), Scenarios[0], options)
	if err != nil {
		t.Fatal(err)
	}
	mustHold(t, report)
	if left, _ := os.ReadDir(device); len(marks) != 5 || len(left) > 0 {
		t.Errorf("the device held %v, and was left with %v", marks, left)
	}
	if summary := report.summary(); !strings.HasPrefix(summary, "promises_ok=true ") || !strings.Contains(summary, " backup_lag_p99_ms=") {
		t.Errorf("the summary is %q", summary)
	}
}

type writerFunc func([]byte)

func (w writerFunc) Write(data []byte) (int, error) {
	w(data)
	return len(data), nil
}

func TestTheFirstReleaseCanBeDrilledAtLevel1(t *testing.T) {
	t.Parallel()
	options := forTest(t, Options{Scale: 0.01, For: time.Second, Level1: true, Marks: true, Follower: true})
	options.Binary = releasetest.Program(t)
	report, err := Run(t.Context(), Scenarios[0], options)
	if err != nil {
		t.Fatal(err)
	}
	mustHold(t, report)
}

func TestPhonesPayOverASlowAndLossyNetwork(t *testing.T) {
	if !sky.IsIsolated() {
		rerunIsolated(t)
		return
	}
	options := Options{Scale: 0.01, For: 2 * time.Second, RTT: 150 * time.Millisecond, Loss: 0.02}
	report, _ := withPhones(t, "steady", options, "tap_round_trips", "packets_late")
	// No machine is quick enough to beat the delay: a handshake of two round trips, a scan and an order.
	if report.Latency.P50 < 4*options.RTT || report.Figures.Get("tap_round_trips").(float64) < 1 || report.Figures.Get("packets_lost") == uint64(0) {
		t.Errorf("packets were not delayed, or none was lost: %v", report.Figures)
	}
}

func TestNodesAreGivenTheCoresAskedFor(t *testing.T) {
	network, err := localnet.Create(localnet.Plan{Dir: t.TempDir(), Regions: localnet.Regions(1)})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	d := &Drill{Options: Options{NodeCores: 4}, Net: network}
	if err := d.pin(); err != nil {
		t.Fatal(err)
	}
	for _, node := range network.Nodes() {
		if !slices.Contains(node.Env, "GOMAXPROCS=4") {
			t.Errorf("%v has %v", node, node.Env)
		}
	}
}

func TestAStallEndsWithTheLastAnswerToAPaymentThatWasDueInIt(t *testing.T) {
	const thawed = record.Time(100 * time.Second)
	payment := func(due, done time.Duration, answer record.Answer) (o record.Order) {
		o.Timed, o.Due, o.Done, o.Answer = true, thawed.Add(due), thawed.Add(done), answer
		return o
	}
	orders := []record.Order{
		payment(-time.Minute, -time.Minute, record.Applied), payment(-time.Second, 7*time.Second, record.Applied),
		payment(time.Second, time.Minute, record.Applied), payment(time.Second, time.Minute, record.Busy),
	}
	if took := stalledAnswered(orders, thawed); took != 7*time.Second {
		t.Errorf("it took %v", took)
	}
	if took := stalledAnswered(append(orders, payment(-time.Second, time.Second, record.Busy)), thawed); took != measure.Never {
		t.Errorf("with one that gave up, it took %v", took)
	}
}

func TestOptionsThatWouldBeIgnoredAreRefused(t *testing.T) {
	for scenario, all := range map[string][]Options{
		"steady": {{Down: 2}, {Days: 90}, {RTT: time.Second}, {Phones: true, Loss: 1}, {Phones: true, RTT: time.Second, Network: "far"}, {MarkDir: "."}},
		"flood":  {{Down: 3}, {Down: 2, Network: "far"}, {Days: -1}, {NodeCores: -1}, {Level1: true, Network: "far"}},
	} {
		for _, options := range all {
			options.Scale, options.Dir = 1, t.TempDir()
			if _, err := newDrill(scenario, options); err == nil {
				t.Errorf("%s took %+v", scenario, options)
			}
		}
	}
}
