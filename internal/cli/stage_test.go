package cli_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/evidence"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

// A stage holds what a script has left running, as a service manager would.
type stage struct {
	nodes   map[string]*exec.Cmd // by home
	runDirs []string
	leave   func() (paid int64, err error)
}

type stageKey struct{}

func newStage(env *testscript.Env) *stage {
	s := &stage{nodes: map[string]*exec.Cmd{}}
	env.Defer(func() {
		if t := env.T().(testing.TB); t.Failed() {
			s.explainSilence(t)
			explain(t, env)
		}
		for _, node := range s.nodes {
			node.Process.Kill()
			node.Wait()
		}
		for _, dir := range s.runDirs {
			os.RemoveAll(dir)
		}
	})
	return s
}

// explainSilence tells a node that hung before its first word, which then logs its stacks, from one that was killed.
func (s *stage) explainSilence(t testing.TB) {
	for dir, node := range s.nodes {
		if log, err := os.Stat(filepath.Join(dir, "node.log")); err == nil && log.Size() == 0 {
			node.Process.Signal(syscall.SIGQUIT)
			late := time.AfterFunc(10*time.Second, func() { node.Process.Kill() })
			t.Logf("%s had logged nothing, and was told to quit: %v", dir, node.Wait())
			late.Stop()
		}
	}
}

// explain prints the status of the regions in office/, and every log that the script has left.
func explain(t testing.TB, env *testscript.Env) {
	if papers, err := home.ReadPapers(filepath.Join(env.WorkDir, "office", "charter")); err == nil {
		for _, region := range papers.Current.Regions {
			status := exec.Command("islandline", "status", "--region", region.Name, "--timeout", "5s")
			status.Dir, status.Env = env.WorkDir, env.Vars
			said, _ := status.CombinedOutput() // It fails if the region is not healthy.
			evidence.Print(t, "the status of "+region.Name, string(said))
		}
	}
	evidence.Logs(t, env.WorkDir)
}

func onStage(command func(*stage, *testscript.TestScript, []string)) func(*testscript.TestScript, bool, []string) {
	return func(ts *testscript.TestScript, _ bool, args []string) {
		command(ts.Value(stageKey{}).(*stage), ts, args)
	}
}

// ports NAME sets $NAME1 to $NAME5 to free addresses for five nodes, and $NAME_PORT to the first of their block.
func (*stage) ports(ts *testscript.TestScript, args []string) {
	first, claim, err := localnet.ClaimPorts()
	ts.Check(err)
	ts.Defer(func() { claim.Close() })
	ts.Setenv(args[0]+"_PORT", strconv.Itoa(first))
	for i := range charter.RegionSize {
		ts.Setenv(fmt.Sprint(args[0], i+1), fmt.Sprint("127.0.0.1:", first+3*i))
	}
}

// layout COUNT [MARKDIR] founds so many regions in office/, at $LEVEL if that is set.
func (*stage) layout(ts *testscript.TestScript, args []string) {
	count, _ := strconv.Atoi(args[0])
	level, _ := strconv.Atoi(ts.Getenv("LEVEL"))
	term, _ := strconv.Atoi(ts.Getenv("MAX_OUTAGE_SECONDS"))
	network, err := localnet.Create(localnet.Plan{
		Dir: ts.MkAbs("office"), Regions: localnet.Regions(count), Level: charter.Level(level), MaxOutageSeconds: uint32(term),
		Tune: func(_ string, _ int, config *home.Config) {
			config.Small, config.RunDir, config.MarkDir = true, "", append(args, "")[1]
			config.Rehearsal = config.MarkDir != "" // There is no second device here.
		},
	})
	ts.Check(err)
	ts.Defer(func() { network.Close() })
}

// roll REGION fills roll/REGION for a region that layout founded.
func roll(ts *testscript.TestScript, _ bool, args []string) {
	papers, err := home.ReadPapers(ts.MkAbs("office/charter"))
	ts.Check(err)
	region, dir := papers.Current.RegionNamed(args[0]), ts.MkAbs("roll/"+args[0])
	ts.Check(os.MkdirAll(dir, 0o700))
	write := func(text, name string, args ...any) {
		ts.Check(os.WriteFile(filepath.Join(dir, fmt.Sprintf(name, args...)), []byte(text), 0o600))
	}
	for _, node := range region.Nodes {
		write(ts.ReadFile(fmt.Sprintf("office/%s/node%d/node.card", region.Name, node.ID)), "%d.card", node.ID)
	}
	for role, keys := range map[string][]charter.Key{"registrar": region.Registrars, "treasurer": region.Treasurers, "operator": region.Operators} {
		for i, key := range keys {
			write(key.String(), "%s-%d.pub", role, i)
		}
	}
}

func homes(ts *testscript.TestScript, patterns []string) (dirs []string) {
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(ts.MkAbs(pattern))
		if len(matches) == 0 {
			ts.Fatalf("no home matches %s", pattern)
		}
		dirs = append(dirs, matches...)
	}
	return dirs
}

func memoryDir() string {
	if _, err := os.Stat("/dev/shm"); err != nil {
		return os.TempDir()
	}
	return "/dev/shm"
}

