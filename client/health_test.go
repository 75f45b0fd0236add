package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"kestrelsound.coop/islandline/client"
)

// harbourNode holds a key that the reports were sealed to, or else it is a spare.
func harbourNode(opens bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodGet:
			io.WriteString(w, "{}")
		case opens:
			json.NewEncoder(w).Encode(client.HealthDelivery{Fresh: 1})
		default:
			says(client.Refused, client.CodeMalformed)(w, r)
		}
	}
}

func TestHealthReportsReachTheOneNodeThatCanOpenThem(t *testing.T) {
	t.Parallel()
	for opener := range 3 {
		region := script(t, harbourNode(opener == 0), harbourNode(opener == 1), harbourNode(opener == 2))
		for range 10 {
			if delivery, err := region.UnloadHealth(t.Context(), []byte("sealed")); delivery.Fresh != 1 || err != nil {
				t.Fatalf("with the key at node %d, the unload gives %+v, %v", opener, delivery, err)
			}
		}
	}
}

// A drive's other reports are tried only after a refusal, so a dead node must not turn one into "busy".
func TestHealthReportsThatNoNodeInReachCanOpenAreRefused(t *testing.T) {
	t.Parallel()
	region := script(t, harbourNode(false), dies, harbourNode(false))
	if _, err := region.UnloadHealth(t.Context(), []byte("damaged")); client.CodeOf(err) != client.CodeMalformed {
		t.Errorf("the unload gives %v", err)
	}
}
