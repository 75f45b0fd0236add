package cli_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/rogpeppe/go-internal/testscript"
	"go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/cli"
	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/sys/device"
)

func TestMain(m *testing.M) {
	if os.Getenv("MEMORY_IS_NO_DRIVE") == "" {
		cli.TakeMemoryForDrives()
	}
	testscript.Main(m, map[string]func(){
		"islandline": func() { os.Exit(cli.Main(os.Args[1:], doomedOutput(), os.Stderr)) },
	})
}

// patience bounds every wait. It is never reached unless something is broken.
const patience = 2 * time.Minute

// TestScripts runs the stories in testdata/scripts against real node processes.
func TestScripts(t *testing.T) { runScripts(t, "testdata/scripts") }

func TestAnExcuseThatFailsAtANamedNodeSaysSo(t *testing.T) {
	runScripts(t, "testdata/excuse")
}

func TestANetworkThatHasNotSwitchedRecoversWithThePreviousReleasesDrafts(t *testing.T) {
	releasetest.Bundle(t)
	runScripts(t, "testdata/unswitched", "LEVEL=1", "PREVIOUS="+releasetest.Program(t))
}

func runScripts(t *testing.T, dir string, variables ...string) {
	testscript.Run(t, testscript.Params{
		Dir: dir,
		Setup: func(env *testscript.Env) error {
			env.Vars = append(env.Vars, variables...)
			env.Setenv("TZ", "UTC")
			env.Setenv("LANG", "C.UTF-8")
			env.Setenv("ISLANDLINE_DIR", env.WorkDir+"/office")
			env.Setenv("ISLANDLINE_ALLOW_OWN_DISK", "true")
			env.Setenv("ISLANDLINE_NO_PASSPHRASE", "true")
			env.Setenv("ISLANDLINE_NO_FOLLOWER", "true")
			env.Setenv("XDG_RUNTIME_DIR", env.WorkDir+"/run")
			env.Values[stageKey{}] = newStage(env)
			env.Values[testKey{}] = env.T()
			older, err := filepath.Abs("../../cargo/testdata/v1")
			env.Setenv("V1", older)
			env.Setenv("ROUND", filepath.Join(older, "../../../internal/cli/testdata/round.sh"))
			return err
		},
		Condition: condition,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": exits, "capture": capture, "eventually": eventually, "approve": approve, "flip": flip, "each": each, "wipe": wipe, "roll": roll,
			"dns": dns, "unzip": unzip, "rewind": rewind, "address": address, "mount": mount,
			"clocks": clocks, "namesake": namesake, "ahead": ahead, "interrupt": interrupt, "relentlessly": relentlessly,
			"ports": onStage((*stage).ports), "layout": onStage((*stage).layout),
			"up": onStage((*stage).up), "down": onStage((*stage).down), "crash": onStage((*stage).crash),
			"trade": trade, "stuck": stuck, "unsend": cli.Unsend, "recover": onStage((*stage).recoverRegion),
			"crowd": onStage((*stage).crowd), "disperse": onStage((*stage).disperse),
		},
	})
}

// condition judges [root] and [exists:PATH].
func condition(name string) (bool, error) {
	if path, ok := strings.CutPrefix(name, "exists:"); ok {
		_, err := os.Stat(path)
		return err == nil, nil
	}
	return name == "root" && os.Geteuid() == 0, nil
}

// address NAME REGION NUMBER sets a variable to an address, whether or not it has been opened.
func address(ts *testscript.TestScript, _ bool, args []string) {
	papers, err := home.ReadPapers(filepath.Join(ts.Getenv("ISLANDLINE_DIR"), "charter"))
	ts.Check(err)
	number, err := strconv.Atoi(args[2])
	ts.Check(err)
	region := papers.Current.RegionNamed(args[1])
	ts.Setenv(args[0], papers.Current.FormatAddress(charter.Address{Region: region.ID, Account: charter.AccountID(number)}))
}

