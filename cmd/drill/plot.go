package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/internal/lab/drill/plot"
)

type plotCommand struct {
	Title string   `help:"The heading." default:"Payment latency through the flood"`
	Files []string `arg:"" help:"Each is labelled with its file's name." type:"existingfile"`
}

func (c *plotCommand) Run() error {
	var all []plot.Series
	for _, path := range c.Files {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		series, err := plot.Parse(strings.TrimSuffix(filepath.Base(path), ".csv"), string(text))
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, series)
	}
	return plot.Draw(os.Stdout, c.Title, all)
}
