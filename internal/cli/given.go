package cli

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/alecthomas/kong"
)

// selectiveOptions are accepted by every command, but mean something only to some.
var selectiveOptions = []string{"as", "region", "account", "era", "passphrase-file"}

// givenOptions are those of them that were typed. One from the environment is only a default.
// The code that acts on an option heeds it, so that whatever is left has been ignored.
type givenOptions struct {
	names []string
	// sendsOrder is set if the command has read all its options by the time that it takes up a key.
	sendsOrder bool
	heeded     *sync.Map
}

func (g *givenOptions) read(command *kong.Context) {
	g.heeded = new(sync.Map)
	for _, step := range command.Path {
		if step.Flag != nil && slices.Contains(selectiveOptions, step.Flag.Name) {
			g.names = append(g.names, step.Flag.Name)
		}
	}
	g.sendsOrder = slices.ContainsFunc(command.Flags(), func(flag *kong.Flag) bool { return flag.Name == "not-after" })
}

func (g *givenOptions) has(name string) bool { return slices.Contains(g.names, name) }

func (g *givenOptions) heed(names ...string) {
	for _, name := range names {
		if g.has(name) {
			g.heeded.Store(name, true)
		}
	}
}

// ignored lists the options that nothing has heeded yet.
func (g *givenOptions) ignored() string {
	var flags []string
	for _, name := range g.names {
		if _, isHeeded := g.heeded.Load(name); !isHeeded {
			flags = append(flags, "--"+name)
		}
	}
	return strings.Join(flags, " or ")
}

// checkHeeded keeps an order from being sent by somebody who meant another.
func (g *givenOptions) checkHeeded() error {
	if flags := g.ignored(); flags != "" && g.sendsOrder {
		return usagef("this command has no use for %s. Nothing was sent.", flags)
	}
	return nil
}

func (s *session) tellOfIgnored() {
	if flags := s.given.ignored(); flags != "" {
		fmt.Fprintf(s.stderr, "islandline: this command made no use of %s.\n", flags)
	}
}

// actIn is for a command whose argument names its region.
func (s *session) actIn(region string) error {
	if s.given.has("region") && !strings.EqualFold(s.Region, region) {
		return usagef("that is in %s, and --region says %s. Nothing was done.", region, s.Region)
	}
	s.Region = region
	return nil
}
