package web_test

import "testing"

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
