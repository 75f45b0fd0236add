package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/client"
)

// Each survivor must be told for itself, and an emptied node knows of no replacement.
func TestADismissalGoesToEveryNodeAndSucceedsIfAnyWasWaiting(t *testing.T) {
	var told atomic.Int32
	waitsForNode3 := func(w http.ResponseWriter, r *http.Request) {
		var dismissal client.Dismissal
		if json.NewDecoder(r.Body).Decode(&dismissal); dismissal.Node != 3 {
			says(client.NotNow, client.CodeCannot)(w, r)
			return
		}
		told.Add(1)
	}
	s := script(t, dies, says(client.NotNow, client.CodeCannot), waitsForNode3, waitsForNode3, waitsForNode3)
	if err := s.Dismiss(t.Context(), 3); err != nil || told.Load() != 3 {
		t.Errorf("%d nodes were told: %v", told.Load(), err)
	}
	if err := s.Dismiss(t.Context(), 4); !errors.Is(err, client.ErrNotNow) {
		t.Errorf("a dead node's silence hid the others' refusal: %v", err)
	}
}

func TestABackupIsAskedOfEachNodeUntilOneCanGiveIt(t *testing.T) {
	damaged := inTurn(says(client.NotNow, client.CodeBusy))
	sound := inTurn(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "a backup") })
	for place := range 3 {
		nodes := []http.HandlerFunc{damaged, damaged, damaged}
		nodes[place] = sound
		if err := closed(script(t, nodes...).Backup(t.Context())); err != nil {
			t.Errorf("with the sound node in place %d: %v", place, err)
		}
	}
	if err := closed(script(t, damaged, damaged).Backup(t.Context())); client.CodeOf(err) != client.CodeBusy {
		t.Errorf("with no sound node: %v", err)
	}
}

func TestABackupGoesOnAtAnotherNodeIfOneLacksAVolume(t *testing.T) {
	lacking := inTurn(says(client.Busy, client.CodeUnavailable))
	sound := inTurn(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "a backup") })
	for place := range 30 { // The first node is drawn by lot.
		nodes := []http.HandlerFunc{lacking, lacking, lacking}
		nodes[place%3] = sound
		if err := closed(script(t, nodes...).Backup(t.Context())); err != nil {
			t.Fatalf("with the sound node in place %d: %v", place%3, err)
		}
	}
	if err := closed(script(t, lacking, lacking).Backup(t.Context())); client.CodeOf(err) != client.CodeUnavailable {
		t.Errorf("with no sound node: %v", err)
	}
}

func TestAnArchiveOutOfReachIsTheAnswerThoughAnotherNodeIsDown(t *testing.T) {
	away := func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
		json.NewEncoder(w).Encode(client.Problem{Answer: client.Busy, Code: client.CodeUnavailable, Archived: true})
	}
	ctx, cancel := context.WithCancel(t.Context())
	givenUp := func(w http.ResponseWriter, r *http.Request) {
		cancel()
		dies(w, r)
	}
	either := inTurn(away, dies, dies, dies, dies, givenUp)
	_, err := script(t, either, either).Status(ctx)
	if problem, _ := errors.AsType[*client.Problem](err); problem == nil || !problem.Archived {
		t.Errorf("got %v", err)
	}
}
