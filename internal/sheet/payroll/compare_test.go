package payroll

import "testing"

// These are release 0.4's, which stored runs under them.
func TestTheNameOfARunNeverChanges(t *testing.T) {
	for typed, want := range map[string]string{"Lønn\u200f 2031–05": "lønn 2031 5", "A\u030ar ٢٠٣١-٠٥": "år ٢٠٣١ ٠٥", "Ｗ１−2": "ｗ１−2"} {
		if got := FoldName(typed); got != want {
			t.Errorf("%+q is stored as %+q, want %+q", typed, got, want)
		}
	}
}

func TestARunThatIsNamedOnAnotherKeyboardIsAlike(t *testing.T) {
	for _, typed := range []string{"wages ٢٠٣١-٠٥", "ｗａｇｅｓ ２０３１－０５"} {
		if !areAlike(fold(typed), fold("wages 2031-05")) || areAlike(fold(typed), fold("wages 2031-06")) {
			t.Errorf("%q is not like May's wages alone", typed)
		}
	}
}
