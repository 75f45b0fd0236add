package charter

import "iter"

// Restores yields the amendments that restarted a region after a restore, newest first.
func (c *Charter) Restores(region RegionID) iter.Seq[Amendment] {
	return func(yield func(Amendment) bool) {
		for past := range c.History() {
			if made := past.madeBy; made.Fence != 0 && made.Region.ID == region && !yield(made) {
				return
			}
		}
	}
}

// RestoredGeneration returns the generation that a region's last restore began, or 0. Any
// machines that are in an earlier one have been given up for lost.
func (c *Charter) RestoredGeneration(region RegionID) uint32 {
	for restore := range c.Restores(region) {
		return restore.Region.Generation
	}
	return 0
}

// Document returns the signed amendment that made this charter. It is nil for a founding charter, or a preview.
func (c *Charter) Document() []byte { return c.document }
