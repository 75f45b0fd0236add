package cli_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// Each script stops a region in a way that its nodes cannot mend, and none may lose a payment.
func TestRecoverReopensARegionThatThreeOrMoreDamagedNodesHaveStopped(t *testing.T) {
	runScripts(t, "testdata/stuck")
}

func islandline(ts *testscript.TestScript, line string) {
	ts.Check(ts.Exec("islandline", strings.Fields(line)...))
}

func await(ts *testscript.TestScript, pattern, line string) {
	eventually(ts, false, slices.Concat([]string{pattern, "islandline"}, strings.Fields(line)))
}

// trade leaves the baker with 7.00, by a payment that a follower has put in copy/.
func trade(ts *testscript.TestScript, _ bool, _ []string) {
	islandline(ts, "status --wait --timeout 2m")
	islandline(ts, "key new follower")
	islandline(ts, "backup allow follower")
	follower := exec.Command("islandline", "backup", "follow", ts.MkAbs("copy"), "--as", "follower", "--dir", ts.MkAbs("office"))
	ts.Check(follower.Start())
	defer follower.Wait()
	defer follower.Process.Kill()
	islandline(ts, "issue skerry 1000 --number 1 -o issue")
	approve(ts, false, []string{"issue"})
	islandline(ts, "account invite baker")
	islandline(ts, "enrol "+found(ts, `enrol (\S+)`)+" baker")
	ts.Check(ts.Exec("islandline", "pay", "--as", "skerry-treasurer", "baker", "7", "--memo", "the last loaf"))
	await(ts, `skerry: 3 postings`, "backup verify copy")
}

func found(ts *testscript.TestScript, pattern string) string {
	capture(ts, false, []string{"FOUND", pattern})
	return ts.Getenv("FOUND")
}

// stuck demands that every node runs, and that the region still answers nothing.
func stuck(ts *testscript.TestScript, _ bool, _ []string) {
	await(ts, `(?s)(waiting: .*){4}`, "status")
	exits(ts, false, strings.Fields("4 islandline balance --as baker --timeout 10s"))
}

// recoverRegion BACKUP HOMES does what "islandline recover" asks, with one signing.
func (s *stage) recoverRegion(ts *testscript.TestScript, args []string) {
	command := "recover " + args[0] + " papers "
	if args[0] != "copy" { // It holds more than the follower's.
		command += "--follower-lost "
	}
	await(ts, "yet to be restored", command)
	each(ts, false, slices.Concat(args[1:], strings.Fields(command+"--set-aside")))
	s.up(ts, args[1:])
	await(ts, "sign papers/reopen", command+"--destroyed")
	draft := found(ts, `islandline sign (\S+)`)
	islandline(ts, "sign --yes --as trustee-1 "+draft)
	islandline(ts, "sign --yes --as trustee-2 "+draft)
	islandline(ts, command+"--reopen --wait")
	islandline(ts, "pay --as skerry-treasurer baker 1")
	if !strings.Contains(ts.ReadFile("stdout"), "balance is 992.00") {
		ts.Fatalf("the last payment is lost")
	}
	islandline(ts, "backup allow --none")
	islandline(ts, "status --wait --timeout 2m")
	islandline(ts, "audit --deep --wait --timeout 2m")
}
