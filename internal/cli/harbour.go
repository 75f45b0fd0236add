package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/courier/drive"
)

// harbourPause leaves a busy region to its members between two calls.
const harbourPause = time.Second

// A patientHarbour repeats each call that its region was too busy for, until the timeout has passed.
// It cuts no call short, since cargo may rightly take minutes.
type patientHarbour struct {
	drive.Harbour
	timeout time.Duration
}

func (h patientHarbour) Manifest(ctx context.Context) (cargo.Manifest, error) {
	return repeatWhileBusy(ctx, h.timeout, func() (cargo.Manifest, error) { return h.Harbour.Manifest(ctx) })
}

func (h patientHarbour) LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	return repeatWhileBusy(ctx, h.timeout, func() (io.ReadCloser, error) { return h.Harbour.LoadCargo(ctx, wanted) })
}

func (h patientHarbour) UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error) {
	return repeatWhileBusy(ctx, h.timeout, func() (cargo.Delivery, error) { return h.Harbour.UnloadCargo(ctx, frames) })
}

func repeatWhileBusy[Answer any](ctx context.Context, timeout time.Duration, call func() (Answer, error)) (Answer, error) {
	var doubt error
	for deadline := time.Now().Add(timeout); ; {
		answer, err := call()
		_, distrusted := errors.AsType[*tls.CertificateVerificationError](err) // Waiting does not cure that.
		if errors.Is(err, client.ErrUnknown) {
			doubt = err
		} else if !errors.Is(err, client.ErrBusy) {
			return answer, err
		}
		if distrusted || time.Until(deadline) < harbourPause {
			return answer, cmp.Or(doubt, err)
		}
		select {
		case <-time.After(harbourPause):
		case <-ctx.Done():
			return answer, cmp.Or(doubt, err)
		}
	}
}
