package doctor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/sys/device"
)

// unmounted returns why a directory is not on the disk that was meant for it. A disk
// that is not mounted leaves a place on another, which would pass every check.
func unmounted(dir string, wanted, mounted []string) error {
	dir, _ = filepath.Abs(dir)
	nearest := device.NearestExisting(dir)
	for path := dir; path != nearest; path = filepath.Dir(path) {
		if target, err := os.Readlink(path); err == nil {
			return fmt.Errorf("%s is a link to %s, which is not there", path, target)
		}
	}
	resolved, err := filepath.EvalSymlinks(nearest)
	if err != nil {
		return err
	}
	for path := filepath.Join(resolved, strings.TrimPrefix(dir, nearest)); path != filepath.Dir(path) && !slices.Contains(mounted, path); path = filepath.Dir(path) {
		if slices.Contains(wanted, path) {
			return fmt.Errorf("/etc/fstab has a disk for %s, and it is not mounted", path)
		}
		if path == "/mnt" || path == "/media" {
			return fmt.Errorf("no disk is mounted for %s", dir)
		}
	}
	return nil
}

// mountPoints reads a table in the form of fstab, if there is one.
func mountPoints(table string) (points []string) {
	text, _ := os.ReadFile(table)
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 1 && !strings.HasPrefix(words[0], "#") {
			points = append(points, filepath.Clean(strings.ReplaceAll(words[1], `\040`, " ")))
		}
	}
	return points
}
