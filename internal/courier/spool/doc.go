// Package spool is a relay's store of other regions' parcels. It bounds what each source
// may leave there, and lets a parcel go once its destination is known to have it.
//
// A relay keeps a parcel of the current generation if its source signed the label with a key that
// is not void. Each source has a quota, an eighth of which is reserved for control. The relay holds
// sixteen quotas in all, and at that bound evicts from the source that holds most.
//
// A stream is charged to the quota as the most that any one key has sealed of it. So a second key's
// copy costs its source no room, though it counts towards the sixteen.
//
// A source at its quota loses the newest parcels from the longest queue of the key that holds most.
// So no key or destination starves another. Some control is protected: that which the source's
// statement counts, and which no other key has supplied. It is evicted only after all its pair's
// exports, and never to make room for them.
//
// Parcels leave by one way, for a link, a drive or a new leader, and that gives a pair's control before
// its exports. If control is found unreadable, or nobody is left to open it, the pair's exports are dropped too.
//
// A relay cannot tell junk from cargo, so one key's parcel never stands in for another's. It keeps,
// lists and forwards each key's parcels separately. A source leaves out only what its calling node
// has sealed. The leader's own key may be the stolen one. So from level 2, once relayed cargo has
// waited half an hour, another node seals the oldest 16,384 records too, from its own ledger.
package spool
