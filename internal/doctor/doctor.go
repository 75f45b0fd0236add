package doctor

import "fmt"

// A Verdict says whether anything must be done.
type Verdict string

const (
	OK Verdict = "ok"
	// Warning is a weakness, with which payments go on.
	Warning Verdict = "warning"
	// Fault keeps the machine from its work, or soon will.
	Fault Verdict = "fault"
)

// A Finding is the outcome of one check.
type Finding struct {
	Subject string  `json:"subject"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
	Next    string  `json:"next,omitempty"`
}

// A subject is what some checks are about.
type subject string

const (
	disk    subject = "disk"
	clock   subject = "clock"
	ports   subject = "ports"
	names   subject = "names"
	devices subject = "devices"
	files   subject = "files"
)

func (s subject) is(verdict Verdict, format string, args ...any) Finding {
	return Finding{Subject: string(s), Verdict: verdict, Detail: fmt.Sprintf(format, args...)}
}

func (f Finding) then(next string) Finding {
	f.Next = next
	return f
}
