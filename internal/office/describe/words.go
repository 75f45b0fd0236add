package describe

import (
	"fmt"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
)

func When(t charter.Time) string { return t.UTC().Local().Format("2006-01-02 15:04") }

// Ago says roughly how long before now something was.
func Ago(then, now charter.Time) string {
	switch age := time.Duration(max(now-then, 0)) * time.Millisecond; {
	case then == 0:
		return "never"
	case age < 2*time.Minute:
		return fmt.Sprintf("%.0f s ago", age.Seconds())
	case age < 2*time.Hour:
		return fmt.Sprintf("%.0f min ago", age.Minutes())
	case age < 48*time.Hour:
		return fmt.Sprintf("%.0f h ago", age.Hours())
	default:
		return fmt.Sprintf("%.0f days ago", age.Hours()/24)
	}
}

func Count[Number int | uint64](n Number, thing string) string {
	if n == 1 {
		return "1 " + thing
	}
	return fmt.Sprintf("%d %ss", n, thing)
}

func Size(bytes uint64) string {
	if bytes < 1<<20 {
		return fmt.Sprintf("%.0f KiB", float64(bytes)/(1<<10))
	} else if bytes < 1<<30 {
		return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20))
	}
	return fmt.Sprintf("%.1f GiB", float64(bytes)/(1<<30))
}

// Volumes counts some ascending numbers, and names them by their runs.
func Volumes(numbers []uint64) string {
	var runs []string
	for first, last := 0, 0; first < len(numbers); first = last + 1 {
		for last = first; last+1 < len(numbers) && numbers[last+1] <= numbers[last]+1; {
			last++
		}
		if runs = append(runs, fmt.Sprint(numbers[first])); numbers[last] > numbers[first] {
			runs[len(runs)-1] += fmt.Sprint(" to ", numbers[last])
		}
	}
	if len(runs) == 0 {
		return "no volume"
	}
	return fmt.Sprintf("%s (%s)", Count(len(numbers), "volume"), strings.Join(runs, ", "))
}
