package localnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
)

const (
	pollInterval = 20 * time.Millisecond
	// A long wait polls less often, down to slowestPoll, or a thousand of them would starve the nodes.
	slowestPoll  = 500 * time.Millisecond
	stopPatience = 20 * time.Second
)

// A Node is one home, and the process that runs in it from time to time. When it
// is replaced, the same value goes on to stand for the newcomer.
type Node struct {
	ID     charter.NodeID
	Region *Region
	Home   string
	Keys   *charter.NodeKeys
	// Binary, in place of the network's, Cores and Env, which adds to our environment, apply from the next start.
	Binary string
	Cores  []int
	Env    []string

	home      *home.Home
	spare     home.Addresses // for its replacement
	process   atomic.Pointer[process]
	syncDelay atomic.Int64
}

type process struct {
	*os.Process
	exited chan struct{}
	exit   error // set before exited is closed
	// toldToEnd is set by Stop and Kill, even if it had already ended.
	toldToEnd atomic.Bool
	logStart  int64

	mu     sync.Mutex // orders the signals of pauses and stalls
	paused bool
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// expectEnd reports whether there is still a process to end.
func (p *process) expectEnd() bool {
	if p != nil {
		p.toldToEnd.Store(true)
	}
	return p.running()
}

func (n *Node) String() string { return fmt.Sprintf("%s node %d", n.Region.Name, n.ID) }

// URL returns the address of the node's API.
func (n *Node) URL() string { return "https://" + n.home.Config.Public.API }

// Client returns a client that talks to this node only.
func (n *Node) Client() *client.Client { return n.Region.Client().Pin(slices.Index(n.Region.Nodes, n)) }

// DataDir holds the node's ledger: empty it or roll it back to play a bad disk.
func (n *Node) DataDir() string { return n.home.DataDir() }

// RunDir holds the node's mark in memory: remove it to play a power cut.
func (n *Node) RunDir() string { return n.home.RunDir(n.Region.network.Charter.Network) }

// LogName is the name of the LogFile in each node's home.
const LogName = "node.log"

// LogFile collects the output of every run.
func (n *Node) LogFile() string { return filepath.Join(n.Home, LogName) }

// Running reports whether the process exists, paused or not.
func (n *Node) Running() bool { return n.process.Load().running() }

func (n *Node) everStarted() bool { return n.process.Load() != nil }

// PID returns the process's id, or zero.
func (n *Node) PID() int {
	if p := n.process.Load(); p.running() {
		return p.Pid
	}
	return 0
}

// Start starts the process, which cannot outlive this one.
func (n *Node) Start() error {
	if n.Running() {
		return fmt.Errorf("%s is running already", n)
	}
	if err := n.Region.network.prepare(); err != nil {
		return err
	}
	cmd := exec.Command(cmp.Or(n.Binary, n.Region.network.Binary), "node", "--home", n.Home)
	withoutFollower := n.Region.network.Charter.Region(n.Region.ID).Follower == charter.Key{}
	cmd.Env = slices.Concat(os.Environ(), []string{fmt.Sprint("ISLANDLINE_NO_FOLLOWER=", withoutFollower)}, n.Env)
	p, err := startProcess(cmd, n.LogFile(), n.launch)
	if err != nil {
		return fmt.Errorf("starting %s: %w", n, err)
	}
	n.process.Store(p)
	return nil
}

// startProcess has launch start a command on a thread of its own, with its output added to a file.
func startProcess(cmd *exec.Cmd, logFile string, launch func(*exec.Cmd) error) (*process, error) {
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &process{exited: make(chan struct{})}
	if p.logStart, err = log.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	cmd.Stdout, cmd.Stderr = log, log
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Never unlocked: a pinned thread must not be used again.
		if err := launch(cmd); err != nil {
			started <- err
			return
		}
		p.Process = cmd.Process
		close(started)
		p.exit = cmd.Wait()
		close(p.exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (n *Node) launch(cmd *exec.Cmd) error {
	if n.Region.network.settings.SlowSyncs {
		if err := interceptSyncs(n.delayOfSync); err != nil {
			return err
		}
	}
	return spawn(cmd, n.Cores)
}

func (n *Node) delayOfSync(path string) time.Duration {
	if filepath.Base(filepath.Dir(path)) == stickDir {
		return n.Region.network.settings.StickSync
	}
	return time.Duration(n.syncDelay.Load())
}

// DelaySyncs makes each of the node's syncs take so much longer from now on.
func (n *Node) DelaySyncs(by time.Duration) {
	if !n.Region.network.settings.SlowSyncs {
		panic("localnet: only a network planned with SlowSyncs can have them")
	}
	n.syncDelay.Store(int64(by))
}

// WaitReady waits until the node answers members, or its process ends.
func (n *Node) WaitReady(ctx context.Context) error {
	p := n.process.Load()
	return poll(ctx, func(ctx context.Context) (bool, error) {
		if p != nil && !p.running() {
			return true, fmt.Errorf("%s stopped (%v). The end of %s:\n%s", n, p.exit, n.LogFile(), n.LogTail())
		}
		if err := n.Client().Once().Ready(ctx); err != nil {
			return false, fmt.Errorf("%s is not ready: %w", n, err)
		}
		return true, nil
	})
}

// WaitWhole waits until the node answers, and holds every volume of history.
func (n *Node) WaitWhole(ctx context.Context) error {
	return poll(ctx, func(ctx context.Context) (bool, error) {
		status, err := n.Client().As(n.Region.Operator).Once().Status(ctx)
		if err == nil && (!status.Ready || !status.Full || status.LackedCount() > 0) {
			err = fmt.Errorf("%s is not whole: it lacks %d volumes, and says %q", n, status.LackedCount(), status.WaitingFor)
		}
		return err == nil, err
	})
}

// Died reports whether the process ended by itself, and nobody has since asked
// it to by Stop or Kill.
func (n *Node) Died() bool {
	p := n.process.Load()
	return p != nil && !p.running() && !p.toldToEnd.Load()
}

// LogTail returns the last of the output of the node's latest run.
func (n *Node) LogTail() string {
	log, err := os.Open(n.LogFile())
	if err != nil {
		return ""
	}
	defer log.Close()
	from, _ := log.Seek(-3000, io.SeekEnd) // A shorter log is read from its start.
	if p := n.process.Load(); p != nil && p.logStart > from {
		log.Seek(p.logStart, io.SeekStart)
	}
	tail, _ := io.ReadAll(log)
	return string(tail)
}

// Stop asks the process to end, and waits. If it has to be killed, that is an error.
func (n *Node) Stop() error {
	p := n.process.Load()
	if !p.expectEnd() {
		return nil
	}
	p.Signal(syscall.SIGTERM)
	p.Signal(continueSignal)
	select {
	case <-p.exited:
		return nil
	case <-time.After(stopPatience):
		return errors.Join(fmt.Errorf("%s ignored SIGTERM for %s", n, stopPatience), n.Kill())
	}
}

// Kill ends the process without warning, and waits.
func (n *Node) Kill() error {
	p := n.process.Load()
	if !p.expectEnd() {
		return nil
	}
	if err := p.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-p.exited
	return nil
}

// Pause freezes the process, with its connections open, until Resume.
func (n *Node) Pause() error  { return n.setPaused(true, stopSignal) }
func (n *Node) Resume() error { return n.setPaused(false, continueSignal) }

func (n *Node) setPaused(paused bool, signal os.Signal) error {
	p := n.process.Load()
	if !p.running() {
		return fmt.Errorf("%s is not running", n)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paused = paused
	return p.Signal(signal)
}

// Stall freezes the process for as long as a call takes, whatever else befalls it:
// one that is paused stays so, and one that is down or dies is left alone.
func (n *Node) Stall(during func()) {
	p := n.process.Load()
	p.signalUnlessPaused(stopSignal)
	during()
	p.signalUnlessPaused(continueSignal)
}

func (p *process) signalUnlessPaused(signal os.Signal) {
	if !p.running() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.paused {
		_ = p.Signal(signal) // It fails only if the process has just ended.
	}
}

// poll repeats try, giving it a few seconds each time, until it is done. If ctx
// ends first, the last error says what was being waited for.
func poll(ctx context.Context, try func(context.Context) (done bool, err error)) error {
	for began := time.Now(); ; {
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		done, err := try(attempt)
		cancel()
		if done {
			return err
		}
		select {
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		case <-time.After(min(max(pollInterval, time.Since(began)/50), slowestPoll)):
		}
	}
}
