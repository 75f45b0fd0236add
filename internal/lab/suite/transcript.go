package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// A transcript is what a test binary printed, as the events of go tool test2json.
type transcript []event

type event struct {
	Action string
	Test   string // empty outside any test
	Output string
}

func readTranscript(ctx context.Context, path string) (transcript, error) {
	log, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	convert := exec.CommandContext(ctx, "go", "tool", "test2json")
	convert.Stdin = log
	converted, err := convert.Output()
	if err != nil {
		return nil, fmt.Errorf("go tool test2json: %w", err)
	}
	var events transcript
	for decoder := json.NewDecoder(bytes.NewReader(converted)); decoder.More(); {
		var e event
		if err := decoder.Decode(&e); err != nil {
			return nil, err
		}
		events = append(events, e)
	}
	return events, nil
}

// tests returns a test's name for each time that it took one of the actions.
func (t transcript) tests(actions ...string) (names []string) {
	for _, e := range t {
		if e.Test != "" && slices.Contains(actions, e.Action) {
			names = append(names, e.Test)
		}
	}
	return names
}

func (t transcript) ended() []string { return t.tests("pass", "fail", "skip") }

// saidBy returns the lines that a test printed.
func (t transcript) saidBy(test string) []string {
	return t.lines(func(e event) bool { return e.Test == test })
}

// lastWords returns what was printed after the last test that ended, such as a panic.
func (t transcript) lastWords() []string {
	for i, e := range slices.Backward(t) {
		if e.Test != "" && (e.Action == "pass" || e.Action == "skip") {
			t = t[i:]
			break
		}
	}
	return t.lines(func(event) bool { return true })
}

func (t transcript) lines(wanted func(event) bool) []string {
	var text strings.Builder
	for _, e := range t {
		if wanted(e) && !strings.HasPrefix(e.Output, "=== ") {
			text.WriteString(e.Output)
		}
	}
	return strings.Split(strings.TrimSuffix(text.String(), "\n"), "\n")
}
