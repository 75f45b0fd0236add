package drill

import (
	"context"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/cargo"
)

// A region neither credits exports nor certifies outcomes while its backup follower is away. That fails a flood. But without
// the outcomes the checker takes each credit for money from nowhere, which nobody can tell from a wrong answer. So they are still fetched.

// lateAttemptEvery is about as soon as an operator would give a command again.
const lateAttemptEvery = time.Second

func (f *flooding) recordOutcomes(frames []byte) error {
	outcomes, err := f.backlog.Outcomes(frames)
	f.Record.AddOutcomes(outcomes...)
	f.lateEvidence = nil
	return err
}

// unloadWhatWasSkipped unloads again until the region has turned no export away for want of its follower.
func (f *flooding) unloadWhatWasSkipped(ctx context.Context) error {
	skipped := f.harbour.delivered().Uncopied
	if skipped == 0 {
		return nil
	}
	f.Record.AddIncident(fmt.Sprintf("the region skipped %d parcels, since its backup follower was away", skipped))
	f.Sayf("%d parcels wait for the backup follower, and are unloaded again", skipped)
	return repeatLate(ctx, f.unloadAgain)
}

// unloadAgain has a harbour of its own, so that the flood's figures count each drive once.
func (f *flooding) unloadAgain(ctx context.Context) error {
	again := f.newHarbour(f.region)
	for _, dir := range []string{f.backlog.Whole.Dir, f.backlog.Spares.Dir} {
		if err := again.unloadDrive(ctx, dir, nil); err != nil {
			return err
		}
	}
	if skipped := again.delivered().Uncopied; skipped > 0 {
		return fmt.Errorf("%d parcels still wait for the backup follower", skipped)
	}
	return nil
}

// finishDrainLate is for a drain that has failed, and the run with it.
func (f *flooding) finishDrainLate(ctx context.Context) error {
	f.Sayf("unloading and loading again, for the outcomes")
	var frames []byte
	err := repeatLate(ctx, f.unloadAgain)
	if err == nil {
		err = repeatLate(ctx, func(ctx context.Context) (err error) {
			frames, err = f.harbour.load(ctx, cargo.Wanted{To: f.backlog.Sources()})
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("the backlog's outcomes were never loaded, so what is said of its exports and of their payees' balances lacks that evidence: %w", err)
	}
	return f.recordOutcomes(frames)
}

func repeatLate(ctx context.Context, attempt func(context.Context) error) error {
	for giveUp := time.Now().Add(patience / 4); ; {
		if err := attempt(ctx); err == nil || time.Now().After(giveUp) || !Sleep(ctx, lateAttemptEvery) {
			return err
		}
	}
}
