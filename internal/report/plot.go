package report

import (
	"fmt"
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/charter"
)

// A plot is shapes on a canvas that is 800 wide, for page.html and the console to draw.
type plot struct {
	Title  string
	Height int
	Rules  []box
	Bars   []box
	Line   string // a polyline's points
	Labels []label
}

type box struct{ X, Y, Width, Height int }

type label struct {
	X, Y         int
	Anchor, Text string
}

type point struct {
	label string
	value charter.Amount
}

// linePlot draws at least one value, on a scale from zero.
func (r *Report) linePlot(title string, points []point) *plot {
	const left, width, bottom, height, mostRules, mostDates = 140, 610, 215, 200, 5, 6
	p := &plot{Title: title + ", in " + r.Code, Height: bottom + 30}
	peak := charter.Amount(1)
	for _, at := range points {
		peak = max(peak, min(at.value, charter.MaxAmount))
	}
	step := roundUp((peak + mostRules - 1) / mostRules)
	top := (peak + step - 1) / step * step
	for value := charter.Amount(0); value <= top; value += step {
		y := bottom - scale(value, top, height)
		p.Rules = append(p.Rules, box{left, y, width, 1})
		p.Labels = append(p.Labels, label{left - 8, y, "end", r.number(value)})
	}
	var line strings.Builder
	for i, at := range points {
		x, y := left+width*(2*i+1)/(2*len(points)), bottom-scale(at.value, top, height)
		fmt.Fprintf(&line, "%d,%d ", x, y)
		if i%((len(points)+mostDates-1)/mostDates) == 0 {
			p.Rules = append(p.Rules, box{x, bottom, 1, 6})
			p.Labels = append(p.Labels, label{x, bottom + 18, "middle", at.label})
		}
		if i == len(points)-1 { // A line of one day would not show.
			p.Bars = append(p.Bars, box{x - 3, y - 3, 6, 6})
		}
	}
	p.Line = line.String()
	return p
}

// roundUp returns the first of 1, 2, 5, 10, 20 and so on that is no less than an amount.
func roundUp(amount charter.Amount) charter.Amount {
	for power := charter.Amount(1); ; power *= 10 {
		for _, round := range []charter.Amount{power, 2 * power, 5 * power} {
			if round >= amount {
				return round
			}
		}
	}
}

func scale(value, whole charter.Amount, length int) int {
	return int(float64(length) * float64(value) / float64(max(whole, 1)))
}

// barPlot draws a bar for each point, to the left of zero if it is negative. It returns nil for no points.
func barPlot(title string, points []point, format func(charter.Amount) string) *plot {
	const left, width, pitch = 250, 400, 24
	if len(points) == 0 {
		return nil
	}
	var low, high charter.Amount
	for _, at := range points {
		low, high = min(low, at.value), max(high, at.value)
	}
	p := &plot{Title: title, Height: pitch * len(points)}
	zero := left + scale(-low, high-low, width)
	p.Rules = []box{{zero, 0, 1, p.Height}}
	for i, at := range points {
		length, y := scale(at.value, high-low, width), i*pitch+pitch/2
		p.Bars = append(p.Bars, box{zero + min(length, 0), y - 8, max(length, -length), 16})
		p.Labels = append(p.Labels, label{left - 10, y, "end", at.label}, label{790, y, "end", format(at.value)})
	}
	return p
}

// histogram counts accounts by how many digits a value has.
func (r *Report) histogram(title string, accounts []*Account, value func(*Account) charter.Amount) *plot {
	var bands []point
	next := charter.Amount(1) // where the last band ends
	for _, a := range accounts {
		digits := 0
		for rest := value(a); rest > 0; rest /= 10 {
			digits++
		}
		if bands == nil {
			bands = []point{{label: r.number(0)}}
		}
		for ; len(bands) <= digits; next *= 10 {
			bands = append(bands, point{label: r.number(next) + " to " + r.number(10*next-1)})
		}
		bands[digits].value++
	}
	for len(bands) > 0 && bands[0].value == 0 {
		bands = bands[1:]
	}
	return barPlot(title+" in "+r.Code, bands, func(count charter.Amount) string { return grouped(strconv.Itoa(int(count))) })
}
