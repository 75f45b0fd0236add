// Package rig founds a network as the manual says, runs each node as a process
// of its own, and gives the means to harm it. It uses only the islandline program.
package rig

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/order"
)

// A Plan says what network to found.
type Plan struct {
	Regions []string
	// Joiner, unless it is empty, names a region that may be added later.
	Joiner string
	// TwoRegistrars gives each region a second, so that budgets can be raised.
	TwoRegistrars bool
	// Followers founds each region with a backup follower, as the manual does. They are started before the crowd comes.
	// Any other network is founded with --no-follower, and its nodes are told to raise no alarm for that.
	Followers bool
	// Marks names the regions whose nodes have a mark on a second device.
	Marks []string
	// MaxOutage is the charter's longest outage that needs no operator, or zero for the default.
	MaxOutage time.Duration
	// TreasuryLimit is the charter's, as typed, or empty for the default.
	TreasuryLimit string
	// InflowCap is the charter's, as typed, or empty for one that holds nothing up.
	InflowCap string
	// Build founds the network, and is the first that its nodes run.
	Build Build
	// Settings go into every node's config.json.
	Settings map[string]any
}

// A Build is one of the programs that ../run makes, as the end of its file's name.
type Build string

// The builds.
const (
	Current  Build = ""
	Previous Build = "-previous" // the release before, of level 4
	Level3   Build = "-level3"   // the oldest whose nodes run beside this release's
	Level1   Build = "-level1"   // the oldest release that upgrades in place
	Format2  Build = "-format2"  // the second release, whose networks must migrate
	Exporter Build = "-exporter" // reads that release's stores
	Odd      Build = "-odd"      // takes ids that begin with OddMark for those of sales
)

// OddMark is to the odd build what "sale" is to the others.
const OddMark = "odd!"

// A Network is some regions, their office and the wires between them.
type Network struct {
	Record   *record.Record
	Dir      string
	Board    *Board
	Trustees []*charter.Secret
	// Skew is how far ahead a scenario has set all the nodes' clocks. It may change only while no request is made.
	Skew time.Duration

	program    string
	build      Build // the office's
	plan       Plan
	firstPort  int
	charter    atomic.Pointer[charter.Charter]
	drafts     atomic.Int64
	amendments []string // their files

	mu       sync.Mutex
	living   []*Region
	machines []*Machine
}

// A Failure ends a scenario that cannot go on. The rig panics with it.
type Failure struct{ Why string }

// Fail ends the scenario.
func Fail(format string, args ...any) { panic(Failure{fmt.Sprintf(format, args...)}) }

// Must ends the scenario on an error.
func Must(err error) {
	if err != nil {
		Fail("%v", err)
	}
}

// Together runs steps side by side, and passes a Failure on when all have ended.
func Together(steps ...func()) {
	var group sync.WaitGroup
	var failed atomic.Pointer[Failure]
	for _, step := range steps {
		group.Go(func() {
			if failure := Try(step); failure != nil {
				failed.CompareAndSwap(nil, failure)
			}
		})
	}
	if group.Wait(); failed.Load() != nil {
		panic(*failed.Load())
	}
}

// Each is Together, for one step on each of some things.
func Each[T any](things []T, step func(T)) {
	var steps []func()
	for _, thing := range things {
		steps = append(steps, func() { step(thing) })
	}
	Together(steps...)
}

// Try runs a step, and returns its Failure if it had one.
func Try(step func()) (failed *Failure) {
	defer func() {
		switch caught := recover().(type) {
		case nil:
		case Failure:
			failed = &caught
		default:
			panic(caught)
		}
	}()
	step()
	return nil
}

// New returns a network that has yet to be founded.
func New(program, dir string, plan Plan, r *record.Record) *Network {
	return &Network{Record: r, Dir: dir, program: program, plan: plan, firstPort: nextPorts()}
}

// InflowCap is more than any scenario sends.
const InflowCap = "10000000000000"

