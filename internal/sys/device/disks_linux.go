package device

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// Disks names what a directory would be lost with: its file system, and the disks, pool or file server under that.
// Two directories are on separate devices if they have no name in common.
func Disks(dir string) ([]string, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, err
	}
	if InMemory(dir) {
		return nil, errors.New("it is in memory, and would be lost with the power")
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	device := blockDevice(dir)
	return append(append(disksUnder(device), device), sourceOf(dir, string(mounts))...), err
}

var unescapeMount = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// sourceOf is for file systems whose device numbers are made up, and differ for each share or subvolume.
func sourceOf(dir, mounts string) []string {
	var longest, kind, source string
	for line := range strings.Lines(mounts) {
		before, after, _ := strings.Cut(line, " - ")
		mount, system := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(system) < 2 {
			continue
		}
		point := strings.TrimSuffix(unescapeMount.Replace(mount[4]), "/") + "/"
		if strings.HasPrefix(dir+"/", point) && len(point) >= len(longest) {
			longest, kind, source = point, system[0], system[1]
		}
	}
	first, _, _ := strings.Cut(strings.TrimPrefix(source, "//"), "/")
	switch colon := strings.LastIndex(first, ":"); {
	case kind == "zfs":
		return []string{"pool " + first}
	case strings.HasPrefix(source, "//"):
		return []string{"server " + strings.ToLower(first)}
	case colon > 0:
		return []string{"server " + strings.ToLower(first[strings.Index(first[:colon], "@")+1:colon])}
	case strings.HasPrefix(source, "/dev/"):
		return append(disksUnder(filepath.Join("/sys/class/block", filepath.Base(source))), source)
	}
	return nil
}
