package charter

import (
	"errors"
	"fmt"
	"slices"
)

// An Amendment changes a charter. It names its place in the one sequence of
// amendments, so every region arrives at the same charter by any route.
// [Charter.Next] fills in that place.
type Amendment struct {
	Network NetworkID `json:"network"`
	Number  uint64    `json:"number"`
	// Amends is the Hash of the charter that the signers saw. The amendment
	// changes no other.
	Amends Hash   `json:"amends"`
	Reason string `json:"reason,omitempty"`
	// Region replaces the entry with the same id, or adds a region.
	Region *Region `json:"region,omitempty"`
	// Fence is the number of the fence that a restored region is behind, if this
	// raises its generation on that account.
	Fence Time `json:"fence,omitempty"`
	// Destroyed goes with Fence. It is the trustees' word that the region's former machines
	// can never start again, so that it need not wait out [Charter.MaxOutage].
	Destroyed bool `json:"destroyed,omitempty"`
	// StolenSince goes with a cure: new keys in a new generation. It is the earliest time at which
	// the old keys may have been stolen. Nothing older is undone as a forgery without the trustees' own check.
	StolenSince Time `json:"stolen_since,omitempty"`
	// Trustees replaces the trustees. The outgoing ones sign.
	Trustees *Trustees `json:"trustees,omitempty"`
	// Authority replaces the certificate that clients check nodes' APIs against.
	Authority string `json:"authority,omitempty"`
	// Mends ends a fork: the trustees have brought every branch to the charter
	// that this amends, so a rival to any earlier amendment no longer matters.
	Mends bool `json:"mends,omitempty"`
	// Rivals goes with Mends. It has the hashes of the amendments by which the branches
	// differ. A restore takes on no other past of the charter: see [Charter.CheckSameRoute].
	Rivals []Hash `json:"rivals,omitempty"`
	// InflowCap replaces the charter's, and begins every count under it afresh.
	InflowCap Amount `json:"inflow_cap,omitempty"`
	// TreasuryLimit replaces the charter's. What has been spent still counts against it.
	TreasuryLimit Amount `json:"treasury_limit,omitempty"`
	// Level switches the network to the next level.
	Level Level `json:"level,omitempty"`
	// Activations goes with Level, and has one from every region.
	Activations []Activation `json:"activations,omitempty"`
}

var (
	// ErrAlreadyAmended means that an amendment has been applied, or that it
	// belongs to a fork that has been mended, or to the time before a migration.
	ErrAlreadyAmended = errors.New("that amendment is already applied")
	// ErrAmendmentEarly means that an earlier amendment must come first.
	ErrAmendmentEarly = errors.New("an earlier amendment is missing")
	// ErrForked means that an amendment belongs to another branch of the charter.
	// From Amend it also means that the trustees did sign it.
	ErrForked = errors.New("the charter has forked")
)

// Next returns a change as the amendment that follows this charter.
func (c *Charter) Next(change Amendment) Amendment {
	change.Network = c.Network
	change.Number = c.Number + 1
	change.Amends = c.Hash()
	return change
}

// Draft returns the amendment as a document for the trustees to Sign.
func (a Amendment) Draft() []byte { return draft(amendmentHeading, a) }

// IsAmendment reports whether a document claims to be an amendment.
func IsAmendment(document []byte) bool { return hasHeading(document, amendmentHeading) }

// ReadAmendment returns what a document proposes, signed or not. Only Amend
// says whether it has any force.
func ReadAmendment(document []byte) (Amendment, error) {
	var amendment Amendment
	err := read(document, amendmentHeading, MaxAmendmentBytes, &amendment)
	return amendment, err
}

// Amend verifies the next amendment and returns the charter that results.
// Anyone can offer one, so nothing that grows with the network is done until
// the signatures have been checked.
func (c *Charter) Amend(document []byte) (*Charter, error) {
	amendment, err := ReadAmendment(document)
	if err != nil {
		return nil, err
	}
	if err := c.checkNews(amendment); err != nil {
		return nil, err
	}
	if err := c.At(amendment.Number - 1).Trustees.checkSigned(document); err != nil {
		return nil, err
	}
	// Branches that have been mended retired different keys on their way. If those
	// counted here, one branch could refuse for ever what the other takes.
	amended, err := c.Named().amended(amendment, c.Mended)
	if err != nil {
		return nil, err
	}
	amended.document = slices.Clone(document)
	return amended.withSwaps(c.swaps), nil
}

