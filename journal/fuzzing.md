# What is fuzzed

    make fuzz EACH=10m WORKERS=8

runs every fuzzer in turn. `go test` replays the corpora kept in each package's `testdata/fuzz`.

| From | Bytes | Fuzzer |
|---|---|---|
| A member | Orders, alone and in batches | `order.FuzzAnOrderHasOneEncoding`, `api.FuzzOnlyASignedRequestMovesMoney` |
| | Payments as JSON; certificates and notices handed in | `api.FuzzOnlyASignedRequestMovesMoney` |
| | Where a request ends | `httpd.FuzzRequestsAreCutWhereNetHTTPWouldCutThem` |
| | Paths and queries; passes; addresses | `api.FuzzNoReadFails`, `client.FuzzOnlyTheSignedPassOpens`, `charter.FuzzDocuments` |
| An operator | Cargo, and requests for it | `api.FuzzNoCargoOrRequestForItFails` |
| A node of the region | Frames; messages and entries | `transport.FuzzFramesAreAPrefixOfTheStream`, `consensus.FuzzAMessageDecodesToWhatEncodesIt` |
| | Proposals, through a real ledger and store | `replica.FuzzNoProposalBreaksTheLedgerOrIssuesSupply` |
| | Appeals for signatures, and checkpoints | `node.FuzzAnAppealGetsOnlyWhatIsTrueSigned` |
| | Snapshots, and so backups | `store.FuzzSnapshot` |
| Another region | Hellos, answers and receipts | `courier.FuzzMessages` |
| A link or a drive | Frames; parcels and their compression; a drive's files | `cargo.FuzzReader`, `cargo.FuzzOpen`, `drive.FuzzInspect` |
| | Slices; records; statements; charters and amendments | `certificate.FuzzSlice`, `FuzzLeaf`, `FuzzNotice`, `charter.FuzzDocuments` |
| Its own disk | The log's segments | `raftlog.FuzzAnySegmentOpensOrIsRefused` |
| A node, to a client | Verdicts on a batch | `client.FuzzVerdictsSurviveTheWire` |

A fuzzer cannot sign. So `FuzzSlice` mends the root of whatever it makes, and records that are well signed and mean
anything are left to [the signing adversary](adversary.md).

Not fuzzed: answers that a client reads with `encoding/json`, files that their own user writes (keys, configuration,
payrolls), and the rows inside a snapshot whose checksums hold, which only a captured node could make.

The runs so far were short, 8 to 40 seconds each on two busy cores, and found nothing. The proposals' fuzzer opens a
store for each input, and managed only a thousand.
