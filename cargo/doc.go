// Package cargo packs slices and notices for couriers that nobody trusts.
//
// Cargo is a run of frames with nothing between them, so files and streams of
// it can be joined or cut at any frame. Integers are big-endian.
//
//	frame   "ISLC" | version 2 | kind | body length (4) | body's CRC-32C (4)
//	        | CRC-32C of those 14 bytes (4) | body
//
// A frame is at most 4 MiB and 1 KiB. Its version and kind are one byte each.
// The head is the same in every version, so a frame of another is skipped whole,
// and counted as too new or too old.
//
// The checksums only tell damage from cargo. A reader that meets damage looks
// for the next "ISLC" that begins a sound frame, so one flipped bit costs one
// frame. It starts one byte on, since a frame that was cut short claims bytes
// of those behind it.
//
// A frame of kind 2 holds a notice: an amendment or a statement,
// which verifies alone and travels in the clear. A frame of kind 1 holds a
// parcel, which is one slice that only its destination can read:
//
//	parcel  label | digest (32) | signature (64) | sealed
//	label   network (16) | source (2) | destination (2) | stream kind (1)
//	        | first index (8) | records (2) | charter number (8)
//	        | source's epoch (4) | signing node (8)
//	sealed  wrap count (1) | wraps | ciphertext
//	wrap    first 4 bytes of a node's cargo key | HPKE message (80)
//
// The stream kind, first index and count of records are the slice's, and a parcel
// whose slice differs from its label is refused. The charter number is how many
// amendments the source had applied, and so says which cargo keys it used.
//
// From level 3, a parcel of exports of which some have been cancelled is a frame of version 3. Its
// label ends with two more fields, which span those requests in the pair's control:
//
//	cancels first index (8) | end (8)
//
// The destination imports no export that they may cancel until it has received them. No other frame has that version.
// From level 4 the sealed part marks those exports, and a load names all the control that goes with the parcel,
// even if none is marked. A parcel without marks waits whole.
//
// The digest is the SHA-256 of sealed. One node of the source signs
// "islandline parcel v1\x00" | label | digest with its checkpoint key, so that
// a relay knows whose quota to charge and when to let go. The signature vouches
// for no money: the slice inside carries its own proof.
//
// There is a wrap for each of the destination's five nodes. Each holds the same
// random 32-byte key, sealed by RFC 9180 in base mode with DHKEM(X25519,
// HKDF-SHA256), HKDF-SHA256 and AES-256-GCM, with "islandline parcel v1\x00" | label
// as info, and no associated data. The HPKE message is the encapsulated key
// followed by the ciphertext.
//
// That key encrypts one message, by AES-256-GCM with a nonce of zeros and no
// associated data: either the byte 0 and the slice, or 1 and the slice in
// Zstandard. A reader stops expanding at 512 KiB, the size of the largest slice.
// From level 4, if the label names cancels, the marks come first. Their numbers are unsigned varints:
//
//	marks   2 | length | count | count times (gap since the last run's end | run's length)
//
// testdata/vectors.json holds frames, the keys that verify and open them, and the slices within.
//
// # What a parcel reveals
//
// Its label shows the two regions, the kind of stream and the range of indexes, and so
// when each export left. It can also show whether any of them had been cancelled by then,
// but not which.
//
// Its size shows whether a lone export has a memo or keys, about how long they are, and
// roughly how large its numbers are. A slice is compressed before it is encrypted. So a
// payer who watches sizes may learn whether her memo resembles another in the same
// parcel.
package cargo
