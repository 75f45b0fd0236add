package charter

// An Anchor tells a purse from any other that has the same home address. It is
// zero for a purse that was opened before the network switched to level 2.
type Anchor [16]byte
