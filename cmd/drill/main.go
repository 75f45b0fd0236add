// Drill runs a scenario against real node processes, and checks what the clients
// saw against every promise. It exits 0 if all held, 1 if one was broken, and 2
// if it could not tell. Speed never changes that. See docs/drills.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/internal/lab/drill"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/sky"
)

var errBroken = errors.New("a promise was broken")

// output says how a report is written.
type output struct {
	JSON     bool   `help:"End with the report as one line of JSON." name:"json"`
	Series   string `help:"Write each second's latency as CSV." placeholder:"FILE" group:"Results"`
	ByRegion string `help:"Write each region's figures as CSV, worst first." placeholder:"FILE" group:"Results"`
}

// writeTable does nothing if no path was given.
func writeTable(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func (o output) write(report *drill.Report) error {
	if err := errors.Join(writeTable(o.Series, report.WriteSeries), writeTable(o.ByRegion, report.WriteRegions)); err != nil {
		return err
	}
	write := report.WriteText
	if o.JSON {
		write = report.WriteJSON
	}
	if err := write(os.Stdout); err != nil || report.OK() {
		return err
	}
	return errBroken
}

type scenarioCommand struct {
	drill.Options
	Output   output `embed:""`
	scenario drill.Scenario
}

func (c *scenarioCommand) Run(ctx context.Context) error {
	if c.scenario.NeedsOwnNetwork(c.Options) && !sky.IsIsolated() {
		return rerunIsolated(ctx)
	}
	c.Progress = os.Stderr
	report, err := drill.Run(ctx, c.scenario, c.Options)
	if report == nil {
		return err
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "drill: while tidying up:", err)
	}
	return c.Output.write(report)
}

// rerunIsolated returns only if it could not start.
func rerunIsolated(ctx context.Context) error {
	again := sky.Isolated(ctx, os.Args[1:]...)
	again.Stdout = os.Stdout
	again.Stderr = os.Stderr
	if err := again.Run(); again.ProcessState == nil {
		return fmt.Errorf("this scenario needs a network namespace of its own: %w", err)
	}
	os.Exit(again.ProcessState.ExitCode())
	return nil
}

// collectSeldom spends up to half of the machine's memory on keeping the drill's
// own garbage collection out of the latencies that it measures.
func collectSeldom() {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) == nil {
		debug.SetMemoryLimit(int64(machine.Totalram) * int64(machine.Unit) / 2)
		debug.SetGCPercent(300)
	}
}

func main() {
	load.WorkIfAsked()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	collectSeldom()
	options := []kong.Option{
		kong.Name("drill"), kong.Description("Load, faults and checks against real Islandline nodes."),
		kong.BindTo(ctx, (*context.Context)(nil)), kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
	}
	for _, scenario := range drill.Scenarios {
		options = append(options, kong.DynamicCommand(scenario.Name, scenario.Summary, "Scenarios", &scenarioCommand{scenario: scenario}))
	}
	var parts struct {
		LayOut   layOutCommand   `cmd:"" help:"Lay out a network for a list of machines." group:"Parts, for many machines"`
		Sky      skyCommand      `cmd:"" help:"Play the satellite for this machine's regions, until stopped. It needs root." group:"Parts, for many machines"`
		Populate populateCommand `cmd:"" help:"Open and fund accounts in a running network." group:"Parts, for many machines"`
		Offer    offerCommand    `cmd:"" help:"Offer one share of the load." group:"Parts, for many machines"`
		Unload   unloadCommand   `cmd:"" help:"Unload the flood, while shares of the load run." group:"Parts, for many machines"`
		Note     noteCommand     `cmd:"" help:"Record a split or a fault that you caused." group:"Parts, for many machines"`
		ReadBack readBackCommand `cmd:"" help:"Merge the shares, read back how everything ended, and check." group:"Parts, for many machines"`
		Check    checkCommand    `cmd:"" help:"Merge saved records and check them." group:"Parts, for many machines"`
		Plot     plotCommand     `cmd:"" help:"Draw the files of --series as one SVG." group:"Results"`
	}
	switch err := kong.Parse(&parts, options...).Run(); {
	case errors.Is(err, errBroken):
		os.Exit(1)
	case err != nil:
		fmt.Fprintln(os.Stderr, "drill:", err)
		os.Exit(2)
	}
}
