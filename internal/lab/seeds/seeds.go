// Package seeds gives tests fresh random seeds that follow from the commit's id.
//
// Each commit tries new stories, and a second run of the same commit tries the same
// ones, so running again cannot hide a failure.
package seeds

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
)

// Variable names the environment variable that takes the commit's place. Any text will do.
const Variable = "ISLANDLINE_TEST_SEED"

// Origin returns the text from which every seed follows. Outside a git repository it is random.
var Origin = sync.OnceValue(func() string {
	if chosen := os.Getenv(Variable); chosen != "" {
		return chosen
	}
	commit, err := exec.Command("git", "rev-parse", "HEAD").Output()
	if err != nil {
		return cryptorand.Text()
	}
	return strings.TrimSpace(string(commit))
})

// Fresh returns a source of seeds for one purpose, such as a test's name.
func Fresh(purpose string) *rand.Rand { return derive(Origin(), purpose) }

func derive(origin, purpose string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256([]byte(origin + "\n" + purpose))))
}

// Environment passes the origin to a test process, and seeds its property tests from it too.
func Environment() []string {
	return []string{Variable + "=" + Origin(), fmt.Sprint("RAPID_SEED=", Fresh("rapid").Uint64())}
}
