# Makes each of the ledger's entry points record its call, as the proposal that would cause it.
/^func (l \*Ledger) begin(/a l.recording().Begin(founding, region)
/^func (l \*Ledger) Apply(/a l.recordProposal(now, 1, signed.Bytes())
/^func (l \*Ledger) ApplySlice(/a l.recordProposal(now, 2, behindLength(raw))
/^func (l \*Ledger) ApplyNotice(/a l.recordProposal(now, 3, raw)
/^func (l \*Ledger) MakeStatement(/a l.recordProposal(now, 4)
/^func (l \*Ledger) ReleaseFrom(/a l.recordProposal(now, 5, l.releasePayload(sources, lost))
/^func (l \*Ledger) SwapIn(/a l.recordProposal(now, 26, swapPayload(dead, spare, lineage))
/^func (l \*Ledger) ReplaceFollower(/a l.recordProposal(l.now, 21, followersPayload(was, next))
/^func (l \*Ledger) Reconsider(/a l.recordProposal(l.now, 5, []byte{2})
/^func (l \*Ledger) NoteCancels(/a l.recordProposal(l.now, 16, raw)
/^func (l \*Ledger) Activate(/a l.recordProposal(now, 0, levelPayload(level))
/^func (l \*Ledger) ReplaceFollowerNote(/a l.recordProposal(l.now, 20, notesPayload(was, next))
/^func (l \*Ledger) SetPaused(/a l.recordProposal(l.now, 6, pausePayload(afterChanges, paused, peers))
/^func (l \*Ledger) NumberFence(/a l.recordProposal(l.now, 7, eightBytes(lineage))
# Entropy rides on a proposal that does nothing: to close volume 0.
/^func (l \*Ledger) AddEntropy(/a l.recordProposal(l.now, 8, entropy[:], []byte{10}, eightBytes(0))
/^func (l \*Ledger) CloseVolume(/a l.recordProposal(l.now, 10, eightBytes(number))
/^func (l \*Ledger) ApplySeal(/a l.recordProposal(l.now, 11, raw)
/^func (l \*Ledger) Reopen(/a l.recordProposal(l.now, 12, eightBytes(uint64(since)))
/^func (l \*Ledger) PutUpFence(/a l.recording().Add(Recorded{Restore: true})
/^func (l \*Ledger) NoteOutage(/a l.recording().Add(Recorded{Time: int64(l.now), Elapsed: l.elapsed, Outage: outage})
# Books in memory carry their log into their backups.
/^type Books struct {/a recording ledger.Recording
/^\tclone := &Books{/a recording: b.recording,
# The simulation's replicas record what consensus gives them.
/^type Replica struct {/a recording ledger.Recording
/^func (r \*Replica) Apply(/a r.record(run)
