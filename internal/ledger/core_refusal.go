package ledger

import "fmt"

// A Refusal is a final "no" to an order. Nothing moved, and the same order
// gets the same answer for ever.
type Refusal uint8

// The refusals. Their numbers are on disk and on the wire.
const (
	Accepted Refusal = iota
	InsufficientFunds
	UnknownPayee
	PayeeClosed
	AccountFrozen
	AccountClosed
	Expired
	UnknownRegion
	Overflow
	UnknownExport
	AlreadySettled
	StreamHalted
	AlreadyIssued
	NoSuchAccount
	NotRefundable
	RefundTooLarge
	KeyKnown
	UnknownKey
	LastKey
	TooManyKeys
	NotForTreasury
	NotForVisitors
	NoPurse
	NoStanding
	AlreadyInvited
	NotFenced
	UnknownInvitation
	InvitationEnded
	AlreadyEnrolled
	AlreadyCorrected
	CorrectionOutdated
	Superseded
	RecoverFirst
	AlreadyPaid
	OverDailyLimit
	NeedsApproval
	OnlyForTreasury
	TooManyProposals
	AlreadyRun
	SignatureReplaced
	NeedsRun
	AlreadyMember
	NeedsLimit
	NeedsTime
	NoMandate
	OverMandate
	AlreadyCollected
	WrongPeriod
	TooManyMandates
	AlreadyClaimed
	WrongLetter
	OwnLetter
	NotAnOfficer
	AlreadySuspended
	OneSuspension
	NotSuspended
)

var refusals = [...]struct{ code, text string }{
	Accepted:          {"accepted", "the order was accepted"},
	InsufficientFunds: {"insufficient_funds", "the balance is too small"},
	UnknownPayee:      {"unknown_payee", "there is no such payee"},
	PayeeClosed:       {"payee_closed", "the payee's account is closed"},
	AccountFrozen:     {"account_frozen", "the account is frozen"},
	AccountClosed:     {"account_closed", "the account is closed"},
	Expired:           {"expired", "the order's time had passed"},
	UnknownRegion:     {"unknown_region", "the charter names no such other region"},
	Overflow:          {"overflow", "the region cannot hold that much"},
	UnknownExport:     {"unknown_export", "the account made no such export"},
	AlreadySettled:    {"already_settled", "the export has already arrived or come back"},
	StreamHalted:      {"stream_halted", "payments to that region are halted until the trustees reconcile it"},
	AlreadyIssued:     {"already_issued", "that issue number is zero or has been used"},
	NoSuchAccount:     {"no_such_account", "the order names an account that does not exist"},
	NotRefundable:     {"not_refundable", "that line of the history is not a payment received, or not that payment"},
	RefundTooLarge:    {"refund_too_large", "the refunds would exceed the payment"},
	KeyKnown:          {"key_known", "the account has that key, or once revoked it"},
	UnknownKey:        {"unknown_key", "the account has no such key"},
	LastKey:           {"last_key", "that is the last key that can spend; add another first"},
	TooManyKeys:       {"too_many_keys", "the account has too many keys"},
	NotForTreasury:    {"not_for_treasury", "that cannot be done to a treasury"},
	NotForVisitors:    {"not_for_visitors", "a travel purse is managed from its home account"},
	NoPurse:           {"no_purse", "the account has no travel purse in that region"},
	NoStanding:        {"no_standing", "the account has no standing allowance in that region"},
	AlreadyInvited:    {"already_invited", "that invitation has been made before"},
	NotFenced:         {"not_fenced", "the region is not behind that fence"},
	UnknownInvitation: {"unknown_invitation", "no registrar here made that invitation"},
	InvitationEnded:   {"invitation_ended", "the invitation has expired or been withdrawn, or its registrar has left; ask a registrar for another"},
	AlreadyEnrolled:   {"already_enrolled", "that invitation has already opened an account"},

	AlreadyCorrected:   {"already_corrected", "those sums have been booked with that reason, or one of those exports has been corrected; for exports, work the corrections out again from a new confirmation"},
	CorrectionOutdated: {"correction_outdated", "a region has been restarted since it confirmed its books; work the corrections out again"},
	Superseded:         {"superseded", "it does not follow the last order about the same thing, so a later order may have been carried out; give it anew if it is still wanted"},
	RecoverFirst:       {"recover_first", "the account's keys were revoked before a restore, and may be a thief's; recover it, and then thaw it"},
	AlreadyPaid:        {"already_paid", "the same member has already paid that code"},
	OverDailyLimit:     {"over_daily_limit", "that is more than the account's daily limit has left"},
	NeedsApproval:      {"needs_approval", "that takes a second officer: it is more than one may still spend from the treasury today, or was proposed for two"},
	OnlyForTreasury:    {"only_for_treasury", "only a treasury's orders wait for approval"},
	TooManyProposals:   {"too_many_proposals", "a treasurer may make 1,024 proposals in seven days"},
	AlreadyRun:         {"already_run", "the account has paid or proposed a payroll since this order was planned, perhaps these very rows"},
	NeedsRun:           {"needs_run", "a payroll now names its run, and a proposal holds one order; use a program of this release. Nor may a batch give a payee just what a run has sent her within six days, or pay her at all within three hours of the upgrade"},
	SignatureReplaced:  {"signature_replaced", "this hand-over has been withdrawn, or a later one has taken its place; look the member up again"},
	AlreadyMember:      {"already_member", "one of those keys has opened an account of that name already; run the command again for the others"},
	NeedsLimit:         {"needs_limit", "that key may pay only while the account has a daily limit"},
	NeedsTime:          {"needs_time", "a refund must give the time of its line, since a rollback gives a line's number to another payment"},
	NoMandate:          {"no_mandate", "there is no such mandate, or it has ended"},
	OverMandate:        {"over_mandate", "that is more than the mandate allows"},
	AlreadyCollected:   {"already_collected", "that period has been collected"},
	WrongPeriod:        {"wrong_period", "that is not the mandate's present period"},
	TooManyMandates:    {"too_many_mandates", "an account keeps 32 mandates, and one that has ended counts until the last period that it collected is over"},
	AlreadyClaimed:     {"already_claimed", "the account already has a member's key; only two registrars can give it another"},
	WrongLetter:        {"wrong_letter", "that was not made with the account's latest letter, or the letter has lapsed; have another printed"},
	OwnLetter:          {"own_letter", "the officer who printed a letter cannot accept it; another registrar must"},
	NotAnOfficer:       {"not_an_officer", "that is not the key of another of this region's officers"},
	AlreadySuspended:   {"already_suspended", "that key is suspended already"},
	OneSuspension:      {"one_suspension", "an officer may sign only one suspension until the trustees have decided it; another officer must ask"},
	NotSuspended:       {"not_suspended", "that key is not suspended"},
}

// Refusals lists every refusal.
func Refusals() []Refusal {
	all := make([]Refusal, len(refusals)-1)
	for i := range all {
		all[i] = Refusal(i + 1)
	}
	return all
}

// Code returns a name that programs can rely on.
func (r Refusal) Code() string {
	if int(r) >= len(refusals) {
		return fmt.Sprintf("refusal_%d", uint8(r))
	}
	return refusals[r].code
}

// Error says why, in plain words.
func (r Refusal) Error() string {
	if int(r) >= len(refusals) {
		return r.Code()
	}
	return refusals[r].text
}
