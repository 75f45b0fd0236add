# The verdicts on 0.4.0

The last full run is in [the outside check](outside-check.md#ac5a8200).
