package cli

import (
	"fmt"
	"slices"

	"github.com/alecthomas/kong"

	"kestrelsound.coop/islandline/internal/office"
)

// selectiveOptions are accepted by every command, but mean something only to some.
var selectiveOptions = []string{"as", "region", "account", "era", "passphrase-file"}

func givenIn(command *kong.Context) office.Given {
	var names []string
	for _, step := range command.Path {
		if step.Flag != nil && slices.Contains(selectiveOptions, step.Flag.Name) {
			names = append(names, step.Flag.Name)
		}
	}
	return office.NewGiven(names, slices.ContainsFunc(command.Flags(), func(flag *kong.Flag) bool { return flag.Name == "not-after" }))
}

func (s *session) tellOfIgnored() {
	if flags := s.Given.Ignored(); flags != "" {
		fmt.Fprintf(s.Stderr, "islandline: this command made no use of %s.\n", flags)
	}
}
