package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
)

const (
	// unknownStatus is the exit status of a command that cannot tell what became of its order.
	unknownStatus = "5"
	// leastStall is the shortest wait after which a node or a client gives up on an attempt.
	leastStall = time.Second
)

// turnedAwayInDoubt matches the hint for an order of which one attempt was turned away, and another never answered.
var turnedAwayInDoubt = regexp.MustCompile(`islandline receipt (\w+).* then delete its file in ([^\s"]+)`)

// execPastAStall runs a command that should end with the status wanted. A starved node may leave
// one attempt unanswered, and the command is then right to say unknown of an order that another
// node turned away. Only in that case, and only if the command really did wait, the saved order is
// deleted as the hint says and the command is given once more.
func execPastAStall(ts *testscript.TestScript, wanted string, command []string) error {
	began := time.Now()
	err := ts.Exec(command[0], command[1:]...)
	hint := turnedAwayInDoubt.FindStringSubmatch(ts.ReadFile("stdout") + ts.ReadFile("stderr"))
	if hint == nil || wanted == unknownStatus || time.Since(began) < leastStall {
		return err
	}
	ts.Logf("an attempt went unanswered, so the command is given again")
	id, outbox := hint[1], ts.MkAbs(hint[2])
	saved, _ := filepath.Glob(filepath.Join(outbox, "*"+id+".order"))
	for _, file := range saved {
		ts.Check(os.Remove(file))
	}
	return ts.Exec(command[0], command[1:]...)
}
