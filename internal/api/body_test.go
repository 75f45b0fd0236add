package api

import (
	"bytes"
	"context"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

func TestNoMemoryIsTakenForABodyThatIsOnlyPromised(t *testing.T) {
	s := &Server{arriving: fair.New[fair.Host](maxArriving, maxArriving)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 100 {
		r := httptest.NewRequest("POST", "/", bytes.NewReader(nil))
		r.ContentLength = client.MaxBatchBytes
		s.readBody(httptest.NewRecorder(), r, client.MaxBatchBytes)
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / 100; each > client.MaxBatchBytes/4 {
		t.Errorf("each took %d bytes", each)
	}
}

func TestBatchesThatHaveComeCountWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 4
		s := &memberAPI{Server: serverWithOneCore()}
		s.arriving = fair.New[fair.Host](room*client.MaxBatchBytes, room*client.MaxBatchBytes)
		s.cores.Acquire(t.Context(), schedule.Job{})
		batch := make([]byte, client.MaxBatchBytes)
		var busy atomic.Int32
		for range room + 3 {
			go func() {
				ctx := context.WithValue(t.Context(), callerKey{}, new(caller))
				if s.submitBatch(ctx, httptest.NewRecorder(), httptest.NewRequest("POST", "/", bytes.NewReader(batch))) == error(errBusy) {
					busy.Add(1)
				}
			}()
			synctest.Wait()
		}
		if busy.Load() != 3 {
			t.Errorf("with room for %d, %d of %d gave way", room, busy.Load(), room+3)
		}
	})
}
