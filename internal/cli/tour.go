package cli

import (
	"fmt"
	"io"
	"regexp"
	"strings"

	"kestrelsound.coop/islandline/internal/cli/demo"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// The tour is a script of real commands. Each is shown and then run, and must
// print what the story says it will. $1 and $2 stand for the two exports.
var tourSteps = []struct{ story, command, expect string }{
	{"A member pays a neighbour. The answer comes once three of the five nodes have it on disk.",
		"pay --as baker fisher 12.40 --memo herring", "Paid"},
	{"A storm takes skerry's satellite link.", "demo cut skerry", "cut off"},
	{"Paying another island works as before. The money leaves the account, and waits for a courier.",
		"pay --as baker crofter 30 --memo wool", "Sent"},
	{"", "pay --as baker smith 45 --memo anchor", "Sent"},
	{"The second was a mistake. Only holm can say that it has not arrived, so cancelling is a request.",
		"cancel --as baker $2", "will be asked"},
	{"", "pending --as baker", "$2"},
	{"Skerry's leader dies, and the next payment barely notices.", "demo kill skerry", "Killed"},
	{"", "pay --as fisher weaver 3 --memo twine", "Paid"},
	{"A boat takes a drive to holm. The cancel overtakes its payment.", "demo boat skerry holm", "1 credited, 1 refused"},
	{"Having heard nothing, skerry sends it all again. Nothing is credited twice.", "demo boat skerry holm", "0 credited, 0 refused, 3 seen before"},
	{"", "history --as crofter -n 3", "wool"},
	{"The storm passes, and the link brings holm's signed outcomes.", "demo restore skerry", "link again"},
	{"", "export --as baker --wait $1", "rrived"},
	{"", "export --as baker --wait $2", wasReturned},
	{"", "history --as baker -n 4", "returned"},
	{"Every region signs a statement. Together they account for every coin.", "audit", ""},
}

// wasReturned is what "export --wait" says when it does not exit 0.
const wasReturned = "eturned"

var newExport = regexp.MustCompile(`islandline export (\d+-\d+-\d+)`)

func (s *session) tour(running *demo.Demo) error {
	var exports []string
	for _, step := range tourSteps {
		fill := strings.NewReplacer(exports...).Replace
		if step.story != "" {
			fmt.Fprintf(s.stdout, "\n# %s\n", step.story)
		}
		fmt.Fprintf(s.stdout, "$ islandline %s\n", fill(step.command))
		wanted := 0
		if step.expect == wasReturned {
			wanted = failure.Refused
		}
		var said strings.Builder
		args := append(strings.Fields(fill(step.command)), "--dir", running.Network.Dir, "--timeout", "2m")
		if status := run(s.Ctx, args, io.MultiWriter(s.stdout, &said), s.Stderr); status != wanted {
			return failure.Newf("the tour stopped: that command exited with status %d", status)
		}
		if !strings.Contains(said.String(), fill(step.expect)) {
			return failure.Newf("the tour stopped: that command should have said %q", fill(step.expect))
		}
		if match := newExport.FindStringSubmatch(said.String()); match != nil {
			exports = append(exports, fmt.Sprint("$", len(exports)/2+1), match[1])
		}
	}
	return nil
}
