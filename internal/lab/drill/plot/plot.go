// Package plot draws the latency of drills, second by second, as an SVG that
// follows the reader's light or dark theme.
package plot

import (
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"text/template"
)

// A Series is one run.
type Series struct {
	Name    string
	Seconds []Second
}

// A Second holds the latencies, in milliseconds, of the payments due At it.
type Second struct{ At, P50, P99 float64 }

// Parse reads what a drill writes for --series. It leaves out seconds in which
// no payment was due.
func Parse(name, csv string) (Series, error) {
	series := Series{Name: name}
	rows := strings.Fields(csv)
	for i := 1; i < len(rows); i++ {
		var s Second
		var payments int
		if _, err := fmt.Sscanf(rows[i], "%g,%d,%g,%g", &s.At, &payments, &s.P50, &s.P99); err != nil {
			return series, fmt.Errorf("line %d is not second,payments,p50_ms,p99_ms: %w", i+1, err)
		}
		if payments > 0 {
			series.Seconds = append(series.Seconds, s)
		}
	}
	if len(series.Seconds) == 0 {
		return series, errors.New("it holds no payments")
	}
	return series, nil
}

// The edges of the plotted area, which plot.svg shares.
const left, right, top, bottom = 72, 800, 72, 352

// slowestMs is where the scale stops. Slower seconds, and those whose payments
// were never answered, run along its top.
const slowestMs = 10_000

// axes are linear in seconds and logarithmic in milliseconds.
type axes struct{ seconds, lowMs, highMs float64 }

func fit(all []Series) axes {
	a := axes{seconds: 10, lowMs: 1, highMs: 100}
	for _, series := range all {
		for _, s := range series.Seconds {
			a.seconds = max(a.seconds, s.At+1)
			a.highMs = max(a.highMs, min(slowestMs, math.Pow(10, math.Ceil(math.Log10(s.P99)))))
			if s.P50 < 1 {
				a.lowMs = 0.1
			}
		}
	}
	return a
}

func (a axes) x(second float64) float64 { return left + (right-left)*second/a.seconds }

func (a axes) y(ms float64) float64 {
	ms = min(max(ms, a.lowMs), a.highMs)
	return bottom - (bottom-top)*math.Log(ms/a.lowMs)/math.Log(a.highMs/a.lowMs)
}

type tick struct{ Value, At float64 }

func (a axes) ticks() (across, up []tick) {
	step := 5.0
	for a.seconds/step > 12 {
		step *= 2
	}
	for second := 0.0; second <= a.seconds; second += step {
		across = append(across, tick{second, a.x(second)})
	}
	for _, ms := range []float64{0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3000, slowestMs} {
		if a.lowMs <= ms && ms <= a.highMs {
			up = append(up, tick{ms, a.y(ms)})
		}
	}
	return across, up
}

type curve struct {
	Name, P50, P99     string
	Colour, KeyX, KeyY int
}

//go:embed plot.svg
var layout string

// Draw writes each series' p50 and p99 on shared axes, with a key below.
func Draw(w io.Writer, title string, all []Series) error {
	const colours, keysInRow, keyWidth, keyHeight = 6, 3, 245, 22
	a := fit(all)
	var curves []curve
	height := bottom + 64
	for i, series := range all {
		c := curve{Name: series.Name, Colour: i % colours, KeyX: left + i%keysInRow*keyWidth, KeyY: bottom + 52 + i/keysInRow*keyHeight}
		for _, s := range series.Seconds {
			c.P50 += fmt.Sprintf("%.1f,%.1f ", a.x(s.At+0.5), a.y(s.P50))
			c.P99 += fmt.Sprintf("%.1f,%.1f ", a.x(s.At+0.5), a.y(s.P99))
		}
		curves, height = append(curves, c), c.KeyY+keyHeight
	}
	across, up := a.ticks()
	return template.Must(template.New("plot").Parse(layout)).Execute(w, map[string]any{
		"Title": title, "Height": height, "Across": across, "Up": up, "Curves": curves,
	})
}
