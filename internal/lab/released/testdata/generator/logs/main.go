// Command logs replays recorded logs under the release, and keeps the fewest that do all that any of them does.
package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/coverage"
	"slices"
	"strings"
	"sync"
	"unique"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/released"
)

// A candidate is a log with all that it does: the kinds in it, and the release's statements that it runs.
type candidate struct {
	released.Log
	does []unique.Handle[string]
	cost int
}

func main() {
	recordings, to := os.Args[1], os.Args[2]
	covdata := strings.TrimSpace(string(must(exec.Command("go", "tool", "-n", "covdata").Output())))
	var candidates []*candidate
	var readers sync.WaitGroup
	turns := make(chan bool, runtime.NumCPU())
	seen, unsound := map[[32]byte]bool{}, 0
	for _, file := range must(filepath.Glob(filepath.Join(recordings, "*.json"))) {
		for _, recorded := range read(file) {
			founding, err := charter.Read(recorded.Founding)
			name := sha256.Sum256(must(json.Marshal(recorded.Entries)))
			if err != nil || len(recorded.Entries) == 0 || seen[name] || founding.NetworkLevel() < charter.Floor {
				continue
			}
			seen[name] = true
			c := &candidate{Log: recorded}
			if !c.replay() {
				unsound++
				continue
			}
			candidates = append(candidates, c)
			counters := must(os.MkdirTemp(recordings, "counters"))
			check(coverage.WriteMetaDir(counters))
			check(coverage.WriteCountersDir(counters))
			turns <- true
			readers.Go(func() {
				c.readCounters(covdata, counters)
				<-turns
			})
		}
	}
	readers.Wait()
	for _, c := range candidates {
		for kind := range c.Kinds() {
			c.does = append(c.does, unique.Make(kind))
		}
	}
	chosen, done := choose(candidates)
	log.Printf("kept %d of %d logs, which do %d things; %d more were left out", len(chosen), len(candidates), done, unsound)
	file := must(os.Create(to))
	check(released.WriteLogs(file, chosen))
	check(file.Close())
}

// read returns each log of a recording that no other continues.
func read(path string) (logs []released.Log) {
	type record struct {
		ID, Parent int
		released.Log
		Entry released.Entry
	}
	records, continued := []record{{}}, map[int]bool{}
	for in := json.NewDecoder(must(os.Open(path))); in.More(); {
		var next record
		check(in.Decode(&next))
		records, continued[next.Parent] = append(records, next), true
	}
	for _, at := range records[1:] {
		if continued[at.ID] {
			continue
		}
		var entries []released.Entry
		for ; at.Parent != 0; at = records[at.Parent] {
			entries = append(entries, at.Entry)
		}
		slices.Reverse(entries)
		at.Entries = entries
		logs = append(logs, at.Log)
	}
	return logs
}

// unreadable are proposals that no sound node makes. They mean nothing at level 1, for ever.
var unreadable = [][]byte{{1, 200}, {2, 200}, {6}, {7}, {9, 200}, {10}, {12}, {13}, {14}, {15}, {16}, {17}, {18}, {255}}

// replay fills in the result, and leaves the counters of coverage as the log set them. It reports
// false for a log that only a test could have made, such as one with an order that nobody signed.
func (c *candidate) replay() bool {
	whole, err := c.Replay(context.Background())
	if err != nil || len(whole.Findings) > 0 {
		log.Printf("leaving out %d entries of %s: %v, %.100s", len(c.Entries), c.Name, err, fmt.Sprint(whole.Findings))
		return false
	}
	// Couriers bring the same cargo again and again. Two entries of a kind that change nothing are enough.
	var kept []released.Entry
	idle := map[string]int{}
	for i, entry := range c.Entries {
		if i > 0 && whole.Digests[i] == whole.Digests[i-1] {
			kind := fmt.Sprintf("%.1x %s", entry.Proposal, whole.Answers[i])
			if idle[kind]++; idle[kind] > 2 {
				continue
			}
		}
		kept = append(kept, entry)
		c.cost += 200 + len(entry.Proposal)
	}
	if c.Name == "sim.Run" && len(kept) > 0 {
		last := kept[len(kept)-1]
		for _, proposal := range unreadable {
			last.Outage, last.Proposal = 0, proposal
			kept = append(kept, last)
		}
	}
	c.Entries = kept
	check(coverage.ClearCounters())
	c.Result, err = c.Replay(context.Background())
	return err == nil && len(c.Result.Findings) == 0
}

// readCounters notes each block of statements that ran, and of the ledger's, those that ran again.
func (c *candidate) readCounters(covdata, dir string) {
	profile := filepath.Join(dir, "profile")
	check(exec.Command(covdata, "textfmt", "-i", dir, "-o", profile).Run())
	for line := range strings.Lines(string(must(os.ReadFile(profile)))) {
		fields := strings.Fields(line)
		if len(fields) != 3 || fields[2] == "0" || strings.Contains(line, "/lab/") {
			continue
		}
		c.does = append(c.does, unique.Make(fields[0]))
		if strings.Contains(line, "/ledger/") {
			c.does = append(c.does, unique.Make(fmt.Sprint(fields[0], fields[2] == "1")))
		}
	}
	check(os.RemoveAll(dir))
}

// choose takes the log that adds most for its size, until none adds anything.
func choose(candidates []*candidate) (chosen []released.Log, things int) {
	const costOfAStore = 10_000
	done := map[unique.Handle[string]]bool{}
	for {
		best := candidates[0]
		for _, c := range candidates {
			c.does = slices.DeleteFunc(c.does, func(thing unique.Handle[string]) bool { return done[thing] })
			if len(c.does)*(best.cost+costOfAStore) > len(best.does)*(c.cost+costOfAStore) {
				best = c
			}
		}
		if len(best.does) == 0 {
			return chosen, len(done)
		}
		chosen = append(chosen, best.Log)
		for _, thing := range best.does {
			done[thing] = true
		}
	}
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[Value any](value Value, err error) Value {
	check(err)
	return value
}
