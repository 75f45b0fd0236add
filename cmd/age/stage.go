package main

import (
	"errors"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/store"
)

// coldPayments are made just after each restart, with none of the store in the page cache.
const coldPayments = 100 * runPayments

// liveStage pays up to end, and restarts cold just before it gets there.
func (l *life) liveStage(end uint64) (figures, error) {
	var f figures
	ids := filepath.Join(l.storeConfig().Dir, "ids")
	if _, err := eachFile(ids, readThrough); err != nil {
		return f, err
	}
	first := l.made()
	cold := min(coldPayments, (end-first)/2)
	start, processor, written := time.Now(), l.processorTime(), bytesWritten()
	commits, err := l.payUntil(end - cold)
	if err != nil {
		return f, err
	}
	count := float64(l.made() - first)
	slices.Sort(commits)
	f[paymentsPerSecond] = count / time.Since(start).Seconds()
	f[processorMicros] = float64((l.processorTime() - processor).Microseconds()) / count
	f[writtenBytes] = float64(bytesWritten()-written) / count
	f[commitP99Millis] = millis(commits[len(commits)*99/100])
	f[worstCommitMillis] = millis(commits[len(commits)-1])
	f[memoryMiB] = peakMemoryMiB()

	took, err := l.restartCold()
	if err != nil {
		return f, err
	}
	f[restartSeconds] = took.Seconds()
	start = time.Now()
	if _, err := l.payUntil(end); err != nil {
		return f, err
	}
	f[coldPerSecond] = float64(cold) / time.Since(start).Seconds()

	f[millions] = float64(end) / 1e6
	ofIDs, idsErr := eachFile(ids, nil)
	ofAll, allErr := eachFile(l.storeConfig().Dir, nil)
	ofVolumes, volumesErr := eachFile(filepath.Join(l.storeConfig().Dir, "volumes"), nil)
	f[idsMiB] = float64(ofIDs) / (1 << 20)
	f[rowsMiB] = float64(ofAll-ofIDs-ofVolumes) / (1 << 20)
	return f, errors.Join(idsErr, allErr, volumesErr, l.store.Flush())
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }

func (l *life) processorTime() time.Duration {
	return processTime() - time.Duration(l.outside.Load())
}

// restartCold returns how long the store took to open.
func (l *life) restartCold() (time.Duration, error) {
	if err := l.store.Close(); err != nil {
		return 0, err
	}
	if _, err := eachFile(l.storeConfig().Dir, evict); err != nil {
		return 0, err
	}
	start := time.Now()
	opened, err := store.Open(l.storeConfig())
	if err != nil {
		return 0, err
	}
	l.store = opened
	return time.Since(start), nil
}
