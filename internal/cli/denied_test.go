package cli

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/office/failure"
)

func TestAnotherUsersFileIsNamedWithItsRemedy(t *testing.T) {
	denied := &fs.PathError{Op: "open", Path: "drive/skerry", Err: fs.ErrPermission}
	if hint := failure.Of(fmt.Errorf("reading the backup: %w", denied)).Hint; !strings.Contains(hint, "drive/skerry") || !strings.Contains(hint, "chown") {
		t.Errorf("the hint is %q", hint)
	}
}