// Found follows "Founding by hand" in docs/reference.md, and starts every node.
func (n *Network) Found() {
	n.Board = newBoard(n)
	n.build = n.plan.Build
	Must(os.MkdirAll(n.Path("logs"), 0o700))
	for i, name := range n.plan.Regions {
		n.living = append(n.living, n.enrol(name, i+1))
	}
	for i := range 3 {
		n.Trustees = append(n.Trustees, n.newKey(fmt.Sprint("trustee-", i+1), n.Path("roll")))
	}
	authority := []string{"init", "authority", "safe", "--domain", "kestrel.internal"}
	if n.build == Current || n.build == Odd || n.build == Previous {
		authority = append(authority, "--no-passphrase")
	}
	n.Do(authority...)
	Copy(n.Path("safe/authority.crt"), n.Path("roll"))
	draft := []string{"init", "charter", "roll", "--name", "Kestrel Sound", "--currency", "KSD", "--quorum", "2", "-o", "office/charter"}
	if n.build != Level1 {
		draft = append(draft, "--inflow-cap", cmp.Or(n.plan.InflowCap, InflowCap))
	}
	if n.plan.TreasuryLimit != "" {
		draft = append(draft, "--treasury-limit", n.plan.TreasuryLimit)
	}
	if n.plan.MaxOutage != 0 {
		draft = append(draft, "--max-outage", n.plan.MaxOutage.String())
	}
	n.Do(draft...)
	n.Sign(n.Path("office/charter"))
	n.ReadCharter()
	for _, r := range n.living {
		r.takeID()
	}
	Each(n.machines, (*Machine).Found)
	n.build = Current
	n.Do("backup", "key", "office/backup.key")
	Each(n.machines, (*Machine).Start)
}

// enrol makes a region's officers and machines, and fills its directory in the roll.
func (n *Network) enrol(name string, place int) *Region {
	r := &Region{Network: n, Name: name, place: place}
	Must(os.MkdirAll(r.Roll(), 0o700))
	r.Registrar = n.newKey(name+"-registrar", r.Roll())
	if n.plan.TwoRegistrars {
		r.SecondRegistrar = n.newKey(name+"-registrar-2", r.Roll())
	}
	r.Treasurer = n.newKey(name+"-treasurer", r.Roll())
	r.Operator = n.newKey(name+"-operator", r.Roll())
	if n.plan.Followers {
		n.newKey(name+"-follower", r.Roll())
	}
	for node := range charter.NodeID(charter.RegionSize) {
		r.machines = append(r.machines, r.Hire(node+1))
	}
	return r
}

// AddJoiner has the trustees add the plan's joiner, by an amendment that they submit to one region.
// Its machines have yet to be founded, and it is not among [Network.Regions] until it is admitted.
func (n *Network) AddJoiner(at *Region) (joiner *Region) {
	joiner = n.enrol(n.plan.Joiner, len(n.plan.Regions)+1)
	n.Board.Answer(joiner)
	n.Amend(at, joiner.Roll())
	joiner.takeID()
	return joiner
}

// Admit makes the joiner one of the living regions.
func (n *Network) Admit(joiner *Region) {
	n.mu.Lock()
	n.living = append(n.living, joiner)
	n.mu.Unlock()
	n.Board.mu.Lock()
	defer n.Board.mu.Unlock()
	delete(n.Board.answering, joiner.place)
}

// Close kills every node.
func (n *Network) Close() {
	Each(n.machines, (*Machine).Kill)
	Each(n.machines, (*Machine).releaseDisks)
	if n.Board != nil {
		n.Board.close()
	}
}

// Path returns the path of a file in the network's directory.
func (n *Network) Path(parts ...string) string { return filepath.Join(n.Dir, filepath.Join(parts...)) }

// NewFile returns a name that no file in the network's directory has.
func (n *Network) NewFile(stem string) string { return n.Path(fmt.Sprint(stem, "-", n.drafts.Add(1))) }

// Charter returns the office's charter, with all its amendments.
func (n *Network) Charter() *charter.Charter { return n.charter.Load() }

// Regions returns the living regions, in the order of the plan.
func (n *Network) Regions() []*Region {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.living)
}

// Region returns the living region that has an id.
func (n *Network) Region(id charter.RegionID) *Region {
	regions := n.Regions()
	return regions[slices.IndexFunc(regions, func(r *Region) bool { return r.ID == id })]
}

// A Result is how a command ended.
type Result struct {
	Exit   int
	Output string
}

func (r Result) String() string {
	return fmt.Sprintf("exit %d: %.600s", r.Exit, strings.Join(strings.Fields(r.Output), " "))
}

// Command prepares a command of the program, in the office.
func (n *Network) Command(ctx context.Context, args ...string) *exec.Cmd {
	return n.commandOf(ctx, n.build, args...)
}

