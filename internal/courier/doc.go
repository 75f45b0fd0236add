// Package courier moves cargo between regions: over links, on drives, and by
// way of relays. Nothing that it holds matters. What to send is worked out
// afresh from the ledger, and what arrives is for the ledger to judge, so a
// courier that loses its state, or dies at any moment, only costs time.
//
// Any node loads and unloads cargo. Only the leader uses the region's terminal,
// so that one node can share it fairly and keep it under its cap.
//
// No courier's word settles anything, so the rules here are only about getting cargo there cheaply.
// Package cargo gives the bytes of frames and parcels. Package spool says what a relay keeps, and
// package drive what goes on a boat.
//
// # Deliveries
//
// The parts of any delivery are taken in this order: amendments, statements, control, exports. Many
// slices may be in flight at once, but no export starts until the control before it has been
// applied. So a cancel in the same delivery wins. If control finds no room, meets a fence or awaits
// a statement, that source's exports are turned away until it has been taken.
//
// Exports that leave with their cancels name those in their parcel's label (see package cargo), so
// a cancel wins whatever is lost on the way. A relay that has had no room for them does not keep the
// parcel. If the destination lacks any, it counts the parcel as early, and then:
//
//   - From level 4, the parcel marks the exports that are cancelled. The others are imported at once.
//     A marked one is left out, and need not be kept, since its cancel settles it.
//   - A parcel without marks waits whole, on the disk of the node that opened it, within 64 MiB for each
//     source. The same unload takes it if the cancels follow. Otherwise that node does, once the region has
//     them and all other control that the source is known to have written. It is dropped if its exports come by another way.
//
// A load cuts its parcels whole, however many cancels come meanwhile. A quorum confirms for each
// sixteen that the node knows of them all, and the labels name them. They are signed once more, and follow the exports.
//
// Exports that a cap holds wait for control too. The leader lets none in while it lacks
// control that their source's statement counts, or that lies before some which has come. It goes on
// once 30 seconds have brought none of that, and none that was missing from another source as the wait
// began. An order that sets the cap lets nothing in by itself. On a link, a source makes a statement
// and sends it unasked before control that leaves cancels behind. A relay sends the newest that it has.
//
// A bad piece is counted and skipped. A replacement node that cannot open an older parcel hands it
// to the other four in turn.
//
// # Links
//
// A region's leader calls a peer's leader, and cargo flows from the caller to the called, so a pair
// that trades has two connections. Both ends prove a key by TLS 1.3, with ALPN `islandline-link/3`,
// and look it up in their own charter. The caller sends hellos and frames without waiting, up to
// 768 KiB or 256 messages, and gets an answer for each hello and a receipt for each frame, in
// order. A receipt follows the commit.
//
//  1. Hello. The answer says how many amendments the called has, and the caller sends the rest. If
//     the called is on another branch of the charter, the caller sends the amendment that proves
//     it. If either end does not know the other's key, or the called does not lead, only amendments
//     pass and the call ends. So a region that changed every key during a split can still introduce
//     itself.
//  2. Cargo. The answer also lists what the called has received. The caller sends what is unsettled
//     and not on that list, control first, bridging gaps of up to 128 records. It always sends its
//     newest unsettled record, which exposes a fork.
//  3. Resuming. After a cut, the next answer says how much of the interrupted frame arrived, and
//     only the rest is sent. So a cut wastes at most 4 KB, or one frame if a leader changes. The
//     called keeps that beginning on disk, and a relay that has restarted finds the parcel again.
//  4. Ending. Every amendment ends all calls, so that keys are checked again. So does the start or
//     end of a fence, a hold or the backup follower's absence, so that no stream stays in backoff.
//     Once a pause has been answered, no frame is begun, and none that arrives is taken. A change of
//     leader ends them too, and the old one names the new to each caller.
//
// Control and exports. No parcel is begun while a request to cancel one of its exports is unsent.
// A quorum confirms for each parcel that the node knows of every such request that has been acknowledged.
// After each parcel of control, exports may send as many bytes, passing over cancelled ones. So a
// backlog of control gets about half of the link at most.
//
// A relay cannot read cancels. So it sends a pair's exports after all the control that it holds for
// that pair, whether to a peer or to its own new leader. If that control is skipped, the exports
// wait for the part that their own key sealed, and the destination holds them back for the rest.
// Exports may be in flight behind control that finds no room at a relay. The relay turns those away
// too, until it has that control, or the caller next asks what it holds.
//
// Backoff. A receipt that skips a parcel pauses its stream for a second, doubling to ten minutes.
// While control is paused, so are the exports behind it. A receipt with both a parcel and `early`
// pauses nothing. It means that the parcel was taken, except for cancel requests that need an
// unreachable volume, or exports whose cancels are missing. The source offers that parcel again at
// the same intervals, and a relay keeps it for its next call.
//
// # Who is called
//
// A region keeps standing links to its neighbours: the regions 1, 2, 4, … places after it in the
// charter, or all peers if it has at most eight. While fewer than eight links are up, it takes
// whoever answers. It also calls:
//
//   - any peer for which cargo waits, and hangs up after five minutes without any;
//   - one peer at a time, to give it a statement that says something new about it;
//   - every two minutes, whoever has gone longest without a call.
//
// It returns a call only if it has something to send, or the caller may lack an amendment.
//
// Only a few calls open at once: nine at 128 kbit/s, and 64 at 2 Mbit/s. Peers with cargo go first:
// one that has just called, then the one reached last, then the one with most records. In a network of over
// nine regions, a call that brings only outcomes goes after those. An uplink
// that is capped at 256 kbit/s or less uses X25519 alone for its handshakes. Its callers do the
// same, and wait a minute for a reply. So does it, while it has over eight links.
//
// In a network of over nine regions, a call is seldom at the wrong node. Every ten seconds a leader tells
// its siblings who leads each peer, and what has arrived there. From level 5 it tells each caller who leads, too.
//
// A satellite window opens and closes without notice. So an unreachable peer is probed with a TCP
// connection every two seconds, within 0.7% of the uplink, however long it has been away. Another
// 5% goes on the eight most recently reached peers that have cargo waiting, and the one with most. Every probe tries the
// node that last led, and one in four tries another node too. When any peer is reached, or calls,
// all wanted peers queue for a call.
//
// A call ends when TCP is retransmitting, and nothing that it sent has been acknowledged for six
// seconds, or for a minute at a thin terminal that has over eight links and hears them. An idle call is tested every thirty seconds. A peer that turns calls away is tried again
// when it calls, or after a thirtieth of the time that it has done so, between 250 ms and a minute.
//
// # Pacing
//
// These rates are for 2 Mbit/s. Under a lower cap, those of checkpoints, statements, offers and
// probes fall in proportion.
//
//   - Under a cap, connections take turns at the uplink, three packets at a time. At most a quarter
//     of a second of unused time is made up. Retransmissions count too.
//   - Checkpoints for one peer are at least 200 ms apart, so under load exports share parcels. A
//     region makes eight rounds of them a second, or up to eighty if a peer would otherwise wait
//     over two seconds.
//   - While over eight links are up, a peer's outcomes share a parcel every ten seconds, and wait as long for a
//     call. Any other control goes at once, and so do more than 64.
//   - After an outage, the first parcel has at most 64 records, and the size doubles from there.
//     It is the same if a node's first call finds exports that have waited a minute.
//   - If the node that accepted the last call answers again, a parcel of each kind follows the
//     hello without waiting.
//   - A peer's hellos are answered at most 20 times a second. An idle link carries one every ten
//     minutes.
//
// # Notices
//
// Except ahead of control, notices are offered by number, and sent on request.
// A peer is offered its own statement too.
// Standing links offer every region's statement. Other links offer those of the regions whose cargo
// they carry. Statements that nothing waits for travel in random order, within 0.5% of the uplink.
//
// From level 2, in a network of over nine regions, a peer gets only its own line (see package
// certificate) of the caller's statement, unless it relays for the caller or the keys have changed.
// So the statements that a region holds may be hours old, and an audit there is as of that time.
//
// A region asks one peer at a time for a third region's statement. If that peer has not sent it
// within 30 seconds, every peer is asked. From one author, a node takes at most four statements and
// 16 KB a second, after a burst of 2 MB. Any more are counted as over quota, and offered again.
//
// A region makes a new statement when its books have changed, or else every fifteen minutes. It
// makes them no faster than it could send one to every peer (from level 2, to eight) within 1,000
// bytes a second.
//
// # Health
//
// From level 4, reports (see package health) spread beside the ledger. Every 30 seconds the leader trades its
// reports with the other four nodes and asks how each is. It signs the region's next if anything has changed, or
// after an hour. Every link carries the caller's own report. Standing links carry all the others too, within 0.2% of
// the uplink. While there is no leader, each node makes that round, and calls three regions with the report by itself.
//
// # Relays
//
// # Choosing a relay
//
// Each answer says how long ago the called last reached every region: directly, or through a peer
// with a penalty of ten minutes for each hop.
//
// The direct route is open until a call has failed. It counts as closed from the start of a window
// if the whole of the last window went by without it. Otherwise it counts as closed ten seconds
// into the window, if the destination has been unreachable for ten minutes.
//
// Cargo then goes to the two connected peers that reached the destination most recently, if they
// did so more recently than the source. That choice stands, so that copies do not spread, until
// another peer is better than the first by a whole hop. That peer then comes first, which breaks
// any loop of relays.
//
// With no such peer, one is tried on a guess, since it may have forgotten its route in a restart.
// It gets a sample: all the control, since a cancel may be anywhere in it, and the oldest 16,384
// exports. It gets the rest once some are acknowledged.
// A relay gives such a peer a sample of what it has held for half an hour, or found on its disk, or had
// from another of its nodes. A harbour guesses too, since its last boat may have been the last of all.
//
// A peer may lie about whom it reaches, and only a destination's statement shows that cargo has
// arrived. So when nothing of a stream has been acknowledged for half an hour, the source and any
// relay that holds some of it give a sample to one more peer: a detour. Peers take
// turns at that, best placed first, at intervals that double to four hours. If an acknowledgement
// follows, that peer gets all the rest.
//
// A region with `relay_through` set hands that relay all its cargo while it is connected. It calls
// other regions only with statements, or with cargo that has waited half an hour.
//
// # Forwarding
//
// A relay passes a parcel to the destination, or to the one best-placed peer. After an amendment,
// it forwards nothing until a new call has offered that amendment to the peer.
//
//   - It drops a parcel that the destination's own statement or receipt covers.
//   - It drops one if every node that the parcel was sealed to has been replaced.
//   - It drops one that the destination cannot read, even for being too new.
//   - It offers a parcel again if the destination has no room, is fenced, or counts it as early.
//
// A relay may lose anything. The source asks every half hour what it holds, and sends the rest
// again.
//
// A node that does not lead hands its parcels to the leader. It keeps a pair's control until the
// exports have gone too, in case the leader changes again. It keeps what the leader has no room
// for, and offers it again. A leader that is short of disk still takes an eighth of the quota from
// the other nodes, or enough for one larger parcel.
//
// On each link, a relay's own cargo gets half of the bytes, and its sources share the rest equally.
// A source starts with eight parcels in flight, and earns one more for each that is taken. It drops
// to one when a parcel is skipped, so its junk delays nobody else. Turns outlast a call: the next
// begins with the first parcel that did not arrive. If the peer twice keeps nothing of that
// parcel, its turn is spent. After a restart, the first turns are drawn by lot.
//
// # Link messages
//
// The notation is that of docs/formats.md.
//
//	message = kind:u8 length:u32 body
//
// These are the kinds, with who sends each and its body:
//
//   - Kind 1, hello, from the caller: `list(offer) list(destination:u16)`.
//   - Kind 2, answer, from the called:
//     `standing:u8 leader:n charter:n branch:n list(interest:u8) list(have) list(held) list(reach) begun:n checksum:u32`.
//     A call's first may go on with `list(swap:u32)`, and then with `leaders:bytes`, which has for each region of
//     the charter its leader's place among its nodes, from 1, or 0.
//   - Kind 3, frame, from the caller: one frame.
//   - Kind 4, receipt, from the called: eighteen `n`: bytes (always 0), parcels, notices, credited,
//     refused, controls, duplicates, waiting, damaged, forged, misaddressed, unopened, halted, too
//     new, too old, relayed, over quota, early.
//   - Kind 5, rest, from the caller: a frame without its first `begun` bytes, which the called has
//     from a call that was cut. `checksum` is their CRC-32. Once a call at most.
//   - Kind 6, farewell, from the called, unasked: `leader:n`. It ends the call.
//   - Kind 128, reseal, from a sibling: `destination:u16`. It is the whole call, and is answered by
//     frames and an empty receipt.
//   - Kind 129, bulletin, from the caller: `ready:u8 list(code:bytes) list(report:bytes)`. Between regions it has at
//     most sixteen reports and gets an empty receipt, and with one it may be the whole call. From a sibling it is the
//     whole call, and is answered by another, in which alone the first two fields mean anything.
//
// The lists' items are:
//
//	offer = kind:u8 region:u16 epoch:n number:n digest:u32
//	have  = source:u16 destination:u16 kind:u8 first:n count:n
//	held  = have epoch:n signer:n
//	reach = region:u16 age_ms:n
//
// An offer is of kind 2, a statement, with the CRC-32 (IEEE) of the text that was signed. `branch`
// is the first eight bytes of the hash of the called node's charter, or 0 before any amendment.
// `standing` is 0 for welcome, 1 for "call `leader`" and 2 for "your key is not in my charter".
// Each offer gets an `interest`: 0 "I have it", 1 "send it", 2 "ask again". No list is longer than
// 4,096. Between nodes of one region, a hello lists the regions from which a boat has just come,
// and gets an empty receipt. A message from the wrong end, or with a kind, standing or interest
// that is not given here, ends the call. So does a hello while another is unanswered, or an answer
// to none. Three bodies as examples:
//
//   - `01 02 0001 00 ac02 0a0b0c0d 01 0002`. Offers region 1's statement 300 of epoch 0, and asks
//     about cargo for region 2.
//   - `00 04 07 09 01 01 01 0001 0002 00 00 8020 01 0001 0003 00 00 05 02 04 01 0003 e0d403 a846 01020304`.
//     Welcome, from node 4 with seven amendments, on branch 9. Send it. I have exports 0 to 4,095
//     from 1 to 2, hold 0 to 4 from 1 to 3 as sealed by node 4 in epoch 2, reached region 3 a
//     minute ago, and hold 9,000 bytes of a frame.
//   - `00 01 00 c801 02 00 00 00 00 00 00 00 00 00 00 00 00 00`. One parcel, with 200 credited and
//     2 refused.
package courier
