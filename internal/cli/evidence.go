package cli

import (
	"fmt"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type evidenceCommand struct {
	Into string `arg:"" name:"directory" help:"Where to write it. It may hold members' payments."`
}

func (c evidenceCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	if err := c.keepRivals(s, by); err != nil {
		return err
	}
	halts, err := by.Halts(s.Patience())
	if err != nil {
		return err
	} else if len(halts) == 0 {
		return s.report(fields{"halts": 0}, "%s has halted no stream.", by.Region.Name)
	}
	if err := durable.MakeDir(durable.Local, c.Into, 0o700); err != nil {
		return err
	}
	for i, halt := range halts {
		var files []string
		for j, evidence := range halt.Evidence {
			files = append(files, filepath.Join(c.Into, fmt.Sprintf("%s-%d%c", by.Region.Name, i+1, 'a'+j)))
			if err := saveNew(files[j], evidence); err != nil {
				return err
			}
		}
		source, destination := s.RegionName(halt.Source), s.RegionName(halt.Destination)
		s.report(fields{"source": source, "destination": destination, "time": halt.Time, "why": halt.Why, "files": files},
			"The stream from %s to %s was halted at %s: %s.\n  islandline verify %s",
			source, destination, describe.When(halt.Time), halt.Why, strings.Join(files, " "))
	}
	return nil
}

func (c evidenceCommand) keepRivals(s *session, by *keyring.Actor) error {
	rivals, err := by.Rivals(s.Patience())
	if err != nil {
		return err
	}
	for _, rival := range rivals {
		if err := durable.MakeDir(durable.Local, c.Into, 0o700); err != nil {
			return err
		}
		file := filepath.Join(c.Into, fmt.Sprintf("%s-rival-%d", by.Region.Name, rival.Number))
		if err := saveNew(file, rival.Amendment); err != nil {
			return err
		}
		s.report(fields{"amendment": rival.Number, "time": rival.Time, "file": file},
			"At %s, %s was shown an amendment %d of another branch of the charter.\n  islandline verify %s", describe.When(rival.Time), by.Region.Name, rival.Number, file)
	}
	return nil
}