func (n *Network) commandOf(ctx context.Context, build Build, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, n.program+string(build), args...)
	cmd.Dir = n.Dir
	cmd.Env = []string{"ISLANDLINE_DIR=" + n.Path("office"), "HOME=" + n.Dir, "TMPDIR=" + n.Dir, "ISLANDLINE_ALLOW_OWN_DISK=true"}
	if !n.plan.Followers {
		cmd.Env = append(cmd.Env, "ISLANDLINE_NO_FOLLOWER=true")
	}
	return cmd
}

// Run runs a command, and logs what it said.
func (n *Network) Run(args ...string) Result {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	defer cancel()
	began := n.Record.Now()
	cmd := n.Command(ctx, args...)
	output, _ := cmd.CombinedOutput()
	result := Result{cmd.ProcessState.ExitCode(), string(output)}
	n.log(began, args, result)
	return result
}

func (n *Network) log(began record.Time, args []string, result Result) {
	if log, err := os.OpenFile(n.Path("logs/commands.log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
		fmt.Fprintf(log, "%v: islandline %s: exit %d\n%.4000s\n", record.Span{Start: began, End: n.Record.Now()}, strings.Join(args, " "), result.Exit, result.Output)
		log.Close()
	}
}

// Do runs a command that must succeed, again while it is told busy or unknown.
func (n *Network) Do(args ...string) string {
	for attempt := 1; ; attempt++ {
		result := n.Run(args...)
		if result.Exit == 0 {
			return result.Output
		}
		if attempt == 3 || result.Exit != 4 && result.Exit != 5 {
			Fail("islandline %s: %v", strings.Join(args, " "), result)
		}
	}
}

// Sign has a quorum of the trustees sign a draft.
func (n *Network) Sign(draft string) {
	n.Do("sign", "--yes", "--as", "trustee-1", draft)
	n.Do("sign", "--yes", "--as", "trustee-2", draft)
	if signed := readOrder(draft); signed != nil && signed.Body.Kind() == order.KindReconcile {
		record.Add(n.Record, &n.Record.Reconciliations, signed.Bytes())
	}
}

// readOrder returns nil if a draft is of something else, such as an amendment.
func readOrder(draft string) *order.Signed {
	text, err := os.ReadFile(draft)
	Must(err)
	block, _ := pem.Decode(text)
	if block == nil {
		return nil
	}
	signed, _ := order.Parse(block.Bytes)
	return signed
}

// Amend drafts an amendment, has it signed, submits it to one region with any that it
// lacks, and returns its file. Only one goroutine may do so at a time.
func (n *Network) Amend(at *Region, args ...string) string {
	draft := n.NewFile("amendment")
	n.Do(slices.Concat([]string{"amend"}, args, []string{"--reason", "a trial", "-o", draft})...)
	n.Sign(draft)
	if n.Run("submit", draft, "--region", at.Name).Exit != 0 {
		for _, earlier := range n.amendments {
			n.Do("submit", earlier, "--region", at.Name)
		}
		n.Do("submit", draft, "--region", at.Name)
	}
	n.amendments = append(n.amendments, draft)
	n.ReadCharter()
	return draft
}

// ReadCharter takes up the office's charter, after a command has changed it.
func (n *Network) ReadCharter() {
	text, err := os.ReadFile(n.Path("office/charter"))
	Must(err)
	documents := [][]byte{nil}
	for line := range bytes.Lines(text) {
		if charter.Changes(line) {
			documents = append(documents, nil)
		}
		documents[len(documents)-1] = append(documents[len(documents)-1], line...)
	}
	n.Record.Charter = documents
	current, err := n.Record.OpenCharter()
	Must(err)
	n.charter.Store(current)
}

// newKey makes a person's key, and puts its public half in the roll.
func (n *Network) newKey(name, roll string) *charter.Secret {
	if n.build == Level1 {
		n.Do("key", "new", name)
	} else {
		n.Do("key", "new", "--no-passphrase", name)
	}
	Copy(n.Path("office/keys", name+".pub"), roll)
	var file struct{ Secret *charter.Secret }
	readJSON(n.Path("office/keys", name+".key"), &file)
	return file.Secret
}

// Copy copies a file or a directory.
func Copy(from, to string) { system("cp", "-a", from, to) }

func readJSON(path string, into any) {
	text, err := os.ReadFile(path)
	Must(err)
	Must(json.Unmarshal(text, into))
}
