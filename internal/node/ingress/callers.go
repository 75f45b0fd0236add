package ingress

import (
	"context"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// Until a signature has been checked, the payer or the region that it names is only a claim.
// If work waited in that name's line, a forger could stand in any line that he chose.

type callerKey struct{}

// WithCaller says who is asking, by a comparable value that they cannot choose freely.
func WithCaller(ctx context.Context, caller any) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// claimant is the sender of work in a name that has yet to be proved.
func claimant(ctx context.Context, name any) schedule.Sender {
	caller := ctx.Value(callerKey{})
	if caller == nil { // A courier has checked its parcel's label.
		return schedule.Sender{Group: name}
	}
	return schedule.Sender{Group: caller, Member: name}
}
