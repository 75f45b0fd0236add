package charter

import (
	"errors"
	"fmt"
	"slices"
)

// An Amendment changes a charter. It names its place in the one sequence of
// amendments, so every region arrives at the same charter by any route.
type Amendment struct {
	Network NetworkID `json:"network"`
	Number  uint64    `json:"number"`
	Reason  string    `json:"reason,omitempty"`
	// Region replaces the entry with the same id, or adds a region.
	Region *Region `json:"region,omitempty"`
	// Fence is the number of the fence that a restored region is behind, if this
	// raises its generation on that account.
	Fence Time `json:"fence,omitempty"`
	// Trustees replaces the trustees. The outgoing ones sign.
	Trustees *Trustees `json:"trustees,omitempty"`
}

var (
	// ErrAlreadyAmended means that an amendment's number has been applied.
	ErrAlreadyAmended = errors.New("that amendment is already applied")
	// ErrAmendmentEarly means that an earlier amendment must come first.
	ErrAmendmentEarly = errors.New("an earlier amendment is missing")
)

// Draft returns the amendment as a document for the trustees to Sign.
func (a Amendment) Draft() []byte { return draft(amendmentHeading, a) }

// IsAmendment reports whether a document claims to be an amendment.
func IsAmendment(document []byte) bool { return hasHeading(document, amendmentHeading) }

// ReadAmendment returns what a document proposes, signed or not. Only Amend
// says whether it has any force.
func ReadAmendment(document []byte) (Amendment, error) {
	var amendment Amendment
	err := read(document, amendmentHeading, &amendment)
	return amendment, err
}

// Amend verifies the next amendment and returns the charter that results.
func (c *Charter) Amend(document []byte) (*Charter, error) {
	amendment, err := ReadAmendment(document)
	if err != nil {
		return nil, err
	}
	amended, err := c.Preview(amendment)
	if err != nil {
		return nil, err
	}
	if err := c.Trustees.checkSigned(document); err != nil {
		return nil, err
	}
	return amended, nil
}

// Preview returns the charter that an amendment would make if it were signed.
func (c *Charter) Preview(amendment Amendment) (*Charter, error) {
	switch {
	case amendment.Network != c.Network:
		return nil, errors.New("the amendment is for another network")
	case amendment.Number <= c.Number:
		return nil, ErrAlreadyAmended
	case amendment.Number > c.Number+1:
		return nil, fmt.Errorf("%w: this is number %d and the next is %d", ErrAmendmentEarly, amendment.Number, c.Number+1)
	case amendment.Fence != 0 && !c.RestartedBy(amendment):
		return nil, errors.New("an amendment that names a fence must raise a region's generation")
	}
	amended := *c
	amended.Number = amendment.Number
	amended.Regions = slices.Clone(c.Regions)
	if amendment.Trustees != nil {
		amended.Trustees = *amendment.Trustees
	}
	if amendment.Region != nil {
		if err := amended.setRegion(*amendment.Region); err != nil {
			return nil, fmt.Errorf("region %s: %w", amendment.Region.Name, err)
		}
	}
	if err := amended.Check(); err != nil {
		return nil, err
	}
	return &amended, nil
}

// RestartedBy reports whether an amendment raises a region's generation.
func (c *Charter) RestartedBy(amendment Amendment) bool {
	next := amendment.Region
	return next != nil && c.Region(next.ID) != nil && next.Generation > c.Region(next.ID).Generation
}

func (c *Charter) setRegion(next Region) error {
	held := c.Region(next.ID)
	if held == nil {
		next.Epoch, next.Past = 0, nil
		c.Regions = append(c.Regions, next)
		return nil
	}
	if next.Name != held.Name {
		return errors.New("a region keeps its name, which is part of every address")
	}
	if next.Generation != held.Generation && next.Generation != held.Generation+1 {
		return fmt.Errorf("its generation is %d, and can only stay or rise by one", held.Generation)
	}
	newcomers, newTLSKeys, newSigners := 0, 0, 0
	for _, node := range next.Nodes {
		was := held.Node(node.ID)
		if was == nil {
			if held.retired(node.ID) {
				return fmt.Errorf("node id %d belonged to an earlier node", node.ID)
			}
			newcomers++
			was = &Node{}
		}
		if was.TLSKey != node.TLSKey {
			newTLSKeys++
		}
		if was.CheckpointKey != node.CheckpointKey {
			newSigners++
		}
	}
	// Nodes learn of an amendment from each other, so most of them must still
	// recognise each other while it spreads.
	if newcomers > 1 || newTLSKeys > 1 {
		return errors.New("one amendment may replace one node, or change one node's TLS key")
	}
	next.Epoch, next.Past = held.Epoch, held.Past
	if newSigners > 0 {
		next.Epoch++
		next.Past = append(slices.Clone(held.Past), held.Nodes)
	}
	*held = next
	return nil
}

func (r *Region) retired(id NodeID) bool {
	return slices.ContainsFunc(slices.Concat(r.Past...), func(node Node) bool { return node.ID == id })
}
