package payrun

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

func runIn(o *office.Office) *Run {
	keys := keyring.NewKeyring(o)
	return &Run{office: o, keys: keys, outbox: outbox.NewOutbox(o, keys)}
}

func treasurersRun(t *testing.T, network *charter.Charter, node *httptest.Server) *Run {
	network.Region(1).Hostname = ""
	network.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw}))
	region, err := client.New(client.Config{Charter: network, Region: 1, Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { region.Close() })
	run, treasurer := runIn(&office.Office{Options: office.Options{Timeout: 2 * time.Minute}, Ctx: t.Context(), Charter: network}), charter.NewSecret()
	run.payer = &keyring.Actor{Client: region.As(treasurer), Region: network.Region(1), AccountID: charter.Treasury}
	run.payer.Key.Secret = treasurer
	return run
}

func TestASavedRowAbroadStopsALongerPayroll(t *testing.T) {
	network := chartertest.New("payroll", 2).Charter
	run := runIn(&office.Office{Options: office.Options{Dir: t.TempDir()}, Stderr: io.Discard, Ctx: t.Context(), Charter: network})
	local, abroad := charter.Address{Region: 1, Account: 2}, charter.Address{Region: 2, Account: 2}
	first, err := order.Order{Network: network.Network, Region: 1, ID: order.NewID(), Body: order.Pay{To: abroad, Amount: 1_00, Memo: "wages"}}.Sign(charter.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	saved, err := run.outbox.Save(first)
	if err != nil {
		t.Fatal(err)
	}
	defer saved.Discard()
	wages, err := payroll.Read(t.Context(), payroll.File{Content: []byte(network.FormatAddress(abroad) + ",1,Wages\n" + network.FormatAddress(local) + ",2")}, "", network, network.ParseAddress)
	if err != nil {
		t.Fatal(err)
	}
	run.Payroll, run.whole, run.payer = wages, wages.Divide(1), &keyring.Actor{Region: network.Region(1)}
	if _, err := run.plan(); !strings.Contains(fmt.Sprint(err), "some of these rows") {
		t.Errorf("planning gives %v", err)
	}
}

func TestAPayrollThatIsPartlyDoneNeverSaysThatNothingHappened(t *testing.T) {
	var taken atomic.Pointer[order.ID]
	node := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		body, _ := io.ReadAll(r.Body)
		var answer any = client.Readiness{Time: 1}
		if signed, err := order.Parse(body); err == nil {
			taken.CompareAndSwap(nil, &signed.ID)
			if answer = (client.Receipt{ID: signed.ID, Time: 1}); *taken.Load() != signed.ID {
				w.WriteHeader(http.StatusUnprocessableEntity)
				answer = client.Problem{Code: client.CodeUnknownPayee, Answer: client.Refused, Receipt: &client.Receipt{ID: signed.ID, Refusal: client.CodeUnknownPayee}}
			}
		}
		json.NewEncoder(w).Encode(answer)
	}))
	defer node.Close()
	run := treasurersRun(t, chartertest.New("payroll", 1).Charter, node)
	part := order.PayRun{Run: "may", Rows: []order.RunRow{{To: charter.Address{Region: 1, Account: 2}, Amount: 1}}}
	plan := payroll.Plan{Parts: []order.PayRun{part, part}}
	run.whole = plan.Parts
	for _, carryOut := range []func(payroll.Plan) error{run.pay, run.propose} {
		taken.Store(nil)
		if f := failure.Of(carryOut(plan)); f.Exit != failure.Unknown || f.Answer != client.Unknown || f.Code != client.CodeUnknownPayee {
			t.Errorf("it exits %d, with the answer %q: %v", f.Exit, f.Answer, f)
		}
	}
}
