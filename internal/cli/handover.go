package cli

import (
	"errors"
	"os"
	"os/signal"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/bundled"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// errForBundled ends a command whose work is all for the bundled 0.3.
var errForBundled = errors.New("this is work for release 0.3")

// checkFloor leaves a network's upgrade and its recovery from loss to 0.3, until the charter has the switch to level 3.
func (s *session) checkFloor() error {
	if err := s.ReadCharter(); err != nil || s.Charter.NetworkLevel() >= charter.Floor {
		return err
	}
	return errForBundled
}

// checkPipeAboveFloor judges a backup by the home's charter if it can be read only once. Any other is judged by its books.
func checkPipeAboveFloor(h *home.Home, path string) error {
	if found, err := os.Stat(path); err != nil || found.IsDir() || found.Mode().IsRegular() {
		return nil
	}
	papers, err := h.Papers()
	if err != nil || papers.Current.NetworkLevel() >= charter.Floor {
		return err
	}
	return errForBundled
}

// handOver runs the bundled 0.3 in this process's place, if that is how a command has ended. Otherwise it returns the command's error.
func (s *session) handOver(args []string, err error) error {
	if errors.Is(err, node.ErrLeftBehind) {
		return failure.Newf("%v", err).Hinting("while the region runs, start this node with an empty data directory, and it copies the ledger. " +
			`If the region is lost, restore a backup of any age with "islandline backup restore --whole-region"`)
	}
	if errors.Is(err, errForBundled) || errors.Is(err, node.ErrBelowFloor) {
		err = s.execBundled(args)
	}
	if missing, is := errors.AsType[bundled.Missing](err); is {
		return failure.Newf("%v. Data from before level 3 is left to that release", err).Hinting("%s", missing.Remedy())
	}
	return err
}

func (s *session) execBundled(args []string) error {
	program, err := bundled.Find()
	if err != nil {
		return err
	}
	s.close()
	signal.Reset() // One that this process caught would be lost to the next.
	if err := s.Ctx.Err(); err != nil {
		return err
	}
	return failure.Newf("%s cannot be run: %v", program, bundled.Exec(program, args))
}

type migrateCommand struct {
	Args []string `arg:"" optional:"" help:"As for release 0.3, which does the work: prepare or import, and their options."`
}

func (migrateCommand) Run(*session) error { return errForBundled }
