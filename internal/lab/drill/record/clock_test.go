package record

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"
)

const tellTimeVariable = "TELL_TIME"

func TestAWorkerReadsTheDrillsClockThoughTheWallClockWasStepped(t *testing.T) {
	if os.Getenv(tellTimeVariable) != "" {
		fmt.Println(int64(Now()))
		return
	}
	offset, err := strconv.ParseInt(os.Getenv(offsetVariable), 10, 64)
	if err != nil {
		t.Fatalf("a worker would inherit no clock: %v", err)
	}
	// A test may not step the wall clock. Moving the drill's own away from it comes to the same.
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		t.Setenv(offsetVariable, strconv.FormatInt(offset+int64(step), 10))
		worker := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		worker.Env = append(os.Environ(), tellTimeVariable+"=1")

		before := Now().Add(step)
		output, err := worker.Output()
		after := Now().Add(step)
		if err != nil {
			t.Fatal(err)
		}
		var told Time
		if _, err := fmt.Sscan(string(output), &told); err != nil {
			t.Fatal(err)
		}
		if told < before || told > after {
			t.Errorf("after a step of %v, a worker that ran from %v to %v read %v", step, before, after, told)
		}
	}
}
