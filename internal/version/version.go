// Package version says which program this is.
package version

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync"
)

// Release is the number of the release that this source is, or leads to.
const Release = "0.5.0"

// Build names this build. Two programs of one name were made from the same source:
// the name ends in the commit, or else, if the source was not just a commit, in a hash of the program.
var Build = sync.OnceValue(func() string {
	info, _ := debug.ReadBuildInfo()
	if commit := cleanCommit(info); commit != "" {
		return fmt.Sprintf("%s+%.8s", Release, commit)
	}
	return Release + "+local." + programHash()
})

func cleanCommit(info *debug.BuildInfo) (commit string) {
	if info == nil {
		return ""
	}
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.modified" && setting.Value == "true":
			return ""
		case setting.Key == "vcs.revision":
			commit = setting.Value
		}
	}
	return commit
}

// programHash reads the running program. On Linux that works after an upgrade has replaced its file.
func programHash() string {
	path, _ := os.Executable()
	for _, path := range []string{"/proc/self/exe", path} {
		if program, err := os.Open(path); err == nil {
			defer program.Close()
			hash := sha256.New()
			if _, err := io.Copy(hash, program); err == nil {
				return fmt.Sprintf("%.4x", hash.Sum(nil))
			}
		}
	}
	return fmt.Sprintf("unread%d", os.Getpid()) // It must not pass for another's.
}
