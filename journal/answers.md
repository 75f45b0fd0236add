# What an answer means

## "Refused" was not final

The API had three answers, and called "refused" final. But a traveller's new phone, whose key was still on a boat, was
refused as `not_entitled`. She paid in cash, the boat came in, the till sent the same bytes again, and they were paid.
The Go client knew that four such codes said nothing about an earlier attempt, and kept a list of them. The wallet
kept a second list and the command line a third rule. None had `bad_address`, which an amendment can cure.

There were three ways to make the word true.

1. **Record every refusal**, so that the id is used up. Then anyone, with no key to the account, could use up a member's
   ids and fill the disks.
2. **Call these cases "busy".** Clients would retry for their whole deadline, and the member would never hear why.
3. **A fourth answer**, `not_now`: this request did nothing, here is the reason, and the same bytes may succeed later.

We took the third. Which answer a code carries is now one table, `client/codes.go`. The server builds every problem from it,
`docs/api.md` is tested against it, and a client needs no list: only a receipt or `refused` settles other attempts.

The test for a row is whether anything at all can make the same bytes succeed. That moved more codes than we expected.
`wrong_region` looks as final as anything, yet those bytes are paid the moment that they reach the right region. `not_found`
was "refused" too, so `islandline receipt` exited "refused, which is final" for an order that was still on its way.
`before_restore` will never be applied from now on, but it may have been applied already, so it cannot speak for an earlier attempt either.

We thought of answering `expired`, without a record, to a `not_now` order that is past its `not_after`, so that a wallet could close
the matter. That is final only if the region's date never comes back, and after wrong clocks it does.

## One attempt could be two

"This request did nothing" was suspected of being false as well, and it was. Consensus applies a proposal at least once: a node that
has not seen its batch committed sends it again, and answers from the first copy. A receipt is the same for every copy. A rejection
is not, because the key can be added or the fence lifted between the two. With the cure taken out again, the simulation showed it
within one run of its test: an order was sent once, was answered `not_entitled`, and was in the books.

Removing the copies would take a replicated record of every node's batches. Instead the node counts how often it has sent a batch.
If it was more than once, a rejection is answered "unknown", and the client asks again. A batch is sent again only at a change of leader
or after a long wait, so a payment pays one counter for this. It relies on the transport never repeating a message.

## The command line

Each defect here was a default that filled in for missing evidence, so we looked for one cure to each kind.

- **Output.** `pay` removed its saved order and then failed to print, so the retry paid again. Several other commands ignored a failed
  write. Standard output now remembers its first failure, and no command can succeed after one. An applied order leaves the outbox
  only once its receipt is printed, and until then any failure exits 5, "send the same order again".
- **Arguments.** An id of zeros meant no id, and an empty argument meant the default, which for `refund` is everything. One check
  after parsing refuses empty and repeated arguments for every command. A path is never looked for among the held keys. A key that is
  both a member's and a treasurer's must say which account it means, if this machine knows of both.
- **Payrolls.** In `address,1,250.00` the rest of the amount becomes the memo. Demanding a header or a fixed number of columns does not
  help, since three columns is a valid line. So a memo that begins like a number must be in quotes, and the total is shown first.
- **Health.** A status with no alarms in it may be one that was not allowed to show them. It now says whether it is full, and which node
  gave it. `vouch` names its node, and any other declines.
- **Drives.** `os.Root` would keep a load within the drive, but follows links inside it. Nothing races with us on a drive, so we check
  its three levels of directory and create each file exclusively. `load --new` does not count a load onto the office's own disk.

`audit` still exits 0 when some statements are stale, since with boats they nearly always are. It exits 5 if a region has none.
`export --wait` exits 0 whether the money arrived or came back, as its help says.

## Why the earlier checks missed it

They tested the promise as the code defined it. The simulation retried an order whose signer was unknown until the signer was known, so
it never heard `not_entitled` from a key that would later be added. It excused `fenced` followed by a payment, by name. Nobody sent a
refused order again. Now the simulation sends some orders exactly once, translates the answer with the API's own table, and at the
end demands that none of those turned away was applied, and that no refused one is applied when sent again.

The command line's scripts followed the runbook as a careful person would: with a working standard output, the right key, and the drive
mounted. The storm uses the Go client, so it never runs these commands at all, apart from the audit.