// checkNews passes the next amendment, and a rival to an earlier one.
func (c *Charter) checkNews(amendment Amendment) error {
	switch {
	case amendment.Network != c.Network:
		return errors.New("the amendment is for another network")
	case slices.Contains(c.Former, amendment.Amends):
		return ErrAlreadyAmended
	case amendment.Number > c.Number+1:
		return fmt.Errorf("%w: this is number %d and the next is %d", ErrAmendmentEarly, amendment.Number, c.Number+1)
	case amendment.Number == 0:
		return errors.New("amendments are numbered from 1")
	case amendment.Number < c.Mended:
		return ErrAlreadyAmended
	case amendment.Number <= c.Number && c.At(amendment.Number).madeBy.Hash() == amendment.Hash():
		return ErrAlreadyAmended
	}
	return nil
}

// HasRestarts reports whether the streams of any region have ever been restarted.
func (c *Charter) HasRestarts() bool {
	return slices.ContainsFunc(c.Regions, func(r Region) bool { return r.Generation > 0 })
}

// Cured returns the region, if any, that the latest amendment cured of stolen keys: it gave it new ones, in a new generation.
func (c *Charter) Cured() RegionID {
	if c.madeBy.Region == nil {
		return 0
	}
	was, is := c.previous.Region(c.madeBy.Region.ID), c.Named().Region(c.madeBy.Region.ID)
	if was == nil || is.Generation == was.Generation || is.Epoch == was.Epoch || was.hasCheckpointKey(is.Nodes[0].CheckpointKey) {
		return 0
	}
	return is.ID
}

// Preview returns the charter that an amendment would make if it were signed.
// It is for drafters and signers, and lets nothing return that this branch ever retired.
func (c *Charter) Preview(amendment Amendment) (*Charter, error) {
	amended, err := c.Named().amended(amendment, 0)
	if err != nil {
		return nil, err
	}
	return amended.withSwaps(c.swaps), nil
}

// amended refuses to bring back whatever was retired by the amendment numbered since, or a later one.
func (c *Charter) amended(amendment Amendment, since uint64) (*Charter, error) {
	if err := c.checkNews(amendment); err != nil {
		return nil, err
	}
	switch {
	case amendment.Number <= c.Number:
		return nil, fmt.Errorf("%w: a different amendment %d is in force here", ErrForked, amendment.Number)
	case amendment.Amends != c.Hash():
		return nil, fmt.Errorf("%w: amendment %d amends the charter %.16s…, and this one is %.16s…", ErrForked, amendment.Number, amendment.Amends, c.Hash())
	case amendment.Fence != 0 && !c.RestartedBy(amendment):
		return nil, errors.New("an amendment that names a fence must raise a region's generation")
	case amendment.Destroyed && amendment.Fence == 0:
		return nil, errors.New("an amendment that says a region's former machines are destroyed must name its fence")
	case len(amendment.Rivals) > 0 && !amendment.Mends:
		return nil, errors.New("only an amendment that mends a fork may name rivals")
	case amendment.Authority != "" && len(authorityKeys(amendment.Authority)) == 0:
		return nil, errors.New("the new authority is not a PEM certificate, so no client could reach any node")
	}
	if err := c.checkLevelOf(amendment); err != nil {
		return nil, err
	}
	amended := *c
	amended.Number = amendment.Number
	amended.Regions = slices.Clone(c.Regions)
	amended.previous = c
	amended.madeBy = amendment
	amended.Level = max(c.Level, amendment.Level)
	if amendment.InflowCap != 0 {
		amended.InflowCap = amendment.InflowCap
	}
	if amendment.TreasuryLimit != 0 {
		amended.TreasuryLimit = amendment.TreasuryLimit
	}
	if amendment.Mends {
		amended.Mended = amendment.Number
	}
	if amendment.Trustees != nil {
		amended.Trustees = *amendment.Trustees
	}
	if amendment.Authority != "" {
		amended.Authority = amendment.Authority
	}
	if amendment.Region != nil {
		if err := amended.setRegion(*amendment.Region); err != nil {
			return nil, fmt.Errorf("region %s: %w", amendment.Region.Name, err)
		}
	}
	if amendment.StolenSince != 0 && (amendment.StolenSince < 0 || amended.Cured() == 0) {
		return nil, errors.New("an amendment that dates a theft must give a region new keys and raise its generation")
	}
	if err := amended.checkShape(); err != nil {
		return nil, err
	}
	if err := amended.checkNoReturn(since); err != nil {
		return nil, err
	}
	if err := amended.changeKeys(since); err != nil {
		return nil, err
	}
	amended.fingerprint = c.Fingerprint()
	amended.hash = amended.hashOfState()
	return &amended, nil
}

