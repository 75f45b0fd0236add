package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
)

// A Machine is one node's home, and its process while it runs.
type Machine struct {
	Region *Region
	Node   charter.NodeID
	Name   string
	// Build is what its next start runs.
	Build Build

	number     int            // among all the network's machines
	disks      []volatileDisk // in the order of mounting
	cardPrefix string

	mu      sync.Mutex
	host    string
	run     *run
	clients [2]*http.Client
}

// A run is one process.
type run struct {
	process *os.Process
	ended   chan struct{}
	mayEnd  bool
}

// Path returns the path of a file in the home.
func (m *Machine) Path(parts ...string) string {
	return m.Region.Network.Path(append([]string{"homes", m.Name}, parts...)...)
}

func (m *Machine) address(port int) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return fmt.Sprintf("%s:%d", m.host, m.Region.Network.firstPort+port)
}

// API returns where members reach the machine.
func (m *Machine) API() string { return m.address(apiPort) }

// Ports returns every address at which the machine listens.
func (m *Machine) Ports() []string {
	return []string{m.API(), m.address(peerPort), m.address(linkPort)}
}

func (m *Machine) move(host string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.host = host
}

// Do runs a command on the machine that must succeed.
func (m *Machine) Do(args ...string) string {
	return m.Region.Network.Do(append(args, "--home", m.Path())...)
}

// Configure changes settings, for the next start.
func (m *Machine) Configure(settings map[string]any) { Configure(m.Path("config.json"), settings) }

// Configure changes the settings in a node's file.
func Configure(path string, settings map[string]any) {
	var config map[string]any
	readJSON(path, &config)
	maps.Copy(config, settings)
	text, err := json.MarshalIndent(config, "", "  ")
	Must(err)
	file, err := os.Create(path)
	Must(err)
	_, err = file.Write(text)
	Must(errors.Join(err, file.Sync(), file.Close())) // The home may be on a volatileDisk.
}

// Card returns the path of the machine's card in the roll.
func (m *Machine) Card() string {
	return fmt.Sprintf("%s/%s%d.card", m.Region.Roll(), m.cardPrefix, m.Node)
}

// FileCard copies the machine's newest card to the roll.
func (m *Machine) FileCard() { Copy(m.Path("node.card"), m.Card()) }

// Join gives the machine its certificate and the office's charter.
func (m *Machine) Join(args ...string) {
	m.Region.Network.Do("init", "certificate", "--authority", "safe", m.Card())
	m.Do(append([]string{"init", "join", "office/charter", strings.TrimSuffix(m.Card(), "card") + "crt"}, args...)...)
}

// Found makes the machine one of its region's founders.
func (m *Machine) Found() {
	m.Join()
	m.Do("init", "found")
}

// Keys returns the node's secrets, as a thief would find them.
func (m *Machine) Keys() *charter.NodeKeys {
	keys := new(charter.NodeKeys)
	readJSON(m.Path("keys.json"), keys)
	return keys
}

// Start starts the node, unless it is running. If it ends unasked, that breaks a promise.
func (m *Machine) Start() { m.start(false) }

// StartDoomed starts a node that is expected to end by itself.
func (m *Machine) StartDoomed() { m.start(true) }

