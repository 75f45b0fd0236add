package charter

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A Level numbers one release's rules and formats. Each region activates a level in its own
// log, which turns on what is local. Once all have, the trustees switch the network to it by
// an amendment, which turns on what crosses regions. Either step may pass over a level.
type Level uint8

// The levels.
const (
	Level1 Level = iota + 1
	Level2
	Level3
	Level4
	Level5

	// Floor is the lowest that this program runs. Books that have not applied the switch to it are left to release 0.3.
	Floor = Level3

	// NewestLevel is the highest that this program knows. A new network starts there.
	NewestLevel = Level5
)

// NetworkLevel returns the level of whatever crosses between regions.
func (c *Charter) NetworkLevel() Level { return max(c.Level, Level1) }

// Switched reports whether the network is at level 2 or later, by its founding or by an amendment.
func (c *Charter) Switched() bool { return c.Level >= Level2 }

// FoundedAtLevel1 reports whether the network's books may hold anything that level 1 wrote.
func (c *Charter) FoundedAtLevel1() bool {
	for past := range c.History() {
		if !past.Switched() {
			return true
		}
	}
	return false
}

// NeedsLevel returns the lowest level whose programs can read the amendment.
// Every field that level 1 lacks must be listed here.
func (a Amendment) NeedsLevel() Level {
	if a.Region != nil && a.Region.needsLevel4() {
		return max(a.Level, Level4)
	}
	if a.Level != 0 || a.Activations != nil || a.InflowCap != 0 || a.TreasuryLimit != 0 || a.StolenSince != 0 {
		return max(a.Level, Level2)
	}
	return Level1
}

// needsLevel is [Amendment.NeedsLevel] for a charter.
func (c *Charter) needsLevel() Level {
	if slices.ContainsFunc(c.Regions, func(region Region) bool { return region.needsLevel4() }) {
		return Level4
	}
	if c.Former != nil {
		return Level3
	}
	if c.Level != 0 || c.InflowCap != 0 || c.TreasuryLimit != 0 || c.Openings != nil {
		return Level2
	}
	return Level1
}

// needsLevel4 reports whether the entry has what [GateFollowerCard] or [GateSpares] brings.
func (r *Region) needsLevel4() bool { return r.Follower != Key{} || len(r.Spares) > 0 }

func (c *Charter) checkLevel() error {
	switch {
	case c.Level > NewestLevel:
		return fmt.Errorf("the charter is of level %d, and this program knows only up to %d: upgrade it", c.Level, NewestLevel)
	case c.Level == Level1:
		return errors.New("a charter of level 1 does not name its level")
	case c.needsLevel() > c.NetworkLevel():
		return fmt.Errorf("the charter has a field of level %d, and is not of that level", c.needsLevel())
	}
	return nil
}

// An Activation is one node's word that its region's log has activated a level. One is
// enough, since a region's nodes may stop but do not lie.
type Activation struct {
	Region    RegionID  `json:"region"`
	Epoch     uint32    `json:"epoch,omitempty"`
	Node      NodeID    `json:"node"`
	Signature Signature `json:"signature"`
	// Restored is [Charter.RestoredGeneration]. A later restore may have forgotten the activation.
	Restored uint32 `json:"restored,omitempty"`
}

func (c *Charter) activationText(a Activation, level Level) []byte {
	return fmt.Appendf(nil, "islandline/%s/%d/activated\n%d\n%d\n", c.Network, a.Region, level, a.Restored)
}

// SignActivation returns a node's Activation. It must have applied the entry that activates the level.
func (c *Charter) SignActivation(region RegionID, node NodeID, level Level, keys *NodeKeys) (Activation, error) {
	entry := c.Region(region)
	if entry == nil || entry.Node(node) == nil {
		return Activation{}, fmt.Errorf("the charter has no node %d in region %d", node, region)
	}
	secret := keys.CheckpointSecret(entry.Node(node).CheckpointKey)
	if secret == nil {
		return Activation{}, fmt.Errorf("node %d lacks the secret of its checkpoint key", node)
	}
	a := Activation{Region: region, Epoch: entry.Epoch, Node: node, Restored: c.RestoredGeneration(region)}
	a.Signature = secret.Sign(c.activationText(a, level))
	return a, nil
}

// CheckActivation returns an error unless a node of that region signed it, with a key that is not void, and since its last restore.
func (c *Charter) CheckActivation(a Activation, level Level) error {
	region := c.Region(a.Region)
	if region == nil {
		return fmt.Errorf("the charter has no region %d", a.Region)
	}
	if a.Epoch < region.FirstEpoch {
		return fmt.Errorf("the activation of %s was signed with keys that are now void", region.Name)
	}
	if a.Restored < c.RestoredGeneration(a.Region) {
		return fmt.Errorf("%s has been restored from a backup since it signed that activation", region.Name)
	}
	then := Region{Nodes: region.NodesAt(a.Epoch)}
	node := then.Node(a.Node)
	isOf := func(level Level) bool {
		return node != nil && node.CheckpointKey.Verify(c.activationText(a, level), a.Signature[:])
	}
	if isOf(level) {
		return nil
	}
	for older := Level2; older < level; older++ {
		if isOf(older) {
			return fmt.Errorf("%w: that is the word of %s for level %d, and not %d", ErrNotActivated, region.Name, older, level)
		}
	}
	return fmt.Errorf("no node of %s signed that activation of level %d", region.Name, level)
}

// ErrNotActivated means that a switch lacks some region's Activation.
var ErrNotActivated = errors.New("the network cannot switch until every region has activated")

// checkLevelOf refuses an amendment that some region might be unable to read.
func (c *Charter) checkLevelOf(a Amendment) error {
	switch {
	case a.Level == 0 && a.Activations != nil:
		return errors.New("only an amendment that switches the level may carry activations")
	case a.Level == 0 && a.NeedsLevel() > c.NetworkLevel():
		return fmt.Errorf("the amendment needs level %d, and the network has not switched to that", a.NeedsLevel())
	case a.Level == 0:
		return nil
	case a.Level <= c.NetworkLevel():
		return fmt.Errorf("the network is at level %d, and cannot switch to %d", c.NetworkLevel(), a.Level)
	}
	for _, activation := range a.Activations {
		if err := c.CheckActivation(activation, a.Level); err != nil {
			return err
		}
	}
	var missing []string
	for _, region := range c.Regions {
		if !slices.ContainsFunc(a.Activations, func(a Activation) bool { return a.Region == region.ID }) {
			missing = append(missing, region.Name)
		}
	}
	if missing != nil {
		return fmt.Errorf("%w: there is no word from %s", ErrNotActivated, strings.Join(missing, ", "))
	}
	return nil
}
