// Package web holds the wallet, the till and the console: plain ES modules,
// served as they are written. They know a node only by its public API.
//
//	pages/lib/       keys, orders, failover and the outbox: the browser's client
//	pages/wallet/    one module a screen, as in till/ and console/
//	pages/worker.js  keeps the pages on the device, for when home is out of reach
//
// docs/pages.md tells how the pages are used. The rest of this comment gives the rules that they
// keep.
//
// # What a device keeps
//
// A device caches the pages and the charter. So a scan takes two requests: one for the payee, and
// one for the order. Every answer names the current versions of both.
//
//   - If the charter has changed, or an address is in an unknown region, the page fetches the
//     charter before it signs.
//   - Before paying, it checks its copy against the version that the node names. If a purse's
//     region names another, it fetches that too. It signs only if the two agree on the network, the
//     currency and the regions' ids.
//   - If the pages have changed, the browser fetches them in the background, and uses them when a
//     page next opens.
//   - Each cached file is checked against its digest whenever it is used. Headers and API answers
//     never come from the cache.
//
// # On a bad network
//
//   - A page begins at the region's hostname. If that is slow, it sends the same request to a node
//     chosen at random, and takes the first answer. That is a hedge. Two nodes may be down, so it
//     asks up to three by name. A scan or a tap hedges at 80, 130 and 180 ms, and other requests
//     every 250. On a slow link, each step is 1.5 times the device's usual wait. If all are silent,
//     it opens no more connections for 12 s, and gives up none of them.
//   - A hedge's hostname has a label that lists the doors which its request has tried, so a crowded
//     node can tell whether it is needed. Later requests use the connection that won.
//   - A new device uses the nodes' bare names. On its next visit it tries a label, and then once a day
//     until one works. It doubts them again if four nodes fail at once, and drops them if the
//     nodes' programs are older than level 4.
//   - A good node is remembered for five minutes, across pages. The device then returns to the
//     region's hostname.
//   - A dial that fails is followed at once by one to an untried node. So are up to two answers of
//     `unavailable`. A busy node is asked twice more on the same connection before the page leaves it.
//   - Backoff begins near 50 ms and grows to about 3 s, with jitter. If three nodes have been tried,
//     and a dial fails when one has waited for half a second, the region is taken to be overloaded.
//     So it is if three labelled hedges fail while another copy waits, or two that each took longer than
//     a usual answer, as no closed port does. The pauses are then about 6 s, and after that 12. A
//     connection that is open goes before any new dial, and no labelled dial is made until the copy that
//     waits is 12 s old. Programs older than level 4 reset dials more readily, and are never taken to be overloaded.
//
// A read is tried about six times in four seconds, and gives up after a silence of 8 s. A scan is
// tried six times in about seven seconds, and gives up after a silence of 30 s. An order is tried
// for as long as its screen is open. A scan or an order keeps its first attempt open for 25 s,
// because that holds its place after a stall.
//
// internal/lab/drill/phone/testdata/failover.json has these rules as cases.
//
// # After a region is restored
//
// A restored region's old machines may still run, with valid certificates. A device that learns of
// a new generation fetches and keeps the trustees' amendments. It then ignores the old machines'
// answers, and signs nothing that they could carry out. It also hands them the amendments, which
// stops them for everyone.
//
// # The PIN and the limit
//
// A new wallet chooses the limit and the PIN as its account opens.
// Both can be changed under Safety. The wallet suggests a limit of 1,000, and its first screen
// shows any pending raise. A region at level 1 has no limits. Safety then says so, and the wallet
// sets the member's choice at her first visit after the activation. In a browser that already has a
// wallet, an invitation only opens that wallet.
//
// # Giving an order
//
// Every order takes a tick in a box, and then a press of the button. The box is enabled once the
// screen has been in front, untouched, for a second. That stops another site from opening the
// wallet under a tapping finger. A member who taps too soon is told to pause.
//
// A payment is never made twice, or by surprise. Its order is on the phone's disk before it is
// sent, and expires two minutes later by the region's time. It is sent again, through other nodes
// and after a reload, only while its screen is open. After that the wallet merely asks what became
// of it. Only removing a device and asking to cancel never expire, and are sent from any screen.
//
// The wallet says one of these of an order:
//
//   - "Paid". The region gave a receipt. One that the device has saved is checked with the region
//     before it is shown again, and each minute while it is.
//   - "Not confirmed just now". The device has saved a receipt, and the region has yet to say that
//     it stands.
//   - "Undone by a restore". The region was restored from a backup that lacks the order.
//   - "Refused" or "Not made". The region recorded a refusal under the order's id, so that it can
//     never be carried out.
//   - "Not accepted". Every copy of the only attempt was turned away for a reason that may pass,
//     such as a restore. A busy node does not count: the browser may have sent a copy of its own
//     before.
//   - "Cannot be confirmed". The region was restored, and the history that it lost may hold the
//     order. It can never be carried out now.
//   - "Not confirmed yet". Anything else, however long it lasts. An expired order may have been
//     paid in time.
//
// "Call it off" sends an already expired order under the same id. The wallet does the same once the
// two minutes are over. Whichever order reaches the ledger first takes the id. An answer that comes
// while the member is on another screen stays on the first screen until she has read it.
//
// A fenced region cannot call an order off, so the order stays in doubt until the fence is lifted.
// If it was signed before the trustees' restart, it then becomes "Cannot be confirmed". A read-only
// device could call nothing off, so it gives no orders. A device that does not know what its key
// may do asks first.
//
// # Paying a till
//
// One account pays a till's code at most once, from any number of devices, because they all derive
// the same id from it. After a recorded refusal they all move to the same next id, which each finds
// by asking the ledger. The screen of a failed attempt keeps asking whether another tab or device
// has paid, and then changes from "Nothing was paid" to "Already paid". A typed payment has the
// same id as a scanned one, but its memo has only the sale's reference.
//
// A shop may claim that a payment failed, and charge again. So until the member has seen how a
// payment ended, the next payment to that address shows a warning.
//
// A payment by code pays only that sale, once, and does not tell the till the balance. It lasts
// five minutes, by the phone's clock as it was last corrected. The phone cannot check the payee's
// name, its balance or its kept charter, so it does not send that order itself. It says "Not
// confirmed yet" until it next reaches the island.
//
// # Purses
//
// A purse is ready to spend only while its region keeps saying that it is open, has money and is
// taking payments. A balance that is not live shows its time, and is never older than this device's
// last receipt.
//
// The wallet never waits for one region in order to pay from another. These rules keep home and the
// purse from both paying one code:
//
//   - The wallet asks the other account whether it has paid, at once and again when Pay is pressed.
//     If it has, the screen says "Already paid".
//   - If the other is silent, the wallet pays only after a warning. If the purse's region answers
//     before the box is ticked, the screen changes to the purse.
//   - A payment that is still between regions is "Already sent". If it comes back, the purse may
//     pay, but home may not pay again. The device that sent it must first hear that from home.
//   - Before it pays, a device uses up the id under which the other account would pay. So two
//     devices that press together pay once.
//   - If a device goes past the warning, the payee's ledger keeps whichever payment arrives first.
//     It refuses the purse's, or sends home's back.
//
// Each sum is shown once: at home, in a purse, or on its way. The wallet reads the regions at
// different times, and each hears late of the other. So it matches the member's own transfers by
// their export ids.
//
//   - If one island says that a sum has left, and the other has not heard of it, it is shown as on
//     its way, whichever way it goes.
//   - If one says that it has left and is pending, and the other has credited it, it is shown only
//     where it arrived.
//   - If one says that it has arrived at the other, which is out of reach, it is shown in that
//     island's last balance, "with what you have moved since".
//   - If one says that it has come from the other, which is out of reach and last held it, it is
//     shown only where it has come. The purse then says "Came home".
//
// What another device has spent on an island that is out of reach cannot be counted. A recall from
// home is shown beside the purse until money comes back. Home may replace a purse by a new one with
// another address. What the old one last held is shown as "Coming home". A purse that home says is
// not its own is neither offered nor counted.
//
// # Devices and keys
//
// Anyone who sees a key can add it to their own account. So a new device asks for the account's
// address, and has the region check it. It offers no other account, unless it has held that one
// before. A phone that replaces a lost one offers only an account that two registrars have
// recovered to its key, or one that it has held before.
//
// The pages never delete a key, since it may still be the only way to a purse. A device that is set
// up again keeps its earlier keys. It offers a way back to each under Devices, or on its first
// screen if it has no account.
//
// A removed device says so on every screen. Each wallet permanently remembers every removal that it
// has ordered or seen. If a restore brings such a key back, the wallet removes it again when it is
// next opened, and says so. It cannot do that if it is read-only, or was itself added after the
// backup. If a restore forgets a freeze that the wallet has seen, or the recovery that made the
// wallet, it sends the member to a registrar.
//
// # The till
//
// The till uses these words:
//
//   - "Paid". The history has a line from another account, with the sale's exact amount and a memo
//     that ends in its reference, and refunds have not taken it back.
//   - "Refunded". Refunds have taken it back. A refunded code can be paid again, so the till asks
//     the region first, and shows the time of the answer.
//   - "May have been taken back". A correction has since charged the stall that amount or less.
//     Such a line names no sale, and the takings list it separately.
//   - "Live". One of its feeds has spoken within three seconds.
//
// The till says that it is waiting, or that a sale is refunded, only while it is live and has read
// back to the start of the sale, even past midnight. After a restore, or a correction of the sale's
// amount, it tells the trader to ask before charging again. A refund form that was open across a
// restore is turned away. A till whose account is closed, or whose region takes no payments, says
// so and shows no code. Of a buyer's codes it sends only an order for the present sale, and "Paid"
// still comes from the history alone.
//
// The till and the wallet's home screen follow `…/live` (see docs/api.md), and disconnect while
// they are hidden. If a feed breaks or falls silent, the page tries another node at random. A till
// also keeps standby feeds at two other nodes, and shows a sale from whichever brings it first.
// While one of those keeps it live, it leaves a lost feed for 1 to 10 s, so that a dead node's tills
// do not all dial at once.
//
// When a flood of imports makes the feed skip lines, the till reads them on another connection, and
// says meanwhile that its takings may be short. A local sale does not wait for that. A sale paid
// from another region is an import, and may wait.
//
// # The console
//
// Alarms are known only to the node that raises them, so the console says "None" only when all
// nodes have answered. It reports no good news from a stale status or a cut-off node. "Every
// region's health" asks all regions once a minute while it is open, and the browser remembers each
// one's last answer.
//
// # Working on the pages
//
// A text that members read is written whole, inside `t`. After changing one, run `go test ./internal/language -update`,
// and bring that package's `catalogues/ar.json` up to date.
//
// A new section of the console is one file, and a line in `console/sections.js`. docs/pictures/forty.png
// is from the tests, where 38 of the regions never run. This saves a picture of every tab:
//
//	go test ./internal/web -shots DIRECTORY
//
// `FIREFOX=PROGRAM go test ./internal/web -run InFirefox` tries another Firefox.
package web
