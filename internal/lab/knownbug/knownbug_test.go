package knownbug

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestOnlyAFailureForTheStatedReasonIsExpected(t *testing.T) {
	for _, c := range []struct {
		name string
		body func(*testing.T)
		want string
	}{
		{"fails", func(t *testing.T) { t.Fatal("paid twice") }, ""},
		{"panics", func(*testing.T) { panic("paid twice") }, ""},
		{"fails_otherwise", func(t *testing.T) { t.Fatal("no such file") }, "another reason"},
		{"passes", func(t *testing.T) { t.Log("paid twice") }, "passed"},
		{"is_skipped", func(t *testing.T) { t.SkipNow() }, "passed"},
	} {
		t.Run(c.name, func(t *testing.T) {
			if os.Getenv(trialVariable) == t.Name() {
				c.body(t)
				return
			}
			err := try(t.Context(), t.Name(), regexp.MustCompile("paid twice"))
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}

func TestAMarkedTestRunsItsBodyAndPasses(t *testing.T) {
	if StillFails(t, "example", "the body ran") {
		return
	}
	t.Fatal("the body ran")
}