// RestartedBy reports whether an amendment raises a region's generation.
func (c *Charter) RestartedBy(amendment Amendment) bool {
	next := amendment.Region
	return next != nil && c.Region(next.ID) != nil && next.Generation > c.Region(next.ID).Generation
}

// DropsTreasurer reports whether a region's treasurer under an earlier charter is none under this.
func (c *Charter) DropsTreasurer(earlier *Charter, region RegionID) bool {
	was := earlier.Region(region)
	return was != nil && CountAmong(was.Treasurers, c.Region(region).Treasurers) < len(was.Treasurers)
}

func (c *Charter) setRegion(next Region) error {
	held := c.Region(next.ID)
	if held == nil {
		next.Epoch, next.Past = 0, nil
		c.Regions = append(c.Regions, next)
		return nil
	}
	if next.Name != held.Name {
		return c.displace(held, next)
	}
	if next.Generation != held.Generation && next.Generation != held.Generation+1 {
		return fmt.Errorf("its generation is %d, and can only stay or rise by one", held.Generation)
	}
	newcomers, newTLSKeys, newSigners := 0, 0, 0
	for _, node := range next.Nodes {
		was := held.Machine(node.ID)
		if was == nil {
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
	// Ledgers take a restart with any new key for a cure, after which a payment that its source
	// does not know is a forgery. With some keys kept it would be that, and yet cure nothing.
	if next.Generation != held.Generation && newSigners > 0 && newSigners < RegionSize {
		return errors.New("an amendment that raises its generation must change all its checkpoint keys, or none")
	}
	if err := held.checkSpares(&next, next.Generation != held.Generation && newSigners > 0); err != nil {
		return err
	}
	next.followEpochs(held, newSigners > 0)
	*held = next
	return nil
}

// followEpochs numbers the entry that follows another. An entry with spares keeps the next epochs for swaps, of which
// the trustees may know nothing. So whatever could contradict a swap begins an epoch beyond those, and so does
// a restart, since the region may have forgotten one.
func (r *Region) followEpochs(held *Region, newKeys bool) {
	restarted := r.Generation != held.Generation
	r.Epoch, r.Past, r.FirstEpoch = held.Epoch, held.Past, held.FirstEpoch
	if newKeys || len(held.Spares) > 0 && (restarted || !held.keepsSpares(r)) {
		r.Past = append(slices.Clone(held.Past), held.Nodes)
		if len(held.Spares) > 0 {
			r.Past = append(r.Past, make([][]Node, MaxSwaps)...)
		}
		r.Epoch = uint32(len(r.Past))
	}
	switch {
	case restarted && newKeys:
		r.FirstEpoch = r.Epoch
	case restarted:
		r.FirstEpoch = held.Epoch
	}
}

// checkNoReturn keeps the last amendment from bringing back a node's id or an authority.
func (c *Charter) checkNoReturn(since uint64) error {
	for past := range c.previous.History() {
		if past.Number+1 < since {
			break
		}
		if c.Authority != c.previous.Authority && c.revivesAuthorityOf(past) {
			return errors.New("that authority was replaced, and never returns")
		}
		next := c.madeBy.Region
		if next == nil || past.Region(next.ID) == nil {
			continue
		}
		for _, node := range next.Machines() {
			if c.previous.Region(next.ID).Machine(node.ID) == nil && past.Region(next.ID).Machine(node.ID) != nil {
				return fmt.Errorf("region %s: node id %d belonged to an earlier node", next.Name, node.ID)
			}
		}
	}
	return nil
}
