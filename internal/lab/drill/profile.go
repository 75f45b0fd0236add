package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/lab/drill/where"
	"kestrelsound.coop/islandline/internal/localnet"
)

const longestProfile = 20 * time.Second

// A profiler takes one profile of each node, and of the drill itself. The zero
// value takes none.
type profiler struct {
	dir string
	// metered gives the nodes their monitors even so.
	metered  bool
	monitors map[*localnet.Node]monitor
	once     sync.Once
	taking   errgroup.Group
}

// prepare gives each node a monitoring listener. Call it before they start.
func (p *profiler) prepare(dir string, nodes []*localnet.Node) error {
	if dir == "" && !p.metered {
		return nil
	}
	p.dir = dir
	p.monitors = map[*localnet.Node]monitor{}
	for _, node := range nodes {
		free, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		defer free.Close()
		node.Env = append(node.Env, "ISLANDLINE_MONITOR="+free.Addr().String())
		p.monitors[node] = monitor(free.Addr().String())
	}
	if dir == "" {
		return nil
	}
	return os.MkdirAll(dir, 0o755)
}

// profile begins the run's one profile after a wait, and returns at once. It ends with
// the load, if that has a known length.
func (d *Drill) profile(ctx context.Context, wait, load time.Duration) {
	p := &d.profiler
	if p.dir == "" {
		return
	}
	wait += d.ProfileAfter
	lasting := longestProfile
	if load > 0 {
		lasting = max(time.Second, min(lasting, load-wait)).Truncate(time.Second)
	}
	p.once.Do(func() {
		p.taking.Go(func() error {
			Sleep(ctx, wait)
			return p.profileSelf(ctx, lasting)
		})
		for node := range p.monitors {
			p.taking.Go(func() error {
				Sleep(ctx, wait)
				summary, err := p.profileNode(ctx, node, lasting)
				if err != nil { // A scenario may kill the node meanwhile.
					summary = fmt.Sprintf("%v has no profile: %v", node, err)
				}
				d.Sayf("%s", summary)
				return nil
			})
		}
	})
}

// profileNode saves a node's processor time and allocations over a time, and then its
// heap. It returns a summary, which it saves too.
func (p *profiler) profileNode(ctx context.Context, node *localnet.Node, lasting time.Duration) (string, error) {
	name := fmt.Sprintf("%s-%d", node.Region.Name, node.ID)
	if leads(ctx, node) {
		name += "-leader"
	}
	stem := filepath.Join(p.dir, name)
	m := p.monitors[node]
	before, err := m.metrics()
	if err != nil {
		return "", err
	}
	seconds := fmt.Sprint("?seconds=", lasting.Seconds())
	var saving errgroup.Group
	saving.Go(func() error { return m.save(stem+".cpu", "/debug/pprof/profile"+seconds) })
	saving.Go(func() error { return m.save(stem+".allocs", "/debug/pprof/allocs"+seconds) })
	Sleep(ctx, lasting)
	after, err := m.metrics()
	if err := errors.Join(err, saving.Wait(), m.save(stem+".heap", "/debug/pprof/heap")); err != nil {
		return "", err
	}
	summary := name + ": " + summarise(before, after, lasting)
	return summary, os.WriteFile(stem+".txt", []byte(summary+"\n"), 0o644)
}

func leads(ctx context.Context, node *localnet.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	leader, _ := node.Region.Leader(ctx) // If there is none, this node is not it.
	return leader == node
}

// summarise says what a node used between two readings of its metrics.
func summarise(before, after map[string]float64, lasting time.Duration) string {
	growth := func(metric string) float64 { return after[metric] - before[metric] }
	rate := func(metric string) float64 { return growth(metric) / lasting.Seconds() }
	return fmt.Sprintf("%.2f cores, %.0f MB/s allocated, %.0f collections on %.2f cores with %.1f ms of pauses; then %.0f goroutines, %.0f files, %.0f MiB",
		rate("process_cpu_seconds_total"), rate("go_memstats_alloc_bytes_total")/1e6,
		growth("go_gc_duration_seconds_count"), rate("go_cpu_classes_gc_total_cpu_seconds_total"), growth("go_gc_duration_seconds_sum")*1e3,
		after["go_goroutines"], after["process_open_fds"], after["process_resident_memory_bytes"]/(1<<20))
}

func (p *profiler) profileSelf(ctx context.Context, lasting time.Duration) error {
	file, err := os.Create(filepath.Join(p.dir, "drill.cpu"))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	Sleep(ctx, lasting)
	return nil
}

func (p *profiler) wait() error { return p.taking.Wait() }

// A monitor is the address of a node's monitoring listener.
type monitor string

func (m monitor) get(path string) ([]byte, error) {
	web := http.Client{Timeout: 3 * longestProfile}
	response, err := web.Get("http://" + string(m) + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s was answered %s", path, response.Status)
	}
	return io.ReadAll(response.Body)
}

func (m monitor) save(file, path string) error {
	content, err := m.get(path)
	if err != nil {
		return err
	}
	return os.WriteFile(file, content, 0o644)
}

func (m monitor) metrics() (map[string]float64, error) {
	text, err := m.get("/metrics")
	return where.ParseMetrics(string(text)), err
}
