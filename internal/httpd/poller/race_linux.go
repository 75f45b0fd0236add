//go:build race

package poller

// raceDetector must be shown that a write comes before the read of its bytes.
const raceDetector = true
