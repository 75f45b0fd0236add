package order

import (
	"sync"
	"time"
)

const (
	// idsRemembered is how many of its latest ids a program is sure to remember. It may have twice as many.
	idsRemembered = 1 << 15
	// tooSoonForRestore is less than it takes to send an order, lose its region, restore that, and amend the charter.
	tooSoonForRestore = 10 * time.Second
)

// FirstGeneration returns the generation for which to sign an order under this id, so that no
// restore can have it carried out twice. The signer has known of the present one since some time.
//
// Only the program that made an id knows that it is new. Its date is no proof, since a clock
// can give the same one twice. So the answer is zero for any id but the latest that this run
// has had from [NewID] or [NewDraftID]. It is zero too for one that was made well before the
// present generation was known and has not been signed here, since another program may have sent it.
func (id ID) FirstGeneration(present uint32, since time.Time) uint32 {
	recent.mu.Lock()
	defer recent.mu.Unlock()
	switch use := recent.find(id); {
	case use == nil:
		return 0
	case use.signed:
		return min(use.generation, present)
	case since.Sub(use.made) > tooSoonForRestore:
		return 0
	}
	return present
}

// recent holds the ids that this program has lately made. To forget one is safe.
var recent recentIDs

type recentIDs struct {
	mu           sync.Mutex
	newer, older map[ID]*idUse
}

type idUse struct {
	made       time.Time
	signed     bool
	generation uint32 // the earliest for which it has been signed
}

func (r *recentIDs) add(id ID) ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer == nil || len(r.newer) == idsRemembered {
		r.older = r.newer
		r.newer = map[ID]*idUse{}
	}
	r.newer[id] = &idUse{made: time.Now()}
	return id
}

func (r *recentIDs) noteSigned(o *Order) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if use := r.find(o.ID); use != nil && (!use.signed || o.Generation < use.generation) {
		use.signed = true
		use.generation = o.Generation
	}
}

func (r *recentIDs) find(id ID) *idUse {
	if use := r.newer[id]; use != nil {
		return use
	}
	return r.older[id]
}
