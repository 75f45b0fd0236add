package client_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
)

// firstFreezes returns nodes of which the first to be asked for cargo never says another word.
func firstFreezes(afterBytes string) (nodes []http.HandlerFunc) {
	var frozen atomic.Int32
	for id := range int32(3) {
		nodes = append(nodes, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && frozen.CompareAndSwap(0, id+1) && afterBytes != "" {
				io.WriteString(w, afterBytes)
				w.(http.Flusher).Flush()
			}
			if frozen.Load() == id+1 {
				hangs(w, r)
				return
			}
			io.WriteString(w, `{"credited": 1}`)
		})
	}
	return nodes
}

// The deadline is generous, but it is half of what an attempt is otherwise allowed.
func TestCargoMovesToAnotherNodeWhenOneFallsSilent(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	began := time.Now()
	if delivery, err := script(t, firstFreezes("")...).UnloadCargo(ctx, []byte("frames")); err != nil || delivery.Credited != 1 {
		t.Errorf("unloading gave %+v, %v", delivery, err)
	}
	t.Log("unloaded after", time.Since(began))

	stream, err := script(t, firstFreezes("")...).LoadCargo(ctx, cargo.Wanted{})
	if err != nil {
		t.Fatal("loading:", err)
	}
	stream.Close()

	if stream, err = script(t, firstFreezes("half")...).LoadCargo(ctx, cargo.Wanted{}); err != nil {
		t.Fatal("loading:", err)
	}
	defer stream.Close()
	if _, err := io.ReadAll(stream); err == nil || ctx.Err() != nil {
		t.Errorf("a stream that stopped halfway ended with %v", err)
	}
}
