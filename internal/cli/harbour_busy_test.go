package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/client"
)

// A troubledHarbour fails each call as it says.
type troubledHarbour func() error

func (h troubledHarbour) Manifest(context.Context) (cargo.Manifest, error) {
	return cargo.Manifest{}, h()
}

func (h troubledHarbour) LoadCargo(context.Context, cargo.Wanted) (io.ReadCloser, error) {
	return nil, h()
}

func (h troubledHarbour) UnloadCargo(context.Context, []byte) (cargo.Delivery, error) {
	return cargo.Delivery{}, h()
}

func TestAHarbourWaitsForABusyRegionUntilTheTimeout(t *testing.T) {
	busy, unknown := client.NewProblem(client.CodeBusy, ""), client.NewProblem(client.CodeUnknown, "")
	refused := client.NewProblem(client.CodeMalformed, "")
	for name, c := range map[string]struct {
		first, want   error
		timeout, took time.Duration
	}{
		"it recovers in time":     {busy, nil, 3 * time.Minute, 45 * time.Second},
		"it stays busy":           {busy, busy, 30 * time.Second, 30 * time.Second},
		"an attempt got no reply": {unknown, unknown, 30 * time.Second, 30 * time.Second},
		"it refuses":              {refused, refused, 30 * time.Second, 0},
	} {
		for _, call := range []func(context.Context, patientHarbour) (any, error){
			func(ctx context.Context, h patientHarbour) (any, error) { return h.Manifest(ctx) },
			func(ctx context.Context, h patientHarbour) (any, error) { return h.LoadCargo(ctx, cargo.Wanted{}) },
			func(ctx context.Context, h patientHarbour) (any, error) { return h.UnloadCargo(ctx, nil) },
		} {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				region := troubledHarbour(func() error {
					if time.Since(began) == 0 {
						return c.first
					} else if time.Since(began) < 45*time.Second {
						return busy
					}
					return nil
				})
				if _, err := call(t.Context(), patientHarbour{region, c.timeout}); !errors.Is(err, c.want) || time.Since(began) != c.took {
					t.Errorf("%s: %#v after %v", name, err, time.Since(began))
				}
			})
		}
	}
}