// up HOME… starts nodes, with $PROGRAM if that is set.
func (s *stage) up(ts *testscript.TestScript, args []string) {
	runDir := ts.Getenv("XDG_RUNTIME_DIR")
	if _, err := os.Stat(runDir); runDir != "" && err != nil {
		// Nodes insist that it be in memory. Removing the link empties it, as a power cut would.
		memory, err := os.MkdirTemp(memoryDir(), "islandline-run")
		ts.Check(err)
		s.runDirs = append(s.runDirs, memory)
		ts.Check(os.Symlink(memory, runDir))
	}
	for _, dir := range homes(ts, args) {
		log, err := os.OpenFile(filepath.Join(dir, "node.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		ts.Check(err)
		node := exec.Command(cmp.Or(ts.Getenv("PROGRAM"), "islandline"), "node", "--home", dir)
		node.Stderr, node.Env = log, []string{"PATH=" + ts.Getenv("PATH"), "XDG_RUNTIME_DIR=" + ts.Getenv("XDG_RUNTIME_DIR"), "ISLANDLINE_NO_FOLLOWER=" + ts.Getenv("ISLANDLINE_NO_FOLLOWER")}
		ts.Check(errors.Join(node.Start(), log.Close()))
		s.nodes[dir] = node
	}
}

// down HOME… stops nodes, which must exit cleanly. crash HOME… kills them.
func (s *stage) down(ts *testscript.TestScript, args []string) {
	ts.Check(s.end(ts, args, syscall.SIGTERM))
}
func (s *stage) crash(ts *testscript.TestScript, args []string) { s.end(ts, args, syscall.SIGKILL) }

func (s *stage) end(ts *testscript.TestScript, patterns []string, signal os.Signal) (err error) {
	for _, dir := range homes(ts, patterns) {
		s.nodes[dir].Process.Signal(signal)
		if exit := s.nodes[dir].Wait(); exit != nil {
			err = fmt.Errorf("%w:\n%s", exit, ts.ReadFile(filepath.Join(dir, "node.log")))
		}
		delete(s.nodes, dir)
	}
	return err
}

// clocks DURATION HOME… sets the clocks of stopped nodes wrong by so much. A date, or the
// word 1970, sets them to that.
func clocks(ts *testscript.TestScript, _ bool, args []string) {
	skew, err := time.ParseDuration(args[0])
	if args[0] == "1970" {
		skew, err = time.Until(time.Unix(0, 0)), nil
	} else if date, notDate := time.Parse(time.DateOnly, args[0]); notDate == nil {
		skew, err = time.Until(date), nil
	}
	ts.Check(err)
	for _, dir := range homes(ts, args[1:]) {
		path := filepath.Join(dir, "config.json")
		var config home.Config
		ts.Check(json.Unmarshal([]byte(ts.ReadFile(path)), &config))
		config.Rehearsal = true
		config.ClockSkewMs = skew.Milliseconds()
		text, err := json.Marshal(config)
		ts.Check(err)
		ts.Check(os.WriteFile(path, text, 0o600))
	}
}

// ahead NAME DURATION sets a variable to the true time after so long.
func ahead(ts *testscript.TestScript, _ bool, args []string) {
	after, err := time.ParseDuration(args[1])
	ts.Check(err)
	ts.Setenv(args[0], time.Now().Add(after).UTC().Format(time.RFC3339))
}

// crowd PAYER PAYEE pays one minor unit over and over, from several goroutines,
// until disperse. Every payment must be acknowledged, whatever else is going on.
func (s *stage) crowd(ts *testscript.TestScript, args []string) {
	papers, err := home.ReadPapers(ts.MkAbs("office/charter"))
	ts.Check(err)
	payer, from := member(ts, papers.Current, args[0])
	_, to := member(ts, papers.Current, args[1])
	region, err := client.New(client.Config{Charter: papers.Current, Region: from.Region})
	ts.Check(err)
	ctx, abort := context.WithCancelCause(context.Background())
	var paid atomic.Int64
	var leaving atomic.Bool
	var payers sync.WaitGroup
	for range 4 {
		payers.Go(func() {
			for pace := time.Tick(20 * time.Millisecond); !leaving.Load() && ctx.Err() == nil; <-pace {
				patient, cancel := context.WithTimeout(ctx, patience)
				if _, err := region.As(payer).Send(patient, from.Account, order.NewID(), order.Pay{To: to, Amount: 1}); err != nil {
					abort(err)
				}
				cancel()
				paid.Add(1)
			}
		})
	}
	s.leave = func() (int64, error) {
		leaving.Store(true)
		payers.Wait()
		return paid.Load(), context.Cause(ctx)
	}
	ts.Defer(func() { abort(nil); payers.Wait(); region.Close() })
}

// disperse ends the crowd, and sets $PAID to what it was told it had paid.
func (s *stage) disperse(ts *testscript.TestScript, _ []string) {
	paid, err := s.leave()
	ts.Check(err)
	if paid == 0 {
		ts.Fatalf("the crowd paid nothing")
	}
	ts.Setenv("PAID", charter.Currency{Decimals: 2}.Number(charter.Amount(paid)))
}

func member(ts *testscript.TestScript, c *charter.Charter, name string) (*charter.Secret, charter.Address) {
	key, err := home.ReadKeyFile(ts.MkAbs("office/keys/" + name + ".key"))
	ts.Check(err)
	address, err := c.ParseAddress(key.Account)
	ts.Check(err)
	return key.Secret, address
}
