package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/internal/language"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type languageCommand struct {
	Draft draftLanguageCommand `cmd:"" help:"Write a catalogue for a translator to fill in, or add this release's new texts to one."`
	Check checkLanguageCommand `cmd:"" help:"Check a catalogue, and say how much of it is translated."`
}

type draftLanguageCommand struct {
	File string `arg:"" help:"Named for the language, such as sw.json."`
}

func (c draftLanguageCommand) Run(s *session) error {
	draft, err := language.Draft(os.DirFS(filepath.Dir(c.File)), filepath.Base(c.File))
	if err != nil {
		return failure.Newf("%v", err)
	}
	if err := durable.WriteFile(c.File, draft, 0o644); err != nil {
		return err
	}
	return s.report(fields{"file": c.File}, "Wrote %s. Fill in what is empty, and then run \"islandline language check\" on it.", c.File)
}

type checkLanguageCommand struct {
	File string `arg:""`
}

func (c checkLanguageCommand) Run(s *session) error {
	catalogue, err := language.Read(os.DirFS(filepath.Dir(c.File)), filepath.Base(c.File))
	if err != nil {
		return failure.Newf("%v", err)
	}
	progress := catalogue.Progress()
	var lines []string
	for _, p := range progress {
		lines = append(lines, fmt.Sprintf("%s: %d of %d translated", p.Section, p.Translated, p.Of))
		for _, english := range p.Unused {
			lines = append(lines, fmt.Sprintf("  this release has no text %q", english))
		}
	}
	return s.report(fields{"tag": catalogue.Tag, "sections": progress},
		"%s can be used. What it lacks is shown in English.\n%s", c.File, strings.Join(lines, "\n"))
}
