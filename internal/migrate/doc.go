// Package migrate works out how a network goes on from a release whose store this program cannot read.
//
// Cargo of that release cannot be read either, so nothing is left to it. With every region's books at
// hand, each pending export is closed, returned or sent again, and each purse takes its home's
// present word. The result is an opening for each region, and a new founding charter that names them.
//
// It is a pure function of the books, so each trustee can repeat it before signing.
//
// Package opening defines the files. The charter's `openings` has the SHA-256 of each region's
// opening, and the opening has that of its history file. Every region's generation is one higher
// than before, so no new export or account has an old one's number.
//
// # What carries over
//
//   - Accounts, addresses, keys, freezes, budgets, invitations and caps are unchanged.
//   - Every line keeps its number, and a retried order gets its old receipt. An officer's order whose form
//     has changed is kept as bytes, and cannot be looked up by its id.
//   - A pending export that its destination had decided is closed or returned. A cancelled export, a load
//     that a recall had overtaken, and a top-up are returned. Any other is sent again with no second
//     debit, and its old name still finds and cancels it.
//   - Purses and standing allowances go on. A revocation or freeze that was on its way takes effect at
//     once. A treasury that is topped up gives its payer an allowance of nothing, without which it would not ask.
//   - Refunds still count against their payments. A till's code that a member has paid stays paid, unless
//     it was wholly refunded. Orders that a restore voided stay void.
//
// Old cargo, certificates, refusals and backups open only in the old release, so a backup must be restored
// there before it can migrate. A debt that a treasury covered in a correction of format 2 stays the
// treasury's loss, since that release drops such a debt at the next generation.
//
// The deep audit checks that the history from before is the one that the trustees signed for, and judges
// everything after it.
package migrate
