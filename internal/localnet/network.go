// Package localnet lays out a whole network, and runs its nodes as processes on
// one machine, for the demo, the drills and tests.
//
// A network's directory is also one that the command line can work from:
//
//	network.json      marks the layout as complete
//	charter
//	authority.crt     with its secret, authority.key
//	backup.pub        with its secret, backup.key
//	keys/             trustee-1, skerry-registrar-1, skerry-treasurer, skerry-operator …
//	skerry/node1/     a node's home, which can be copied to another machine
package localnet

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

const (
	settingsFile = "network.json"
	charterFile  = "charter"
)

type settings struct {
	Proxied   bool          `json:"proxied"`
	LinksOnly bool          `json:"links_only,omitempty"`
	SlowSyncs bool          `json:"slow_syncs,omitempty"`
	StickSync time.Duration `json:"stick_sync,omitempty"`
	Absent    []string      `json:"absent,omitempty"`
}

var trusteeNames = []string{"trustee-1", "trustee-2", "trustee-3"}

func officerNames(region string) []string {
	return []string{region + "-registrar-1", region + "-registrar-2", region + "-treasurer", region + "-operator"}
}

func keyFile(dir, name string) string { return filepath.Join(dir, "keys", name+".key") }

func homeDir(dir, region string, node charter.NodeID) string {
	return filepath.Join(dir, region, fmt.Sprint("node", node))
}

// runRoot holds the nodes' run directories, in memory where the system allows.
func runRoot(network charter.NetworkID) string {
	memory := "/dev/shm"
	if _, err := os.Stat(memory); err != nil {
		memory = os.TempDir()
	}
	return filepath.Join(memory, "islandline-"+network.String())
}

func runDir(network charter.NetworkID, region string, node charter.NodeID) string {
	return filepath.Join(runRoot(network), fmt.Sprintf("%s-%d", region, node))
}

// A Network is a layout with all of its secrets, and the processes started in it.
type Network struct {
	Dir string
	// Charter is as it was when the layout was opened. See Amended.
	Charter  *charter.Charter
	Trustees []*charter.Secret // three, of whom two are a quorum
	Regions  []*Region
	// Binary is the islandline program. Set it before starting a node.
	Binary string

	settings settings
	mu       sync.Mutex // guards papers
	papers   *home.Papers
	closers  []io.Closer
	// prepare runs once, before the first node starts.
	prepare func() error
	// Paths are fixed once the proxies are up.
	peerPaths map[[2]*Node]*path
	linkPaths map[[2]*Region]*path
}

// Open reads a layout. One that was copied from elsewhere still gives clients.
func Open(dir string) (*Network, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	n := &Network{Dir: dir}
	text, err := durable.ReadFile(filepath.Join(dir, settingsFile))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &n.settings); err != nil {
		return nil, fmt.Errorf("%s: %w", settingsFile, err)
	}
	papers, err := home.ReadPapers(n.CharterFile())
	if err != nil {
		return nil, err
	}
	n.Charter, n.papers = papers.Current, papers
	n.prepare = func() error { return nil }
	if n.settings.Proxied {
		n.prepare = sync.OnceValue(n.startProxies)
	}
	if n.Trustees, err = n.readSecrets(trusteeNames); err != nil {
		return nil, err
	}
	for i := range n.Charter.Regions {
		region, err := n.openRegion(&n.Charter.Regions[i])
		if err != nil {
			return nil, err
		}
		n.Regions = append(n.Regions, region)
	}
	return n, nil
}

func (n *Network) readSecrets(names []string) (secrets []*charter.Secret, err error) {
	for _, name := range names {
		key, err := home.ReadKeyFile(n.KeyFile(name))
		if err != nil {
			return nil, err
		}
		secrets = append(secrets, key.Secret)
	}
	return secrets, nil
}

// ProgramVariable names the environment variable that holds the path of a program built already.
// It spares tests from compiling on the cores that their nodes need.
const ProgramVariable = "ISLANDLINE_TEST_PROGRAM"

// Build compiles the islandline program into dir, and returns its path. It must
// run within the module's source. If ProgramVariable is set, it only links to that program.
func Build(ctx context.Context, dir string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(dir, "islandline"))
	if err != nil {
		return "", err
	}
	if built := os.Getenv(ProgramVariable); built != "" {
		return binary, os.Symlink(built, binary)
	}
	build := exec.CommandContext(ctx, "go", "build", "-o", binary, "kestrelsound.coop/islandline/cmd/islandline")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building islandline: %w\n%s", err, output)
	}
	return binary, nil
}

// Start starts every node that is not running, and waits until all are ready.
func (n *Network) Start(ctx context.Context) error {
	for _, node := range n.Nodes() {
		if !node.Running() {
			if err := node.Start(); err != nil {
				return err
			}
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	each(n.Nodes(), func(node *Node) error {
		if err := node.WaitReady(ctx); err != nil {
			cancel(err) // The others may be waiting for this one.
		}
		return nil
	})
	return context.Cause(ctx)
}

// Close stops every node, and the proxies.
func (n *Network) Close() error {
	started := slices.ContainsFunc(n.Nodes(), (*Node).everStarted)
	err := each(n.Nodes(), (*Node).Stop)
	for _, region := range n.Regions {
		region.KillFollower()
		region.Client().Close()
	}
	for _, closer := range n.closers {
		closer.Close()
	}
	n.closers = nil
	if started {
		err = errors.Join(err, os.RemoveAll(runRoot(n.Charter.Network)))
	}
	return err
}

// Region returns the region with that name, or nil.
func (n *Network) Region(name string) *Region {
	if i := slices.IndexFunc(n.Regions, func(region *Region) bool { return region.Name == name }); i >= 0 {
		return n.Regions[i]
	}
	return nil
}

// Nodes returns the nodes of every region that is not absent.
func (n *Network) Nodes() (nodes []*Node) {
	for _, region := range n.Regions {
		if !region.Absent {
			nodes = append(nodes, region.Nodes...)
		}
	}
	return nodes
}

// Pin gives each node so many cores from its next start, counting from
// firstCore among those that this process may use, and going round again when
// they run out. It returns the count at which it stopped.
func (n *Network) Pin(firstCore, coresEach int) (nextCore int) {
	usable := usableCores()
	nextCore = firstCore
	for _, node := range n.Nodes() {
		node.Cores = nil
		for range min(coresEach, len(usable)) {
			node.Cores = append(node.Cores, usable[nextCore%len(usable)])
			nextCore++
		}
	}
	return nextCore
}

// RootCAs returns the pool that nodes' API certificates verify against.
func (n *Network) RootCAs() *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(n.Charter.Authority))
	return roots
}

func (n *Network) AuthorityFile() string      { return filepath.Join(n.Dir, home.AuthorityFile) }
func (n *Network) CharterFile() string        { return filepath.Join(n.Dir, charterFile) }
func (n *Network) KeyFile(name string) string { return keyFile(n.Dir, name) }

// each runs do on all items at once.
func each[Item any](items []Item, do func(Item) error) error {
	errs := make([]error, len(items))
	var group sync.WaitGroup
	for i, item := range items {
		group.Go(func() { errs[i] = do(item) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// IsLaidOut reports whether a directory holds a network of this package's, such as a demo.
func IsLaidOut(dir string) bool { return durable.Exists(filepath.Join(dir, settingsFile)) }
