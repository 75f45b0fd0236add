package recover

import (
	"errors"
	"fmt"
	"os"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/backups"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/office/transfer"
)

// A Work is what a [Machine], a [Recoverer] and a [Round] have of the command that runs them.
type Work struct {
	*office.Office
	Printer

	keys     *keyring.Keyring
	outbox   *outbox.Outbox
	backups  *backups.Opener
	survey   *survey.Surveyor
	letters  *Letters
	refiller *Refiller
	streams  *transfer.Streams
}

// A Printer tells the operator of results.
type Printer struct {
	// Report tells of one step, and then calls [outbox.Outbox.ForgetReported]. So does ShowRound.
	Report    func(value any, format string, args ...any) error
	ShowRound func(Drafted) error
}

// NewWork reads nothing yet.
func NewWork(box *outbox.Outbox, keys *keyring.Keyring, opener *backups.Opener, printer Printer) *Work {
	o := box.Office
	return &Work{
		Office: o, Printer: printer, keys: keys, outbox: box, backups: opener,
		survey: survey.NewSurveyor(o, keys), letters: NewLetters(o, keys), refiller: NewRefiller(o), streams: transfer.NewStreams(o),
	}
}

// fields is a result that has no type of its own.
type fields map[string]any

// A Request is what the operator asks for. Its fields are the arguments and flags of "islandline recover".
type Request struct {
	Backup, Folder string

	// These are for a machine.
	Home                                string
	Without                             []charter.NodeID
	Replaces                            charter.NodeID
	SetAside, FollowerLost, UntilDamage bool

	// These are for the office.
	Old          OldMachines
	Reopen, Wait bool
	Cap          map[string]string
	Rulings      Rulings
	LostVolumes  []uint64
}

func (r Request) historyComesLater() bool {
	found, err := os.Stat(r.Backup)
	return err == nil && found.IsDir()
}

// A need is what a recovery waits for. Its stage is a word for scripts.
type need struct {
	stage, next string
	// lacksFlag is set if only a run with another flag can meet it, so that this one has nothing to wait for.
	lacksFlag bool
}

func (n need) Error() string { return n.next }

func needf(stage, format string, args ...any) error {
	return need{stage: stage, next: fmt.Sprintf(format, args...)}
}

func (w *Work) reportNeed(needed need) {
	_ = w.Report(fields{"stage": needed.stage, "next": needed.next}, "NEXT: %s", needed.next) // Lost output fails the command.
}

// conclude reports a need, and makes it the exit status that says "not now".
func (w *Work) conclude(err error) error {
	if needed, waits := errors.AsType[need](err); waits {
		w.reportNeed(needed)
		return failure.Status(failure.NotNow)
	}
	return err
}
