// Age puts a long life of payments through one node's ledger and store, and says
// what each stage of it cost. It leaves out the network, the log and the signatures,
// which cost the same at any age.
//
//	go run ./cmd/age --dir /var/tmp/age --payments 1000000000
//
// Stop it however you like: the same command goes on from what was durable. It keeps
// its figures in DIR/stages.csv, and draws them in DIR/stages.svg.
//
// Every id is kept. The volumes would take 160 GB a billion, so each but the first is
// checked against its label and then discarded, which no real archive would do.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/alecthomas/kong"
)

type options struct {
	Dir      string `required:"" help:"Where the store and the figures are kept. It needs 18 bytes a payment."`
	Payments uint64 `default:"1000000000" help:"How many to have made by the end."`
	Stage    uint64 `default:"25000000" help:"How many go between one restart and the next."`
	Accounts int    `default:"300000" help:"How many members there are."`
	Dated    bool   `help:"Use ids dated as our own clients' are, in place of random ones."`

	tiny bool // sizes, for tests
}

func main() {
	var o options
	kong.Parse(&o, kong.Description("Ages one node's ledger and store."))
	finished, err := step(o, os.Stdout)
	if err == nil && !finished {
		// Each stage has a process of its own, or its memory would include what earlier ones freed.
		err = syscall.Exec("/proc/self/exe", os.Args, os.Environ())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "age:", err)
		os.Exit(1)
	}
}

// step lives through the next stage, or if there is none, retries the past.
func step(o options, report io.Writer) (finished bool, err error) {
	if o.Stage == 0 || o.Accounts < 2 {
		return false, errors.New("it needs a stage of some length, and two accounts")
	}
	l, err := begin(o)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, l.store.Close()) }()
	if l.made() >= o.Payments {
		return true, l.retryThePast(report)
	}
	if l.made() == 0 {
		fmt.Fprintln(report, header())
	}
	figures, err := l.liveStage(min(o.Payments, (l.made()/o.Stage+1)*o.Stage))
	if err != nil {
		return false, err
	}
	fmt.Fprintln(report, figures)
	return false, record(o.Dir, figures)
}
