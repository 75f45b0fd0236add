package web_test

import (
	"fmt"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestATreasurerNamesTheColumnOfSumsToPay(t *testing.T) {
	w := rough(t)
	ann, treasurer := w.openAccount(t, "Ann"), w.console(t, "skerry-treasurer")
	treasurer.see("Treasury")
	treasurer.previewPayroll(spreadsheet(t, "Account;Net YTD;Net\n"+ann.address+";840;70\n"), "net "+ann.address)
	treasurer.see(`The columns are ["Account" "Net YTD" "Net"]`, "Give the heading of the sums to pay")
	treasurer.fill("Heading of the sums to pay", "net")
	treasurer.press("Preview the payroll")
	treasurer.press("Pay 1 payment, 70.00")
	treasurer.see("Paid 70.00")
	ann.holds(70_00)
}

func TestOnlyTheRowWhosePayeeHasClosedSaysSo(t *testing.T) {
	w := rough(t)
	ann, bo := w.openAccount(t, "Ann"), w.openAccount(t, "Bo")
	w.run(t, "payroll", "--as", "skerry-treasurer", "--yes", "--propose", "--run", "closing "+bo.address,
		spreadsheet(t, fmt.Sprintf("%s,3,Peat\n%s,5,Kelp\n", ann.address, bo.address)))
	proposals := w.skerry.Client().As(w.skerry.Treasurer)
	number := must(proposals.Proposals(t.Context(), 0))(t).Proposals[0].Number
	must(w.skerry.Client().As(w.skerry.Registrars[0]).Send(t.Context(), charter.Treasury, order.NewID(), order.Close{Account: bo.account}))(t)

	registrar := w.console(t, "skerry-registrar-2")
	registrar.see("Approvals")
	registrar.goTo(fmt.Sprint("proposal?number=", number))
	registrar.see("Waiting 1 payment, 3.00", "Account closed 1 payment, 5.00", bo.address+" is closed")
	registrar.lacks("Approve 8")

	// Another officer's approval was already on its way.
	approval := must(must(proposals.Proposal(t.Context(), number))(t).WaitingOrders())(t)[0]
	approval.Countersign(w.skerry.Registrars[0])
	if _, err := proposals.Submit(t.Context(), approval); err == nil {
		t.Fatal("a closed account was paid")
	}
	registrar.reload()
	registrar.see("Not paid 1 payment, 3.00", "Account closed 1 payment, 5.00")
	if row := registrar.read(`[...document.querySelectorAll("tbody tr")].find((row) => row.innerText.includes("Peat")).innerText`); row == "" || strings.Contains(row, "closed") {
		t.Errorf("Ann's row says %q", row)
	}
}

func TestAPreviewShowsAFrozenPayeeAndWhatACapHolds(t *testing.T) {
	w := rough(t)
	ann, cai := w.openAccount(t, "Ann"), w.enrol(t, w.holm, "Cai")
	w.run(t, "account", "freeze", "--as", "skerry-registrar-1", ann.address)
	file, treasurer := spreadsheet(t, fmt.Sprintf("%s,3,Peat\n%s,5,Kelp\n", ann.address, cai.address)), w.console(t, "skerry-treasurer")
	treasurer.see("Treasury")
	treasurer.previewPayroll(file, "capped "+ann.address)
	treasurer.see("The account is frozen", "To frozen accounts, which can be paid but cannot spend: 1 payment", "5.00 KSD is due in holm", "cap on inflow")

	check(t, w.holm.Cap(t.Context(), w.skerry, 1_00))
	defer func() {
		check(t, w.holm.Cap(t.Context(), w.skerry, 0))
		cai.see("105.00 KSD")
	}()
	treasurer.press("Pay 2 payments")
	treasurer.see("Paid 3.00")
	treasurer.await(`if (document.body.innerText.includes("Held")) return true;
		controlsCalled("Check the rows again")[0].click()`)
	treasurer.see("Held 1 payment, 5.00")
	treasurer.lacks("On its way")
}
