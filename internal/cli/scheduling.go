package cli

import (
	"os"
	"runtime"
)

// shareCores keeps long work from standing in the way of short. Go lets a
// goroutine keep a thread for 10 ms, and looks at no socket while all threads are
// taken, so on two cores an import beside a flush holds up every payment. Two
// spare threads let the kernel cut in. GOMAXPROCS overrides it.
func shareCores() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 2)
	}
	preferShortTurns()
}
