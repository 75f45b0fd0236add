package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/transfer"
)

func TestADeepAuditAsksAgainIfANodeBreaksOffAndSaysWhenItCheckedNothing(t *testing.T) {
	streams := transfer.NewStreams(&office.Office{Ctx: t.Context(), Stderr: io.Discard, Options: office.Options{Timeout: time.Hour}})
	for breaks := range charter.RegionSize + 2 {
		file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		asked := 0
		length, err := fetchHistory(file, "skerry", streams, func(context.Context) (io.ReadCloser, error) {
			if asked++; asked <= breaks {
				return io.NopCloser(io.MultiReader(strings.NewReader("a longer beginning"), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
			}
			return io.NopCloser(strings.NewReader("whole")), nil
		})
		got, _ := io.ReadAll(io.NewSectionReader(file, 0, length))
		if breaks <= charter.RegionSize && (err != nil || string(got) != "whole") {
			t.Errorf("after %d breaks it has %q (%v)", breaks, got, err)
		}
		if breaks > charter.RegionSize && (err == nil || !strings.Contains(err.Error(), "not checked")) {
			t.Errorf("with no whole history it says %v", err)
		}
	}
}
