package drill

import (
	"context"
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

	"kestrelsound.coop/islandline/internal/localnet"
)

const longestProfile = 20 * time.Second

// A profiler takes one profile of each node, and of the drill itself. The zero
// value takes none.
type profiler struct {
	dir      string
	monitors map[string]string // a file's stem, to the address that serves its node's profiles
	once     sync.Once
	taking   errgroup.Group
}

func (p *profiler) prepare(dir string, nodes []*localnet.Node) error {
	if dir == "" {
		return nil
	}
	p.dir, p.monitors = dir, map[string]string{}
	for _, node := range nodes {
		free, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		defer free.Close()
		node.Env = append(node.Env, "ISLANDLINE_MONITOR="+free.Addr().String())
		p.monitors[fmt.Sprintf("%s-%d", node.Region.Name, node.ID)] = free.Addr().String()
	}
	return os.MkdirAll(dir, 0o755)
}

func (p *profiler) start(ctx context.Context, lasting time.Duration) {
	if p.dir == "" {
		return
	}
	if lasting == 0 || lasting > longestProfile {
		lasting = longestProfile
	}
	p.once.Do(func() {
		p.taking.Go(func() error { return p.profileSelf(ctx, lasting) })
		for stem, address := range p.monitors {
			p.taking.Go(func() error {
				// A scenario may kill the node meanwhile, and then it has no profile.
				if p.fetch(stem+".cpu", address, fmt.Sprint("profile?seconds=", max(1, int(lasting.Seconds())))) == nil {
					return p.fetch(stem+".heap", address, "heap")
				}
				return nil
			})
		}
	})
}

func (p *profiler) fetch(name, address, profile string) error {
	response, err := (&http.Client{Timeout: 3 * longestProfile}).Get("http://" + address + "/debug/pprof/" + profile)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(p.dir, name), content, 0o644)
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
