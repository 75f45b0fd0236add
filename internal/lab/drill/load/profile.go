package load

import (
	"errors"
	"os"
	"runtime/pprof"
)

// startProfile profiles a worker's processor time, if its job asks for that.
func (j *job) startProfile() error {
	if j.Profile == "" {
		return nil
	}
	file, err := os.Create(j.Profile + ".cpu")
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

// endProfile completes that profile, and saves one of the worker's allocations.
func (j *job) endProfile() error {
	if j.Profile == "" {
		return nil
	}
	pprof.StopCPUProfile()
	file, err := os.Create(j.Profile + ".allocs")
	if err != nil {
		return err
	}
	return errors.Join(pprof.Lookup("allocs").WriteTo(file, 0), file.Close())
}
