package losses

import (
	"context"
	_ "embed"
	"encoding/json"
	"os"
	"os/exec"
	"runtime"
	"sync"

	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

//go:embed testdata/drafter.go
var drafterSource []byte

var drafterProgram = sync.OnceValues(func() (string, error) { return releasetest.BuildTool(context.Background(), drafterSource) })

// A drafter is a running copy of that program. It ends with this one, when its input is closed.
type drafter struct {
	requests *json.Encoder
	answers  *json.Decoder
}

var idleDrafters = make(chan drafter, runtime.GOMAXPROCS(0))

func takeDrafter() drafter {
	select {
	case d := <-idleDrafters:
		return d
	default:
	}
	process := exec.Command(must(drafterProgram()))
	process.Stderr, process.Env = os.Stderr, []string{"GOMAXPROCS=1", "GOGC=400"}
	d := drafter{json.NewEncoder(must(process.StdinPipe())), json.NewDecoder(must(process.StdoutPipe()))}
	return must(d, process.Start())
}

func (d drafter) draft(request map[string]any) (bodies [][]byte, err error) {
	if err := d.requests.Encode(request); err != nil {
		return nil, err
	}
	err = d.answers.Decode(&bodies)
	return bodies, err
}

// correctAtLevel1 books what the previous release drafts, as trustees must before the switch.
func (w *world) correctAtLevel1(r *ledgertest.Region) bool {
	confirmations := w.confirmations()
	if len(confirmations) == 0 {
		return false
	}
	d := takeDrafter()
	bodies := must(d.draft(map[string]any{
		"Founding": w.Sign(w.Founding.Draft()), "Amendments": w.amendments, "Confirmations": confirmations, "Region": r.ID,
	}))
	idleDrafters <- d
	for _, body := range bodies {
		w.book(r, must(order.ParseBody(body)))
	}
	return len(bodies) > 0
}

// runbookAtLevel1 is the previous release's, which may leave money wrong. Today's must finish the work.
func (w *world) runbookAtLevel1() bool {
	w.amendForLosses()
	for range mostRounds {
		before := w.revision()
		for _, r := range w.Ledgers {
			w.correctAtLevel1(r)
			w.liftFence(r)
		}
		if w.settle(); w.revision() == before {
			break
		}
	}
	return true
}
