# Three old machines can sign where no news has come

- Kind: security
- State: limit
- Test: `audit.TestThreeMachinesThatLeftServiceForgeNothingAtARegionThatHeardNothing`

## How it showed

The model that built spares foresaw it. Skerry swaps two nodes out, the trustees name the spares, and a third is swapped. Holm has heard of none of it, and credits a payment that the three old machines sign.

## What caused it

Holm's charter still names them. Three ordinary replacements do the same.

## What was tried

A region may swap only twice before the trustees act, so no operator can bring this about alone.

## Why no fix is possible

Holm cannot tell those three from the living region. Trustees at sea may not know of the first two swaps, so their tools cannot count to three, and no program knows which machines were destroyed.
`swap` could refuse a third until every region's statement showed the amendment. One silent island would then keep a region on three nodes for weeks, even if the old machines had burnt.

## Known issue

Wipe or destroy old machines. If three may be in other hands, cure the region as for stolen keys. The cap on inflow bounds the loss.
