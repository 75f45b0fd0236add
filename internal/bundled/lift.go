package bundled

import (
	"encoding/gob"
	"fmt"
	"os/exec"
	"strings"

	"kestrelsound.coop/islandline/charter"
)

// A Lift has 0.3 apply its rules to a store that is closed. It stops once the store has applied the switch to level 3.
type Lift struct {
	Dir      string
	Founding *charter.Charter
	Region   charter.RegionID
}

// Replay applies a follower's log, which gives each excerpt to its argument.
func (l Lift) Replay(log func(apply func(excerpt []byte) error) error) error { return l.run(nil, log) }

// FenceAndAmend puts up a restore's fence, and then applies amendments.
func (l Lift) FenceAndAmend(amendments [][]byte) error {
	return l.run(amendments, func(func([]byte) error) error { return nil })
}

// job and then the excerpts go to the program's input. _added/cmd/islandline/lift.go reads them.
type job struct {
	Dir        string
	Founding   []byte
	Region     charter.RegionID
	Amendments [][]byte
}

func (l Lift) run(amendments [][]byte, log func(apply func(excerpt []byte) error) error) error {
	program, err := Find()
	if err != nil {
		return err
	}
	var complaint strings.Builder
	lifter := exec.Command(program, "lift")
	lifter.Stderr = &complaint
	pipe, err := lifter.StdinPipe()
	if err != nil {
		return err
	}
	if err := lifter.Start(); err != nil {
		return err
	}
	input := gob.NewEncoder(pipe)
	unsent := input.Encode(job{l.Dir, l.Founding.Draft(), l.Region, amendments})
	if unsent == nil {
		unsent = log(func(excerpt []byte) error { return input.Encode(excerpt) })
	}
	pipe.Close()
	if err := lifter.Wait(); err != nil {
		return fmt.Errorf("%s could not bring the backup to level 3 (%w): %s", program, err, strings.TrimSpace(complaint.String()))
	}
	return unsent
}
