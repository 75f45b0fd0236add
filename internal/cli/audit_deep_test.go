package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
)

func TestADeepAuditAsksAgainIfANodeBreaksOffAndSaysWhenItCheckedNothing(t *testing.T) {
	for breaks := range 4 {
		file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		asked := 0
		length, err := fetchHistory(file, "skerry", func() (io.ReadCloser, error) {
			if asked++; asked <= breaks {
				return io.NopCloser(io.MultiReader(strings.NewReader("a longer beginning"), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
			}
			return io.NopCloser(strings.NewReader("whole")), nil
		})
		got, _ := io.ReadAll(io.NewSectionReader(file, 0, length))
		if breaks < 3 && (err != nil || string(got) != "whole") {
			t.Errorf("after %d breaks it has %q (%v)", breaks, got, err)
		}
		if breaks == 3 && (err == nil || !strings.Contains(err.Error(), "not checked")) {
			t.Errorf("with no whole history it says %v", err)
		}
	}
}
