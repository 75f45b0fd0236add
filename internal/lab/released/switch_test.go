package released

import (
	_ "embed"
	"fmt"
	"os/exec"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// do gives a member's order, which must be carried out.
func (n *Network) do(name string, at charter.Address, body order.Body) {
	n.t.Helper()
	generation := n.Ports[at.Region-1].Node.Charter().Region(at.Region).Generation
	unsigned := order.Order{Network: n.Charter.Network, Region: at.Region, Account: at.Account, ID: order.NewID(), Body: body, Generation: generation}
	signed, err := unsigned.Sign(n.Secret(name))
	Check(n.t, err)
	if answer := n.Submit(signed); answer.Err != nil || answer.Receipt.Refusal != ledger.Accepted {
		n.t.Fatalf("%s's %s: %+v", name, body.Kind(), answer)
	}
}

//go:embed testdata/to_the_floor.go.txt
var toTheFloor []byte

// bringToTheFloor has 0.3 run the stopped network until both regions have switched to level 3.
func (n *Network) bringToTheFloor() {
	if said, err := exec.CommandContext(n.t.Context(), releasetest.ToolOf(n.t, 3, toTheFloor), n.Dir).CombinedOutput(); err != nil {
		n.t.Fatalf("%v: %s", err, said)
	}
}

// booksOnceRetired are booksOnceResumed with the purses of level 1 sent home: Ada's 410 and Eve's 100.
var booksOnceRetired = []string{
	"in region 1 Treasury has 500", "in region 1 Ada has 917", "in region 1 Ben has 987", "in region 1 Dan has 1000",
	"in region 2 Treasury has 500", "in region 2 Cai has 1073", "in region 2 Eve has 1023", "in region 2 Fay has 1000",
}

// One region hears of the switch while the drive is at sea, and the other only after it has landed.
func TestTheReleasesPursesAndRecallsOutlastTheSwitch(t *testing.T) { eachRelease(t, switchApart) }

func switchApart(t *testing.T, release string) {
	for first := range 2 {
		t.Run(fmt.Sprint("region ", first+1, " hears first"), func(t *testing.T) {
			network, notes := stopped(t, release)
			if network.belowFloor() {
				network.bringToTheFloor()
			}
			for _, port := range network.Ports {
				port.Start()
			}
			lastCorrections, err := order.Parse(notes.Orders[len(notes.Orders)-1])
			Check(t, err)
			Check(t, network.Submit(lastCorrections).Err)
			for _, port := range network.Ports {
				Check(t, port.Node.Activate(nodetest.Patience(t)))
			}
			early := network.Ports[first].Node
			founding := network.Charter
			network.Charter = early.Charter()
			Check(t, early.Notice(nodetest.Patience(t), network.Sign(network.Charter.Next(network.SwitchAmendment()).Draft())))
			network.Charter = founding

			network.Resume(nil)
			network.markReconciled()
			var spent, left int // of Ada's purse
			if release == ofLevel1 {
				sameLines(t, "after the switch the books say", network.Books(), booksOnceRetired)
			} else {
				sameLines(t, "after the switch the books say", network.Books(), booksOnceResumed)
				network.do("Ada", charter.Address{Region: 2, Account: 4}, order.Pay{To: charter.Address{Region: 2, Account: 3}, Amount: 10})
				spent, left = 10, 400
			}
			network.do("Ada", charter.Address{Region: 1, Account: 1}, order.LoadPurse{Region: 2, Amount: 7})
			network.do("Eve", charter.Address{Region: 2, Account: 2}, order.SendHome{Region: 1})
			network.Settle()
			sameLines(t, "after a load and a recall the books say", network.Books(), []string{
				"in region 1 Treasury has 500", fmt.Sprint("in region 1 Ada has ", 910-spent-left), "in region 1 Ben has 987", "in region 1 Dan has 1000",
				"in region 2 Treasury has 500", "in region 2 Cai has 1073", "in region 2 Eve has 1023", fmt.Sprint("in region 2 Fay has ", 1000+spent),
				fmt.Sprint("in region 2 the purse of account 1 has ", 7+left),
			})
		})
	}
}
