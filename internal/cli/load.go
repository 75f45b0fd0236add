package cli

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type loadCommand struct {
	Drive driveArgument `embed:""`
	To    []string      `placeholder:"REGION" help:"Load only for these regions. Default: all."`
	// New makes a load smaller, by what has sailed before; the gain was not measured. It is off since cargo on a lost
	// boat would then not go again. Use it when a backlog needs several drives. See
	// journal/bugs/junk-on-an-earlier-drive-kept-a-parcel-off-the-next.md.
	New bool `help:"Leave out what this office has put on any drive before. Default: all that is unsettled, in case a boat was lost."`
}

func (c loadCommand) Run(s *session) error {
	officer, err := s.keys.OperatorOrOfficer()
	if err != nil {
		return err
	}
	opened, err := s.openDrive(c.Drive)
	if err != nil {
		return err
	}
	var wanted cargo.Wanted
	for _, name := range c.To {
		region, err := s.ParseRegion(name)
		if err != nil {
			return err
		}
		wanted.To = append(wanted.To, region.ID)
	}
	logbook := s.Path("loaded-" + officer.Region.Name + ".json")
	before := readLogbook(logbook)
	var leftOut drive.Logbook
	if c.New {
		leftOut = before
	}
	tellOfHealth := loadHealth(s.Office, opened, officer)
	progress, finish := s.Progress("Loading")
	loaded, err := opened.LoadNew(s.Ctx, officer.Region.ID, patientHarbour{officer.Client, s.Timeout}, wanted, leftOut, progress)
	finish()
	tellOfHealth(err)
	// What is on this computer's own disk, or on a failing drive, will not sail.
	unmounted := s.OnOwnDisk(c.Drive.Path)
	if !unmounted && !errors.Is(err, drive.ErrUnwritable) {
		writeLogbook(logbook, loaded.Logbook(before))
	}
	if errors.Is(err, drive.ErrFull) && !s.JSON && len(loaded.Written) > 0 {
		s.report(loaded, "%s", s.describeLoad(officer.Region.ID, loaded))
	}
	if err != nil && !errors.Is(err, drive.ErrFull) && !errors.Is(err, drive.ErrUnwritable) && s.outbox.AwaitsFollower(officer) {
		return interrupted("loading", err).
			Hinting(`no cargo leaves %s until its backup follower has it. Start the follower, and run this again: "islandline status" says more`, officer.Region.Name)
	}
	if err != nil {
		return loadFailure(err, c.Drive.Path, unmounted)
	}
	s.letters.LoadLetters(opened, officer)
	farewell := "The drive can be ejected."
	if unmounted {
		farewell = notADrive(c.Drive.Path, "load")
	}
	result := struct {
		drive.Loaded
		OwnDisk bool `json:"own_disk"`
	}{loaded, unmounted}
	return s.report(result, "%s%s", s.describeLoad(officer.Region.ID, loaded), farewell)
}

func loadFailure(err error, path string, unmounted bool) error {
	switch {
	case errors.Is(err, drive.ErrFull) && unmounted:
		return failure.Newf("there is no room for all the cargo. %s", notADrive(path, "load"))
	case errors.Is(err, drive.ErrFull):
		return failure.Newf("the drive is full, and not all the cargo is on it. What is there is sound, and can sail.").
			Hinting("load the rest on another drive with --new, or leave it for the next boat")
	case errors.Is(err, cargo.ErrOlderFormat):
		return failure.Newf(olderDrive, path).Hinting("nothing was loaded; use another drive, or move those files away")
	case errors.Is(err, drive.ErrUnwritable):
		return interrupted("loading", err).Hinting("if it was pulled out, load it again. If it is locked or damaged, load another")
	}
	return interrupted("loading", err)
}

// A logbook is only a way to save space, so one that is lost or cannot be written just means loading more.
func readLogbook(path string) (logbook drive.Logbook) {
	if text, err := durable.ReadFile(path); err != nil || json.Unmarshal(text, &logbook) != nil {
		return drive.Logbook{}
	}
	return logbook
}

func writeLogbook(path string, logbook drive.Logbook) {
	if text, err := json.Marshal(logbook); err == nil {
		_ = durable.WriteFile(path, text, 0o600)
	}
}

func (s *session) describeLoad(here charter.RegionID, loaded drive.Loaded) string {
	var p describe.Page
	var relayed uint64
	counts := make(map[charter.RegionID][2]uint64)
	for _, span := range loaded.Written {
		byKind := counts[span.Stream.Destination]
		byKind[span.Stream.Kind] += span.Records.Len()
		counts[span.Stream.Destination] = byKind
		if span.Stream.Source != here {
			relayed += span.Records.Len()
		}
	}
	if len(counts) == 0 {
		p.Line("There were no payments to add. Loaded %s.", describe.Count(loaded.Notices, "notice"))
	} else {
		p.Line("Loaded %s, with %s:", describe.Size(loaded.Bytes), describe.Count(loaded.Notices, "notice"))
	}
	for _, region := range slices.Sorted(maps.Keys(counts)) {
		p.Line("  for %s\t%s\t%s", s.RegionName(region),
			describe.Count(counts[region][certificate.Exports], "export"), describe.Count(counts[region][certificate.Controls], "control record"))
	}
	if relayed > 0 {
		p.Line("Among them, relayed for other regions: %s.", describe.Count(relayed, "record"))
	}
	if found := cargo.Records(loaded.Found); found > 0 {
		p.Line("Already on the drive, and intact: %s.", describe.Count(found, "record"))
	}
	if loaded.LeftOut > 0 {
		p.Line("Not yet settled, but left out as being on an earlier drive: %s. A load without --new takes those too.", describe.Count(loaded.LeftOut, "record"))
	}
	if loaded.Cleared > 0 {
		p.Line("Cleared away %s, delivered or damaged.", describe.Count(loaded.Cleared, "file"))
	}
	return p.String()
}
