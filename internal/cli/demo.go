package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"kestrelsound.coop/islandline/internal/cli/demo"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
)

type demoCommand struct {
	Regions int  `default:"3" help:"How many regions of five nodes."`
	Port    *int `help:"The first of 16 ports for each region; 0 takes free ones. Default: 7400, or for a tour, 0."`
	Tour    bool `help:"Play the whole story by itself, and exit 0 if the audit balances."`

	Start   startDemoCommand `cmd:"" default:"1" help:"Start the demo, or resume the one in --dir. This is the default."`
	Cut     regionControl    `cmd:"" help:"Cut a region's link."`
	Restore regionControl    `cmd:"" help:"Restore it."`
	Boat    boatControl      `cmd:"" help:"Carry a drive from region to region."`
	Kill    regionControl    `cmd:"" help:"Kill a region's leader."`
}

type startDemoCommand struct{}

func (startDemoCommand) Run(s *session, c *demoCommand) (err error) {
	if err := checkNodesRunHere(); err != nil {
		return err
	}
	if c.Regions < 1 || c.Regions > 100 || c.Tour && c.Regions < 2 {
		return failure.Usagef("a demo has 1 to 100 regions, and a tour at least 2")
	}
	options := demo.Options{Dir: cmp.Or(s.Dir, office.DemoDir), Regions: c.Regions, Port: 7400}
	if c.Tour {
		options.Port = 0
	}
	if c.Port != nil {
		options.Port = *c.Port
	}
	if c.Tour && s.Dir == "" {
		if options.Dir, err = os.MkdirTemp("", "islandline-tour-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.Dir)
	}
	s.Ctx = untilGoRunEnds(s.Ctx)
	fmt.Fprintf(s.Stderr, "Starting the demo in %s …\n", options.Dir)
	starting, cancel := context.WithTimeout(s.Ctx, 5*time.Minute)
	defer cancel()
	running, err := demo.Start(starting, options)
	if s.Ctx.Err() != nil && err != nil {
		return failure.Newf("interrupted")
	} else if err != nil {
		return err
	}
	if c.Tour {
		return errors.Join(s.tour(running), running.Close())
	}
	s.report(fields{"ready": true, "desks": running.Desks}, "%s", s.welcome(running))
	<-s.Ctx.Done()
	fmt.Fprintln(s.Stderr, "Stopping. The same command resumes where this left off.")
	return running.Close()
}

func (s *session) welcome(running *demo.Demo) string {
	var p describe.Page
	p.Line("\nregion\tpages and API\tnodes")
	for i, region := range running.Network.Regions {
		p.Line("%s\t%s\t%s", region.Name, running.Desks[i], strings.Join(region.Client().Nodes(), " "))
	}
	p.Line("\nmember\taddress")
	for _, member := range running.Members[:min(len(running.Members), 9)] {
		p.Line("%s\t%s", member.Name, member.Address)
	}
	p.Line("\nIn a browser:\n\n  console\t%s/console", running.Desks[0])
	p.Line("  wallet\t%s/wallet?as=%s", running.Desks[0], running.Members[0].Name)
	p.Line("  till\t%s/till?as=%s", running.Desks[0], running.Members[1].Name)
	p.Line("  plain phone\t%s%s", running.Desks[0], demo.HandsetPath)
	p.Line("\nIn another terminal, try:\n\n  alias islandline=%q", invocation())
	if s.Dir != "" {
		p.Line("  export ISLANDLINE_DIR=%q", running.Network.Dir)
	}
	p.Line("  islandline pay --as baker fisher 12.40 --memo herring\n  islandline history --as fisher")
	if regions := running.Network.Regions; len(regions) > 1 {
		p.Line("  islandline demo cut %s\n  islandline pay --as baker crofter 30", regions[0].Name)
		p.Line("  islandline pending --as baker\n  islandline demo boat\n  islandline audit")
	}
	p.Line("  islandline status\n\nready: payments work. Ctrl-C stops every node.")
	return p.String()
}

// invocation returns how to run this program again.
func invocation() string {
	if underGoRun() {
		return "go run ./cmd/islandline"
	}
	program, _ := os.Executable()
	return program
}

func underGoRun() bool {
	parent, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", os.Getppid()))
	return string(parent) == "go\n"
}

// untilGoRunEnds makes up for "go run", which dies of SIGTERM without passing it on.
func untilGoRunEnds(ctx context.Context) context.Context {
	if !underGoRun() {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func(parent int) {
		defer cancel()
		for os.Getppid() == parent {
			time.Sleep(200 * time.Millisecond)
		}
	}(os.Getppid())
	return ctx
}

// A regionControl works the control that has its command's name.
type regionControl struct {
	In string `arg:"" name:"region"`
}

func (c regionControl) Run(s *session, command *kong.Context) error {
	return s.control(command.Selected().Name, c.In)
}

type boatControl struct {
	Ports []string `arg:"" optional:"" name:"region" help:"Its ports of call. Default: round every region until all is settled."`
}

func (c boatControl) Run(s *session) error { return s.control("boat", c.Ports...) }

func (s *session) control(name string, regions ...string) error {
	reply, err := demo.Control(s.Ctx, cmp.Or(s.Dir, office.DemoDir), name, regions...)
	if err != nil {
		return err
	}
	return s.report(reply, "%s", reply.Said)
}
