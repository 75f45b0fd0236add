// Package health lets each region tell all the others which of its alarms are raised. See journal/health.md.
//
// A report is one node's word for its region. It passes through no ledger, so a region with no quorum or no
// room can still make one, and it moves no money. It names no member and no sum.
//
// The notation is that of docs/formats.md.
//
//	report = text signature:[64]
//	text   = region:u16 epoch:u32 node:n made:u64 ready:u8 list(code:bytes since:u64)
//
// The node signs "islandline health v1\x00", the network's id and the text, with its checkpoint key of that epoch.
// A report is believed while that node has a seat in the region, and that epoch's keys are not void.
//
// Between nodes, reports travel inside TLS. On a drive they are sealed to every node of the network, since any may unload it:
//
//	sealed = list(wrap) ciphertext
//
// The wraps and the cipher are a parcel's (see package cargo), with those same first two parts as info.
// The message is each report as `length:u16 report`, padded with zeros to 514 bytes, so that its size shows no alarm.
package health
