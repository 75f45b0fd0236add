package main

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"text/template"
)

// The figures of one stage.
const (
	millions = iota
	paymentsPerSecond
	processorMicros
	writtenBytes
	commitP99Millis
	worstCommitMillis
	memoryMiB
	restartSeconds
	coldPerSecond
	idsMiB
	rowsMiB
	figureCount
)

var columns = [figureCount]struct{ key, title string }{
	millions:          {key: "millions"},
	paymentsPerSecond: {"payments_per_s", "Payments a second"},
	processorMicros:   {"cpu_us", "Processor, µs a payment"},
	writtenBytes:      {"written_bytes", "Bytes written a payment"},
	commitP99Millis:   {"commit_p99_ms", "p99 of a commit of 256, ms"},
	worstCommitMillis: {key: "worst_commit_ms"},
	memoryMiB:         {"peak_rss_mib", "Peak memory, MiB"},
	restartSeconds:    {"restart_s", "A cold restart, s"},
	coldPerSecond:     {"cold_payments_per_s", "Payments a second just after it"},
	idsMiB:            {"ids_mib", "Ids on disk, MiB"},
	rowsMiB:           {"rows_mib", "Other hot state on disk, MiB"},
}

type figures [figureCount]float64

func header() string {
	var keys []string
	for _, column := range columns {
		keys = append(keys, column.key)
	}
	return strings.Join(keys, ",")
}

func (f figures) String() string {
	var texts []string
	for _, value := range f {
		texts = append(texts, strconv.FormatFloat(math.Round(value*100)/100, 'f', -1, 64))
	}
	return strings.Join(texts, ",")
}

// record adds a stage to the table in dir, and draws the table again.
func record(dir string, stage figures) error {
	path := filepath.Join(dir, "stages.csv")
	table, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		table = []byte(header() + "\n")
	} else if err != nil {
		return err
	}
	table = fmt.Appendln(table, stage)
	if err := errors.Join(os.WriteFile(path+".new", table, 0o644), os.Rename(path+".new", path)); err != nil {
		return err
	}
	var stages []figures
	for _, line := range strings.Fields(string(table))[1:] {
		var f figures
		for i, text := range strings.SplitN(line, ",", figureCount) {
			if f[i], err = strconv.ParseFloat(text, 64); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		stages = append(stages, f)
	}
	return draw(filepath.Join(dir, "stages.svg"), stages)
}

//go:embed stages.svg
var layout string

// A panel plots one figure against age, from zero on both axes.
type panel struct {
	Title, Top, Points string
	X, Y               int
}

// draw shares its measures with the layout.
func draw(path string, stages []figures) error {
	const across, width, height, pitchX, pitchY = 3, 200, 100, 268, 165
	oldest := max(stages[len(stages)-1][millions], 0.01)
	var panels []panel
	for i, column := range columns {
		if column.title == "" {
			continue
		}
		top := 0.01
		for _, stage := range stages {
			top = max(top, stage[i])
		}
		step := math.Pow(10, math.Floor(math.Log10(top)))
		top = math.Ceil(top/step) * step
		p := panel{Title: column.title, Top: fmt.Sprintf("%.6g", top), X: 68 + len(panels)%across*pitchX, Y: 85 + len(panels)/across*pitchY}
		for _, stage := range stages {
			p.Points += fmt.Sprintf("%.1f,%.1f ", width*stage[millions]/oldest, height*(1-stage[i]/top))
		}
		panels = append(panels, p)
	}
	var picture bytes.Buffer
	err := template.Must(template.New("stages").Parse(layout)).Execute(&picture, map[string]any{"Oldest": oldest, "Panels": panels})
	return errors.Join(err, os.WriteFile(path, picture.Bytes(), 0o644))
}
