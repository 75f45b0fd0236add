package main

import (
	"encoding/xml"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func run(o options, report io.Writer) (err error) {
	for finished := false; !finished && err == nil; {
		finished, err = step(o, report)
	}
	return err
}

func TestARunThatIsResumedKeepsEveryIDAndOnlyTheFirstVolume(t *testing.T) {
	o := options{Dir: t.TempDir(), Payments: 700, Stage: 1000, Accounts: 50, tiny: true}
	if err := run(o, io.Discard); err != nil {
		t.Fatal(err)
	}
	o.Payments = 2000
	var report strings.Builder
	if err := run(o, &report); err != nil {
		t.Fatal(err)
	}
	if said := report.String(); !strings.Contains(said, "4000 retries changed nothing") || strings.Contains(said, "and 0 were known") {
		t.Errorf("it reports\n%s", said)
	}
	table, _ := os.ReadFile(filepath.Join(o.Dir, "stages.csv"))
	picture, _ := os.ReadFile(filepath.Join(o.Dir, "stages.svg"))
	if err := xml.Unmarshal(picture, new(struct{})); err != nil || len(strings.Fields(string(table))) != 4 {
		t.Errorf("the picture gives %v, and the table is\n%s", err, table)
	}
	o.Dated = true
	if err := run(o, io.Discard); err == nil {
		t.Error("it went on with other ids than it began with")
	}
}
