package outbox

import (
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/order"
)

// explain says what became of an order that was not applied, or not for certain.
func (b *Outbox) explain(problem *client.Problem, signed *order.Signed, inDoubt, onlyThisAttempt bool) *failure.Error {
	noun, nothing, maybe := "order", "Nothing changed.", "The order may have been applied."
	if kind := signed.Body.Kind(); kind == order.KindPay || kind == order.KindPayMany || kind == order.KindPayRun || kind == order.KindRefund {
		noun, nothing, maybe = "payment", "Nothing was paid.", "The payment may have been made."
	}
	if onlyThisAttempt || problem.Code == client.CodeIDConflict || problem.Code == client.CodeAlreadyRun {
		nothing = "This attempt changed nothing."
	} else if problem.Code == client.Code(ledger.UnknownKey.Code()) {
		nothing = "No key lost its rights." // The account may have barred it.
	}
	f, region := failure.Of(problem), b.RegionName(signed.Region)
	f.ID = signed.ID.String()
	detail := failure.Sentence(strings.TrimSuffix(strings.TrimSuffix(problem.Detail, nothing), " "))
	switch {
	case problem.Corrected:
		f.Message = fmt.Sprintf("%s This attempt changed nothing.", detail)
		f.Answer, f.Exit = client.Unknown, failure.Unknown
		f.Hinting("ask the payee before you pay that under another id")
	case inDoubt && problem.Code == client.CodeBeforeRestore:
		f.Message = fmt.Sprintf("%s has been restored from a backup, and will never carry this out now. An earlier attempt got no answer. %s", region, maybe)
		f.Answer, f.Exit = client.Unknown, failure.Unknown
		advice := "ask the payee whether it came before paying again"
		if order.Protects(signed.Body) {
			advice = "the restore may have undone it: give it again if it is still wanted"
		}
		f.Hinting(`%s; then delete its file in %s`, advice, b.Path("orders"))
	case problem.Code == client.CodeBeforeRestore:
		f.Message = fmt.Sprintf("%s not accepted: %s %s", noun, detail, nothing)
		f.Hinting(`if it is a new order, run "islandline charter --update --region %s", and give it again`, region)
	case problem.Code == client.CodeNotCopied:
		f.Message = detail
		f.Hinting(`tell the operator of %s, and run "islandline resend" once the follower is back`, region)
	case inDoubt && client.Declined(problem):
		f.Message = fmt.Sprintf("%s turned this attempt away: %s An earlier one got no answer. %s", region, detail, maybe)
		f.Answer, f.Exit = client.Unknown, failure.Unknown
		f.Hinting(`"islandline receipt %s", with a key in good standing, tells; then delete its file in %s`, f.ID, b.Path("orders"))
	case inDoubt:
		f.Message = fmt.Sprintf("no answer from %s: %s %s", region, detail, maybe)
		f.Answer, f.Exit = client.Unknown, failure.Unknown
		f.Hinting(`run "islandline resend", or the same command with --id %s; it is never applied twice`, f.ID)
	case problem.Code == client.CodeEraNeeded:
		f.Message = fmt.Sprintf("%s not accepted: %s %s", noun, detail, nothing)
		f.Hinting("make the draft again within reach of %s, or anywhere with --era, and have it signed again", region)
	case problem.Code == client.CodeAlreadyRun:
		f.Message = fmt.Sprintf("%s refused: %s %s", noun, detail, nothing)
		f.Hinting(ResumeHint)
	case problem.Answer == client.NotNow:
		f.Message = fmt.Sprintf("%s not accepted now: %s %s", noun, detail, nothing)
	case problem.Answer == client.Busy:
		f.Message = fmt.Sprintf("%s could not take the %s: %s %s", region, noun, detail, nothing)
	default:
		f.Message = fmt.Sprintf("%s refused: %s %s", noun, detail, nothing)
	}
	return f
}

const ResumeHint = "the payroll's command with --preview shows the state of each row, and with --resume pays the rest. Neither pays a row twice"
