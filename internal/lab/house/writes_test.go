package house

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A plain write or rename is lost with the power, and on FAT takes the old file with it.
func TestWhatACommandSavesGoesThroughDurable(t *testing.T) {
	plain := regexp.MustCompile(`\b(os\.WriteFile|os\.Rename|FS\.Rename)\(`)
	for _, pkg := range []string{"cli", "home", "backup", "courier/drive"} {
		files, _ := filepath.Glob(filepath.Join(root, "internal", pkg, "*.go"))
		if len(files) == 0 {
			t.Errorf("there is no package %s", pkg)
		}
		for _, file := range files {
			if call := plain.FindString(read(t, file)); call != "" && !strings.HasSuffix(file, "_test.go") {
				t.Errorf("%s calls %s…); use internal/sys/durable", file, call)
			}
		}
	}
}
