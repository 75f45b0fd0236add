// Package charter defines a network's signed constitution, and the names that
// every other format uses: regions, accounts, addresses, amounts and keys.
//
// A charter file is a signed note (c2sp.org/signed-note) whose text is the line
// "islandline charter v2" and a JSON document. A quorum of the trustees that it
// names must have signed it. It changes only by numbered amendments, which are
// signed notes too, and each of which names the hash of the charter that it
// amends. Nothing in it expires.
//
// Anyone can write a charter and sign it as its own trustees. So whoever relies
// on one pins its [Charter.Fingerprint], and takes only amendments from others.
//
// # The charter
//
// A charter is at most 8 MiB. Keys are 64 hexadecimal digits. Only one encoding is accepted: fields
// in the order below, indented by two spaces, as Go's `json.MarshalIndent` writes them.
//
// Each signature's key name is its trustee's whole key. Signatures are in order of key. A note is
// refused if any is repeated, false or a stranger's. The fields are:
//
//   - `network`: 16 random bytes in hexadecimal. Everything signed names it.
//   - `name`, and then `currency`, which is `{code, decimals}`.
//   - `trustees`: `{keys, quorum}`. That many distinct trustees sign the note. It is more than half
//     of them, and at most 16.
//   - `level`: the level (see docs/migration.md) of what crosses regions. It is left out at level 1,
//     as is every field that level 1 lacks.
//   - `inflow_cap`: the cap on every pair that has none of its own, in minor units.
//   - `treasury_limit`: what one officer alone may spend from a treasury in 24 hours, in minor
//     units. From level 2.
//   - `authority`: the PEM certificate that clients check the nodes' API against.
//   - `max_outage_seconds`: how long a region may be off and go on by itself. At least 20, and a
//     day if it is left out.
//   - `numbered_in_order`: for rehearsals, such as the demo and the drills; `init charter` never
//     writes it. In its first generation, each region numbers accounts from 1 until it has so many.
//   - `regions`: each is
//     `{id, name, hostname, nodes, spares, registrars, treasurers, operators, follower, generation}`. The id is
//     from 1 to 65,535. An empty hostname or a generation of 0 is left out. So is `follower`, the key
//     of the backup follower, if there is none. It needs level 4.
//   - A region's `nodes`: five of `{id, checkpoint_key, tls_key, cargo_key, peer, link, api}`. The
//     cargo key is X25519. Its `spares` are up to four more. They need level 4, and are left out if there are none.
//   - `openings`: in a migrated network, by region id: the hash of the books that it began with.
//   - `former`: in a migrated network, from level 3: the `amends` of each amendment from before the
//     migration. An amendment of one of those counts as applied, and is no rival.
//
// # Amendments
//
// An amendment is a note of the same form, of at most 64 KiB, that begins
// `islandline amendment v2`. Amendments are numbered from 1, and apply in order. Each is signed by
// the trustees who were in office before it.
//
// The fields come in this order, and those that are not needed are left out. The list says when
// each is present:
//
//   - `network`, `number`, `amends`: always.
//   - `reason`: unless it is empty.
//   - `region`: to replace or add a region.
//   - `fence`, and perhaps `destroyed`: to restart a restored region. `fence` is the fence's
//     number.
//   - `stolen_since`: optionally, in a cure for stolen keys. It is in milliseconds.
//   - `trustees`: to replace the trustees.
//   - `authority`: to replace the authority. It must hold a certificate.
//   - `mends`, `rivals`: to end a fork of the charter. `rivals` has the SHA-256 of the unsigned
//     text of each amendment by which the branches differ.
//   - `inflow_cap`, `treasury_limit`: to replace the charter's.
//   - `level`, `activations`: to switch the network.
//
// Signers add a region only under the id 256 + H mod 65,280. H is the first eight bytes,
// big-endian, of the SHA-256 of the network's id and the region's name. An entry with another name,
// and the next generation, displaces a region that was added at level 3. A ledger that has heard
// from that region rejects it.
//
// `activations` has a `{region, epoch, node, signature, restored}` for every region. One node's
// checkpoint key signs the three lines `islandline/NETWORK/REGION/activated`, `LEVEL` and
// `RESTORED`. `RESTORED` is the generation that the region's last restore began, or 0. An
// activation from before that restore is refused. In the JSON, an `epoch` or `restored` of 0 is
// left out.
//
// # Hashes, keys and epochs
//
// A network's fingerprint is the SHA-256 of its founding charter's text. `amends` is the hash of
// the charter as it stood, and the amendment applies to no other. Before any amendment that is the
// fingerprint. Afterwards it is the SHA-256 of the charter's text as amended, with its regions in
// order of id, followed by the lines `founded FINGERPRINT`, `number N`, and
// `region ID epochs F to E` for each region, where E is its epoch and F the one in which its
// generation began.
//
// A signing key must be a canonical Ed25519 point, and a cargo key a reduced X25519 coordinate, and
// neither of small order. A key that has left the charter never returns to it, and one that has
// left an office never returns to that office. Nor does the key of an authority that was replaced,
// in any certificate.
//
// A region starts in epoch 0. Each amendment that changes one of its nodes or checkpoint keys
// begins the next. The keys of past epochs are kept, and nothing expires by the clock. An amendment
// that raises a region's generation makes the keys of all its earlier epochs void: no statement or
// parcel is taken under them, and no slice of the new generation. A lone certificate or refusal
// under them no longer verifies. Such an amendment changes all five checkpoint keys, or none.
//
// # Spares and swaps
//
// A swap puts one of a region's spares in a node's place. It is a note of the same form, of at most 2 KiB,
// that begins `islandline swap v1`, with the fields `network`, `region`, `epoch`, `dead`, `spare` and
// `lineage`. It begins that epoch, and three checkpoint keys of the epoch before sign it. So a spare's key counts
// only once three nodes have said so. A swap is no amendment, and no part of any hash.
//
// An entry with spares, in epoch E, keeps E+1 and E+2 for swaps. There is no third, since three nodes that
// had been swapped out could sign for the region. An amendment begins E+3 if it changes a checkpoint key, a
// node or the generation, or does not keep every spare. It may make nodes of two spares, which
// count neither as newcomers nor as new keys. One that voids the old keys keeps no spare's.
//
// A swap never outlasts its entry's epochs, or retired keys could unseat present ones. If such an amendment
// still names the dead node and the spare, the region swaps them again, and signs that with the keys of E+3.
//
// # Releases and founding files
//
// A release is signed as a charter is, by a quorum of the trustees in office. Its text is the line
// `islandline release v1`, a line `version V`, and for each file a line as `sha256sum` writes it. A
// name has no directory in it.
//
// A founding file is the founding charter's document and then PEM blocks: an
// `ISLANDLINE FIRST ISSUE` for each region that has one, which is a signed order (see package
// order), and a `CERTIFICATE` for each node. Each part is verified by itself.
//
// # Addresses
//
// An address is a region id (`u16`) and an account number (`u32`). Account 0 is the treasury.
//
// People write `skerry-1042-7kq2`: the region's name, the number, and four check characters. Those
// are the low 20 bits of the CRC-32 (IEEE) of the network id's 16 bytes followed by `skerry-1042`.
// They are written most significant first, in the alphabet `0123456789abcdefghjkmnpqrstvwxyz`. A
// reader ignores case, and in the check takes `o` for 0 and `i` or `l` for 1.
//
// A region draws the first number of each opening at random, and the other accounts in that list
// follow it. Only a rehearsal's charter asks for some in order (see "The charter"). Generation `g`
// draws from `start(g)` up to `start(g+1)`:
//
//	start(g) = ⌊10⁹ + (2³² − 10⁹) × g / (g + 4)⌋
//
// So after a rollback, a forgotten address goes to a stranger only by chance: one in 659,000 if a
// thousand accounts have been opened since, and more after the region's first generation.
//
// If 64 draws find no room, the number is 10,000,000 × `g` plus the number of accounts in the
// books. Generations from 100 on open no accounts.
package charter
