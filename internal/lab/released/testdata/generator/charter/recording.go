package charter

import (
	"os"
	"sync"
)

var (
	recordedSeeds sync.Map
	seedsFile     = sync.OnceValues(func() (*os.File, error) { return os.CreateTemp(os.Getenv("RECORDINGS"), "*.seeds") })
)

// recordSeed keeps a test's secret, so that a story which never switched can be made to.
func recordSeed(seed [32]byte) {
	if _, known := recordedSeeds.LoadOrStore(seed, true); known {
		return
	}
	file, err := seedsFile()
	if err == nil {
		_, err = file.Write(seed[:])
	}
	if err != nil {
		panic(err)
	}
}
