package transfer

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/internal/office"
)

// A trickle gives a byte a minute, and then falls silent with its connection open.
type trickle struct {
	ctx  context.Context
	left int
}

func (t *trickle) Read([]byte) (int, error) {
	if t.left == 0 {
		<-t.ctx.Done()
	}
	t.left--
	time.Sleep(time.Minute)
	return 1, t.ctx.Err()
}

func TestATransferEndsOnceItsNodeFallsSilentAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewStreams(&office.Office{Ctx: t.Context(), Options: office.Options{Timeout: 30 * time.Second}})
		wantSilence := func(when string, err error) {
			if err == nil || !strings.Contains(err.Error(), "silent for 2m") {
				t.Errorf("%s: %v", when, err)
			}
		}
		stream, err := s.Download(func(ctx context.Context) (io.ReadCloser, error) { return io.NopCloser(&trickle{ctx, 100}), nil })
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		bytes, err := io.Copy(io.Discard, stream)
		wantSilence("in the middle", err)
		if bytes < 100 {
			t.Errorf("it was given up after %d bytes of 100", bytes)
		}
		slowlyWritten, _ := s.Download(func(ctx context.Context) (io.ReadCloser, error) { return io.NopCloser(&trickle{ctx, 2}), nil })
		defer slowlyWritten.Close()
		for range 2 {
			time.Sleep(10 * time.Minute)
			if _, err := slowlyWritten.Read(make([]byte, 1)); err != nil {
				t.Errorf("a slow drive was taken for a silent node: %v", err)
			}
		}
		_, err = s.Download(func(ctx context.Context) (io.ReadCloser, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		wantSilence("before its answer", err)
		wantSilence("in an upload", s.Upload(strings.NewReader("volume"), func(ctx context.Context, _ io.Reader) error {
			<-ctx.Done()
			return ctx.Err()
		}))
	})
}
