package cli

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/home"
)

type loadCommand struct {
	Drive driveArgument `embed:""`
	To    []string      `placeholder:"REGION" help:"Load only for these regions. Default: all."`
	New   bool          `help:"Leave out what this office has put on any drive before. Default: all that is unsettled, in case a boat was lost."`
}

func (c loadCommand) Run(s *session) error {
	office, err := s.officer(operator)
	if err != nil {
		return err
	}
	opened, err := s.openDrive(c.Drive)
	if err != nil {
		return err
	}
	var wanted cargo.Wanted
	for _, name := range c.To {
		region, err := s.parseRegion(name)
		if err != nil {
			return err
		}
		wanted.To = append(wanted.To, region.ID)
	}
	logbook := s.path("loaded-" + office.region.Name + ".json")
	before := readLogbook(logbook)
	if c.New {
		wanted.Except = before
	}
	progress, finish := s.progressBar("Loading")
	loaded, err := opened.Load(s.ctx, office.region.ID, office, wanted, progress)
	finish()
	writeLogbook(logbook, slices.Concat(before, loaded.Written, loaded.Found))
	switch {
	case errors.Is(err, drive.ErrFull):
		if !s.JSON && len(loaded.Written) > 0 {
			s.report(loaded, "%s", s.describeLoad(loaded))
		}
		return failf("the drive is full, and not all the cargo is on it. What is there is sound, and can sail.").
			hinting("load the rest on another drive with --new, or leave it for the next boat")
	case err != nil:
		return interrupted("loading", err)
	}
	return s.report(loaded, "%sThe drive can be unplugged.", s.describeLoad(loaded))
}

// A logbook lists all that this office has ever loaded. It is only a way to
// save space, so one that is lost or cannot be written just means loading more.
func readLogbook(path string) (spans []cargo.Span) {
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &spans) != nil {
		return nil
	}
	return spans
}

func writeLogbook(path string, spans []cargo.Span) {
	merged := cargo.Spans{}
	merged.Add(spans...)
	if text, err := json.Marshal(merged.List()); err == nil {
		_ = home.WriteFile(path, text, 0o600)
	}
}

func (s *session) describeLoad(loaded drive.Loaded) string {
	var p page
	counts := make(map[charter.RegionID][2]uint64)
	for _, span := range loaded.Written {
		byKind := counts[span.Stream.Destination]
		byKind[span.Stream.Kind] += span.Records.Len()
		counts[span.Stream.Destination] = byKind
	}
	if len(counts) == 0 {
		p.line("There were no payments to add. Loaded %s.", count(loaded.Notices, "notice"))
	} else {
		p.line("Loaded %s, with %s:", size(loaded.Bytes), count(loaded.Notices, "notice"))
	}
	for _, region := range slices.Sorted(maps.Keys(counts)) {
		p.line("  for %s\t%s\t%s", s.regionName(region),
			count(counts[region][certificate.Exports], "export"), count(counts[region][certificate.Controls], "control record"))
	}
	if found := cargo.Records(loaded.Found); found > 0 {
		p.line("Already on the drive, and intact: %s.", count(found, "record"))
	}
	if loaded.Cleared > 0 {
		p.line("Cleared away %s, delivered or damaged.", count(loaded.Cleared, "file"))
	}
	return p.String()
}