// mount PATH makes an empty drive appear there, on a file system of its own. Where
// the machine has none to offer, the script ends.
func mount(ts *testscript.TestScript, _ bool, args []string) {
	dir, err := os.MkdirTemp("/dev/shm", "islandline-drive")
	if err != nil {
		ts.Value(testKey{}).(testscript.T).Skip("no second file system: ", err)
	}
	ts.Defer(func() { os.RemoveAll(dir) })
	if device.Same(dir, ts.MkAbs(".")) {
		ts.Value(testKey{}).(testscript.T).Skip("no second file system")
	}
	ts.Check(os.Symlink(dir, ts.MkAbs(args[0])))
}

type testKey struct{}

// exits STATUS COMMAND… runs a command that must exit with that status.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	status, err := 0, execPastAStall(ts, args[0], args[1:])
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		status = exit.ExitCode()
	} else {
		ts.Check(err)
	}
	if strconv.Itoa(status) != args[0] {
		ts.Fatalf("exit status %d, want %s", status, args[0])
	}
}

// capture NAME PATTERN [FILE] sets a variable to the pattern's group in the last output.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile(append(args, "stdout")[2]))
	if match == nil {
		ts.Fatalf("nothing matches %q", args[1])
	}
	ts.Setenv(args[0], match[1])
}

// eventually PATTERN COMMAND… repeats a command until its output matches.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile(args[0])
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		ts.Exec(args[1], args[2:]...)
		if pattern.MatchString(ts.ReadFile("stdout")) {
			return
		} else if time.Now().After(deadline) {
			ts.Fatalf("the output never matched %q", args[0])
		}
	}
}

// approve FILE has two trustees sign a draft, and submits it.
func approve(ts *testscript.TestScript, _ bool, args []string) {
	for trustee := 1; trustee <= 2; trustee++ {
		ts.Check(ts.Exec("islandline", "sign", "--yes", "--as", fmt.Sprint("trustee-", trustee), args[0]))
	}
	ts.Check(ts.Exec("islandline", "submit", args[0]))
}

// flip FILE changes one bit in the middle of a file.
func flip(ts *testscript.TestScript, _ bool, args []string) {
	content := []byte(ts.ReadFile(args[0]))
	content[len(content)/2] ^= 1
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), content, 0o600))
}

// each HOMES ARGUMENT… runs islandline on every home that a pattern matches.
func each(ts *testscript.TestScript, _ bool, args []string) {
	for _, dir := range homes(ts, args[:1]) {
		ts.Check(ts.Exec("islandline", slices.Concat(args[1:], []string{"--home", dir})...))
	}
}

// wipe HOME… deletes nodes' data.
func wipe(ts *testscript.TestScript, _ bool, args []string) {
	for _, dir := range homes(ts, args) {
		ts.Check(os.RemoveAll(filepath.Join(dir, "data")))
	}
}

// rewind HOME… leaves the logs of crashed nodes as they were just before the last step
// of a replacement. That moment lasts a round trip, so no signal could be sure to hit it.
// Their stores have flushed nothing so new, since a script writes too little.
func rewind(ts *testscript.TestScript, _ bool, args []string) {
	for _, dir := range homes(ts, args) {
		log, err := raftlog.Open(raftlog.Options{FS: vfs.Default, Dir: filepath.Join(dir, "data", "log"), Nonce: rand.Uint64()})
		ts.Check(err)
		first, _ := log.FirstIndex()
		last, _ := log.LastIndex()
		entries, err := log.Entries(first, last+1, math.MaxUint64)
		ts.Check(err)
		lastStep := slices.IndexFunc(entries, func(e *raftpb.Entry) bool {
			return e.GetType() == raftpb.EntryConfChangeV2 && len(e.Data) == 0
		})
		if lastStep < 1 {
			ts.Fatalf("%s has seen no replacement", dir)
		}
		state, kept := log.State(), entries[lastStep-1:lastStep]
		state.Commit = kept[0].GetIndex()
		ts.Check(errors.Join(log.Write(&raftlog.Write{State: state, Entries: kept}), log.Close()))
	}
}

// namesake VARIABLE REGION finds another name that would give a new region the same id.
func namesake(ts *testscript.TestScript, _ bool, args []string) {
	papers, err := home.ReadPapers(ts.MkAbs("office/charter"))
	ts.Check(err)
	name, id := "voe", papers.Current.JoinerID(args[1])
	for i := 0; papers.Current.JoinerID(name) != id; i++ {
		name = fmt.Sprint("voe", i)
	}
	ts.Setenv(args[0], name)
}
