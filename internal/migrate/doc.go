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
package migrate