func (m *Machine) start(mayEnd bool) {
	if m.Running() {
		return
	}
	n := m.Region.Network
	m.Configure(map[string]any{
		"via":    n.Board.via(m),
		"listen": map[string]string{"api": m.API(), "peer": m.address(peerPort), "link": m.address(linkPort)},
	})
	log, err := os.OpenFile(m.logFile(), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	Must(err)
	defer log.Close()
	fmt.Fprintf(log, "--- started at %.3fs\n", n.Record.Now().Seconds())
	cmd := n.commandOf(context.Background(), m.Build, "node", "--home", m.Path())
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(cmd.Env, "GOMAXPROCS=2")
	Must(cmd.Start())
	r := &run{process: cmd.Process, ended: make(chan struct{}), mayEnd: mayEnd}
	m.mu.Lock()
	m.run = r
	m.mu.Unlock()
	go func() {
		err := cmd.Wait()
		m.mu.Lock()
		unasked := !r.mayEnd
		m.mu.Unlock()
		if unasked {
			n.Record.Expect(promise.Heals, false, "%s ended by itself (%v): %s", m.Name, err, m.LastWords())
		}
		close(r.ended)
	}()
}

func (m *Machine) logFile() string { return m.Region.Network.Path("logs", m.Name+".log") }

// LastWords returns a panic's first lines from the node's log, or else the log's end.
func (m *Machine) LastWords() string {
	text, _ := os.ReadFile(m.logFile())
	text = text[max(0, bytes.LastIndex(text, []byte("--- started"))):]
	from := bytes.Index(text, []byte("panic"))
	if from < 0 {
		from = max(0, len(text)-400)
	}
	return fmt.Sprintf("%.400q", text[from:])
}

// Running reports whether the node has a process, paused or not.
func (m *Machine) Running() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.run == nil {
		return false
	}
	select {
	case <-m.run.ended:
		return false
	default:
		return true
	}
}

// PeakMemory returns the most bytes that the node's process has had resident, or 0 if it has ended.
func (m *Machine) PeakMemory() (peak int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.run.process.Pid))
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(field, &peak) // It is in KiB.
	return peak << 10
}

func (m *Machine) signal(signal syscall.Signal, mayEnd bool) (ended <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.run == nil {
		none := make(chan struct{})
		close(none)
		return none
	}
	m.run.mayEnd = m.run.mayEnd || mayEnd
	_ = m.run.process.Signal(signal) // It may have ended.
	return m.run.ended
}

// Doom says that the node is about to be given a reason to end.
func (m *Machine) Doom() { m.signal(0, true) }

// Kill ends the node at once.
func (m *Machine) Kill() { <-m.signal(syscall.SIGKILL, true) }

// Stop asks the node to end, as systemd does.
func (m *Machine) Stop() {
	select {
	case <-m.signal(syscall.SIGTERM, true):
	case <-time.After(time.Minute):
		m.Region.Network.Record.Expect(promise.Heals, false, "%s had not stopped a minute after it was asked to", m.Name)
		m.Kill()
	}
}

// Pause freezes the process, and returns when it can do no more.
func (m *Machine) Pause() {
	m.signal(syscall.SIGSTOP, false)
	time.Sleep(200 * time.Millisecond)
}

// Resume undoes Pause.
func (m *Machine) Resume() { m.signal(syscall.SIGCONT, false) }

// Wipe empties a stopped node's disk.
func (m *Machine) Wipe() { Must(os.RemoveAll(m.Path("data"))) }

// LosePower does to a stopped node's memory what a power cut does.
func (m *Machine) LosePower() { Must(os.RemoveAll(m.Path("run"))) }

// HasMarkDevice reports whether the node keeps its mark where a power cut leaves it.
func (m *Machine) HasMarkDevice() bool {
	return slices.Contains(m.Region.Network.plan.Marks, m.Region.Name)
}

// LoseMarks is LosePower, and empties the second device too.
func (m *Machine) LoseMarks() {
	m.LosePower()
	if m.HasMarkDevice() {
		Must(os.RemoveAll(m.Path("mark")))
		Must(os.Mkdir(m.Path("mark"), 0o700))
	}
}

// An Image is a copy of some of a home's directories at one instant.
type Image struct {
	dir   string
	parts []string
}

// Image copies directories of the home, such as "data", while the node is paused.
func (m *Machine) Image(parts ...string) Image {
	image := Image{m.Region.Network.NewFile("image"), parts}
	Must(os.Mkdir(image.dir, 0o700))
	for _, part := range parts { // A node that has only just started has not made them yet.
		Within(10*time.Second, func() bool { _, err := os.Stat(m.Path(part)); return err == nil })
	}
	m.Pause()
	defer m.Resume()
	for _, part := range parts {
		Copy(m.Path(part), image.dir)
	}
	return image
}

// PutBack gives a stopped node the directories of an image.
func (m *Machine) PutBack(image Image) {
	for _, part := range image.parts {
		Must(os.RemoveAll(m.Path(part)))
		Must(os.Rename(image.dir+"/"+part, m.Path(part)))
	}
}
