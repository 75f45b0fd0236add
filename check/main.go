// Command check plays scenarios against real nodes, and says which promises were kept. See README.md.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/check/judge"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/scenario"
)

var (
	program = flag.String("program", "", "the islandline program; set by ./run")
	work    = flag.String("work", "", "a directory for the nodes' homes; set by ./run")
	seed    = flag.Uint64("seed", 0, "decides the faults and the traffic, but not their timing; the default is a fresh one for each scenario")
	keep    = flag.String("keep", "promise-runs", "where to keep the record and the logs of a run that breaks a promise, or is abandoned")
	keepAll = flag.Bool("keep-all", false, "keep those of every run")
	atOnce  = flag.Int("at-once", runtime.NumCPU()/4, "how many of the light scenarios to play side by side")
	rejudge = flag.Bool("judge", false, "play nothing, and judge the kept runs whose directories are given")
)

// A run is one scenario's record, judged.
type run struct {
	name      string
	abandoned string
	only      []int // See record.Record.Only.
	findings  *judge.Findings
}

// leavesOpen reports whether the run was abandoned, and might have broken a promise had it gone on.
func (r run) leavesOpen(number int) bool {
	return r.abandoned != "" && (len(r.only) == 0 || slices.Contains(r.only, number))
}

func main() {
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, "Usage: run [flags] [scenario ...]\n\nScenarios, by default all:")
		for _, s := range scenario.All {
			fmt.Fprint(os.Stderr, " ", s.Name)
		}
		fmt.Fprint(os.Stderr, "\n\n")
		flag.PrintDefaults()
	}
	flag.Parse()
	var runs []run
	if *rejudge {
		for _, dir := range flag.Args() {
			r, err := record.Load(filepath.Join(dir, "record"))
			check(err)
			runs = append(runs, judged(r))
		}
	} else {
		runs = playAll(chosen(flag.Args()))
	}
	os.Exit(report(runs))
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "check:", err)
		os.Exit(2)
	}
}

func chosen(names []string) (scenarios []scenario.Scenario) {
	if len(names) == 0 {
		return scenario.All
	}
	for _, name := range names {
		i := slices.IndexFunc(scenario.All, func(s scenario.Scenario) bool { return s.Name == name })
		if i < 0 {
			check(fmt.Errorf("there is no scenario %q; see -help", name))
		}
		scenarios = append(scenarios, scenario.All[i])
	}
	return scenarios
}

// playAll plays the light scenarios a few at a time, and then the heavy ones each alone.
func playAll(scenarios []scenario.Scenario) []run {
	runs := make([]run, len(scenarios))
	var light errgroup.Group
	light.SetLimit(max(1, *atOnce))
	for i, s := range scenarios {
		if !s.Heavy {
			light.Go(func() error {
				runs[i] = play(s)
				return nil
			})
		}
	}
	check(light.Wait())
	for i, s := range scenarios {
		if s.Heavy {
			runs[i] = play(s)
		}
	}
	return runs
}

func play(s scenario.Scenario) run {
	chosenSeed := *seed
	if chosenSeed == 0 {
		chosenSeed = uint64(rand.Uint32())
	}
	name := fmt.Sprintf("%s-%d", s.Name, chosenSeed)
	dir, err := os.MkdirTemp(*work, name+"-")
	check(err)
	defer os.RemoveAll(dir)
	fmt.Printf("== %s, seed %d\n", s.Name, chosenSeed)
	defer time.AfterFunc(30*time.Minute, func() {
		debug.SetTraceback("all")
		panic(name + " has hung")
	}).Stop()
	r := s.Run(*program, dir, chosenSeed, func(line string) { fmt.Printf("%-18s %s\n", s.Name, line) })
	result := judged(r)
	if *keepAll || result.abandoned != "" || len(result.broken()) > 0 {
		check(os.MkdirAll(*keep, 0o755))
		kept, err := os.MkdirTemp(*keep, name+"-")
		check(err)
		check(r.Save(filepath.Join(kept, "record")))
		check(os.CopyFS(kept, os.DirFS(filepath.Join(dir, "logs"))))
		fmt.Println("   The record and the logs are in", kept)
	}
	return result
}

func judged(r *record.Record) run {
	findings, err := judge.Judge(r)
	if err != nil {
		check(fmt.Errorf("%w (%s)", err, r.Abandoned))
	}
	result := run{fmt.Sprintf("%s seed %d", r.Scenario, r.Seed), r.Abandoned, r.Only, findings}
	answers := map[string]int{}
	for _, o := range r.Orders {
		for _, a := range o.Attempts {
			answers[string(a.Answer)]++
		}
	}
	fmt.Printf("== %s: broke %v. %d orders, answered %s; %d reads; %d faults\n",
		result.name, result.broken(), len(r.Orders), strings.TrimPrefix(fmt.Sprint(answers), "map"), len(r.Reads), len(r.Faults))
	return result
}

func (r run) broken() (promises []int) {
	for number, finding := range r.findings {
		if finding.Breaches > 0 {
			promises = append(promises, number)
		}
	}
	return promises
}

// report prints one verdict for each promise, and returns the exit status.
func report(runs []run) (status int) {
	fmt.Println()
	for number := 1; number <= promise.Last; number++ {
		var tried int
		var scenarios, evidence, unfinished []string
		for _, r := range runs {
			finding := r.findings[number]
			if name, _, _ := strings.Cut(r.name, " "); finding.Tried > 0 && !slices.Contains(scenarios, name) {
				scenarios = append(scenarios, name)
			}
			if r.leavesOpen(number) {
				unfinished = append(unfinished, r.name)
			}
			if finding.Measured != "" {
				scenarios = append(scenarios, "with "+finding.Measured)
			}
			if tried += finding.Tried; finding.Breaches > 0 {
				evidence = append(evidence, fmt.Sprintf("%s, %d times:", r.name, finding.Breaches))
			}
			for _, line := range finding.Evidence {
				evidence = append(evidence, "  "+line)
			}
		}
		verdict, detail := "not tried", ""
		switch {
		case len(evidence) > 0:
			verdict, detail, status = "BROKEN", "\n      "+strings.Join(evidence, "\n      "), 1
		case len(unfinished) > 0:
			verdict, detail = "UNSURE", fmt.Sprintf("%d cases held, but these were abandoned: %s", tried, strings.Join(unfinished, ", "))
		case tried > 0:
			verdict, detail = "kept", fmt.Sprintf("%d cases in %s", tried, strings.Join(scenarios, ", "))
			if rest := promise.Untried[number]; rest != "" {
				verdict, detail = "part kept", detail+"; not tried: "+rest
			}
			if cost := promise.GivenUp[number]; cost != "" {
				verdict, detail = "COST", "given up: "+cost+". The rest held: "+detail
			}
		}
		fmt.Println(strings.TrimRight(fmt.Sprintf("%2d  %-9s  %-52s%s", number, verdict, promise.Titles[number], detail), " "))
	}
	for _, r := range runs {
		if r.abandoned != "" {
			fmt.Printf("\nABANDONED, and so shows nothing kept: %s: %s\n", r.name, r.abandoned)
			status = 1
		}
	}
	return status
}
