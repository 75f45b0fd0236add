package office

import (
	"slices"
	"strings"
	"sync"

	"kestrelsound.coop/islandline/internal/office/failure"
)

// Given are the options that were typed, of those that mean something only to some commands. One from the environment is only a default.
// The code that acts on an option heeds it, so that whatever is left has been ignored.
type Given struct {
	names []string
	// sendsOrder is set if the command has read all its options by the time that it takes up a key.
	sendsOrder bool
	heeded     *sync.Map
}

// NewGiven takes the names of the options that were typed.
func NewGiven(names []string, sendsOrder bool) Given {
	return Given{names: names, sendsOrder: sendsOrder, heeded: new(sync.Map)}
}

// Has reports whether an option was typed.
func (g *Given) Has(name string) bool { return slices.Contains(g.names, name) }

// Heed notes that some options have been acted on.
func (g *Given) Heed(names ...string) {
	for _, name := range names {
		if g.Has(name) {
			g.heeded.Store(name, true)
		}
	}
}

// Ignored lists the options that nothing has heeded yet.
func (g *Given) Ignored() string {
	var flags []string
	for _, name := range g.names {
		if _, isHeeded := g.heeded.Load(name); !isHeeded {
			flags = append(flags, "--"+name)
		}
	}
	return strings.Join(flags, " or ")
}

// CheckHeeded keeps an order from being sent by somebody who meant another.
func (g *Given) CheckHeeded() error {
	if flags := g.Ignored(); flags != "" && g.sendsOrder {
		return failure.Usagef("this command has no use for %s. Nothing was sent.", flags)
	}
	return nil
}

// ActIn is for a command whose argument names its region.
func (o *Office) ActIn(region string) error {
	if o.Given.Has("region") && !strings.EqualFold(o.Region, region) {
		return failure.Usagef("that is in %s, and --region says %s. Nothing was done.", region, o.Region)
	}
	o.Region = region
	return nil
}
